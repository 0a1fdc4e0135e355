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
