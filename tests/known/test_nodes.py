"""Faults of data nodes that are still open."""

import os
import time

import pytest

from harness import wait_until


@pytest.mark.xfail(reason="a node at a member's address counts toward the capacity before it is refused", strict=False)
def test_a_replacement_whose_disk_is_too_small_stops_no_writes(make_cluster):
    cluster = make_cluster(nodes=2, logs=1)
    for name in range(20):
        wait_until(lambda: cluster.client().ask("SET", name, os.urandom(1_000_000)) == "OK")
    small = cluster.nodes[1]
    small.kill()
    small.wipe()
    small.command += ["--disk", "16mb"]
    small.start()
    assert small.wait(20) > 0
    assert cluster.client().ask("SET", "more", "data") == "OK"


@pytest.mark.xfail(reason="a digest whose client has left runs to its end", strict=False)
def test_a_digest_does_not_wait_for_one_that_nobody_wants(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    with cluster.client() as leaver:
        leaver.pipeline([("SETBIT", day, 4_000_000_000, 1) for day in range(500)])
        leaver.send("LOCKSTEP", "DIGEST")
        time.sleep(0.5)
    client = cluster.client(timeout=3)
    client("FLUSHALL")
    assert len(client("LOCKSTEP", "DIGEST")) == 2


@pytest.mark.xfail(reason="a member's own data is not checked for values too large for its memory", strict=False)
def test_a_member_restarted_with_too_little_memory_for_its_values_is_refused(make_cluster):
    cluster = make_cluster(nodes=2, logs=1)
    copies = "for i = 1, 2 do redis.call('COPY', 'save', 'copy:' .. i, 'REPLACE') end"
    for command in (("HSET", "save", "blob", os.urandom(10_000_000)), ("EVAL", copies, 0)):
        wait_until(lambda: not isinstance(cluster.client().ask(*command), Exception))
    small = cluster.nodes[1]
    wait_until(lambda: small.client()("STRICT", "EXISTS", "copy:2"))
    assert small.stop() == 0
    small.command += ["--memory", "64mb"]
    small.start()
    wait_until(lambda: not small.running or small.state() == "serving", "it to end or to serve", 20)
    assert not small.running, "it serves"
    assert small.wait() > 0
    assert "--memory 64mb is too little" in small.output()
