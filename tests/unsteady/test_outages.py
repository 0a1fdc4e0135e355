"""A member must outlive a passing fault, and service must come back once a fault has ended."""

import random

import pytest

from harness import wait_until
from harness.faulty_machine import give_faults
from open_bugs import expect
from open_bugs.clients import insist, takes_writes, within

pytestmark = pytest.mark.unsteady


def expect_to_go_on(member, seconds, cause):
    has_ended = within(seconds, lambda: not member.running)
    last_words = member.output().splitlines()[-1]
    if has_ended:
        member.wait()
        assert cause in member.output()
    expect(not has_ended, last_words)


def test_a_long_log_does_not_use_up_the_descriptors(make_cluster):
    """An eighth of 20 GB, and of the usual 1,024 files."""
    cluster = make_cluster(form=False, logs=1, nodes=1, log_flags=["--retain", "2560mb"])
    (log,), value = cluster.logs, random.randbytes(1_000_000)
    log.command[:0] = ["prlimit", "--nofile=128"]
    cluster.form()
    for _ in range(2400):
        insist(cluster.nodes[0], "SET", "save", value)
    log.stop()
    log.start()
    serves = within(30, lambda: takes_writes(cluster))
    log.stop()
    expect(serves, log.output().splitlines()[-3:])


def test_a_replica_outlives_a_passing_read_error(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1)
    trigger = give_faults(cluster.logs[0], reads_fail_us=300_000)
    cluster.form()
    for key in range(160):  # more than a replica keeps in memory
        insist(cluster.nodes[0], "SET", key, random.randbytes(250_000))
    trigger.touch()
    reader = cluster.add_node()
    reader.start()
    wait_until(lambda: not cluster.logs[0].running or reader.state() == "serving", "the log to be read")
    expect_to_go_on(cluster.logs[0], 5, "Input/output error")
