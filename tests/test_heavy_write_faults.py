"""A member fails at each step of a heavy write, while clients write through all nodes."""

import itertools
import time

import pytest

from harness import PROGRAM, Error, wait_until
from harness.busy_machine import outcome
from harness.releases import PREVIOUS, form_with_old_node_first, release, set_program
from harness.slow_disk import slow_syncs
from samples.make import await_newest_behaviour

ROUND_MS = 30  # of the log, so that the steps lie apart
STEPS = 8  # the write bounces, its node announces it, all say that they are ready and halt their writes, and it runs
KEYS = 60_000
JOB = ("EVAL", f"for i = 1, {KEYS} do redis.call('INCR', i) end return redis.call('INCR', 'jobs')", 0)
PASSING = ("TRYAGAIN", "INDOUBT", "LOADING", "CLUSTERDOWN")


def reply_to_job(node, number):
    with node.client() as client:
        reply = client.ask("ONCE", "jobs", number, *JOB)
    return None if isinstance(reply, Error) and reply.prefix in PASSING else reply


def count_through(nodes, counts):
    for node in nodes:
        with node.client() as client:
            assert outcome(client, "INCR", "count", resent_after=PASSING) == next(counts)


def check_copies(cluster, jobs):
    cluster.agreed_digest()
    with cluster.client() as client:
        assert set(client("MGET", *range(1, KEYS, 100))) == {b"%d" % jobs}
    assert not any("copy of the data is wrong" in node.output() for node in cluster.nodes)


@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume")])
@pytest.mark.parametrize("whom", ["sender", "other node", "leader"])
def test_it_runs_once_and_no_write_stays_held(make_cluster, whom, fault, cure):
    cluster = make_cluster(form=False)
    for log in cluster.logs:
        log.command[:0] = slow_syncs(cluster.directory, ROUND_MS)
    cluster.form()
    counts = itertools.count(1)
    for step in range(1, STEPS + 1):
        victim = {"sender": cluster.nodes[0], "other node": cluster.nodes[1], "leader": cluster.leader()}[whom]
        with cluster.client() as client:
            client.send("ONCE", "jobs", step, *JOB)
            time.sleep(step * 1.5 * ROUND_MS / 1000)
            getattr(victim, fault)()
            count_through([node for node in cluster.nodes if node is not victim], counts)
            assert wait_until(lambda: reply_to_job(cluster.nodes[2], step)) == step
            getattr(victim, cure)()
        wait_until(lambda: {log["state"] for log in cluster.status()["logs"]} == {"leader", "follower"})
        cluster.wait_until_serving()
        count_through(cluster.nodes, counts)
    assert any(int(node.client().info("lockstep")["heavy_writes"]) for node in cluster.nodes)
    check_copies(cluster, STEPS)


def test_heavy_writes_run_at_each_stage_of_an_upgrade(make_cluster):
    cluster = make_cluster(form=False)
    old = cluster.nodes[1]
    set_program(release(PREVIOUS), old)
    form_with_old_node_first(cluster, old)
    counts, jobs = itertools.count(1), itertools.count(1)

    def write_through_all():
        for node, number in zip(cluster.nodes, jobs):
            assert wait_until(lambda: reply_to_job(node, number)) == number
            count_through(cluster.nodes, counts)

    write_through_all()
    check_copies(cluster, 3)
    old.kill()
    set_program(PROGRAM, old)
    old.start()
    cluster.wait_until_serving()
    write_through_all()
    await_newest_behaviour(cluster.client())
    write_through_all()
    check_copies(cluster, 9)
