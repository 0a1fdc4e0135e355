"""A member must outlive a passing fault, and service must come back once a fault has ended."""

import random
import time
from contextlib import suppress
from functools import partial

from harness import PROGRAM, Member, wait_until
from harness.clocks import WrongClocks
from harness.faulty_machine import give_faults
from harness.releases import OLDEST_PEER, release, set_program

from . import expect, open_bug
from .clients import ask, insist, prefix, repeating, takes_writes, within


def expect_to_go_on(member, seconds, cause):
    has_ended = within(seconds, lambda: not member.running)
    last_words = member.output().splitlines()[-1]
    if has_ended:
        member.wait()
        assert cause in member.output()
    expect(not has_ended, last_words)


@open_bug("While look-ups of one replica's name hang, members are slow to reach the other replicas too")
def test_a_name_that_cannot_be_looked_up_delays_no_other(make_cluster):
    cluster = make_cluster(form=False, flags=["--no-auth"])
    init = Member(cluster, "init", "init", 0, [])
    init.command = [PROGRAM, "init", *cluster.admin_flags]
    for member in [*cluster.members, init]:
        for log in cluster.logs:
            member.command = [str(word).replace(log.address, f"{log.name}.test:{log.port}") for word in member.command]
        trigger = give_faults(member, lost_name="log0.test")
        member.start()
    assert init.wait() == 0, init.output()
    wait_until(lambda: takes_writes(cluster), "service")
    trigger.touch()
    cluster.logs[0].kill()
    for log in cluster.logs[1:] * 3:
        with repeating(lambda: (takes_writes(cluster), time.sleep(0.1))):
            time.sleep(8)
        log.restart()
        expect(within(15, lambda: takes_writes(cluster)), f"after a restart of {log.name}")


@open_bug("Upgraded replicas that have lost power cannot go back to 0.4.0, which takes their logs for damaged")
def test_replicas_can_go_back_after_a_power_loss(make_cluster):
    def count_up(node, counts, key):
        with suppress(OSError):
            if not prefix(reply := ask(node, "INCR", key)):
                counts[key] = reply
        time.sleep(random.uniform(0, 0.02))

    for _ in range(6):
        cluster = make_cluster(form=False)
        set_program(release(OLDEST_PEER), *cluster.members)
        cluster.form()
        for log in cluster.logs:
            set_program(PROGRAM, log)
            trigger = give_faults(log, append_hangs=1)
            log.stop()
            log.start()
            time.sleep(1)
        wait_until(lambda: takes_writes(cluster), "service")
        counts = dict.fromkeys(range(40), 0)
        with repeating(*(partial(count_up, cluster.nodes[key % 3], counts, key) for key in counts)):
            time.sleep(1)
            trigger.touch()
            time.sleep(0.03)
            for member in cluster.members:
                member.kill()
        trigger.unlink()
        set_program(release(OLDEST_PEER), *cluster.logs)
        for member in cluster.members:
            member.start()
        wait_until(lambda: all(node.state() for node in cluster.nodes), "the nodes to listen")
        serves = within(30, lambda: takes_writes(cluster))
        expect(serves, f"{sum('is damaged' in log.output() for log in cluster.logs)} logs pass for damaged")
        kept = insist(cluster.nodes[0], "STRICT", "MGET", *counts)
        assert all(int(value or 0) >= count for value, count in zip(kept, counts.values()))
        cluster.close()


@open_bug("A replica whose log has more segments than it may open files does not serve after a restart")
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


@open_bug("A replica ends if its disk fails reads for a moment")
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


@open_bug("A replica whose disk is full for a few seconds can end, where it should trim its log")
def test_a_replica_outlives_a_full_disk(make_cluster):
    cluster = make_cluster(form=False, log_flags=["--retain", "4mb"])
    give_faults(cluster.logs[2], disk_bytes=8 << 20, fsync_us=30_000)
    cluster.form()
    for _ in range(8):
        for node in cluster.nodes[1:]:
            node.pause()
        for _ in range(36):
            insist(cluster.nodes[0], "SET", "key", random.randbytes(250_000))
            time.sleep(0.05)
        time.sleep(1)
        for node in cluster.nodes[1:]:
            node.resume()
        expect_to_go_on(cluster.logs[2], 3, "No space")


@open_bug("With one replica down, a jump of another's clock stops all writes until somebody acts")
def test_writes_go_on_after_a_clock_jumps_while_a_replica_is_away(make_cluster):
    cluster = make_cluster(form=False, nodes=1)
    clocks = WrongClocks(cluster.directory)
    for log in cluster.logs:
        log.command[:0] = clocks.wrapper(log.directory)
    cluster.form()
    leader = cluster.leader()
    away, wrong = (log for log in cluster.logs if log is not leader)
    away.kill()
    wait_until(lambda: takes_writes(cluster), "service")
    clocks.set_error(wrong.directory, 60)
    time.sleep(3)
    expect(within(15, lambda: takes_writes(cluster)), ask(cluster.nodes[0], "SET", "probe", 1))
