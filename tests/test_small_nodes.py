"""A node with less memory than all the members either takes their data within it, or is refused."""

import os

import pytest

from harness import wait_until

COPIES = "for i = 1, 2 do redis.call('COPY', 'save', 'copy:' .. i, 'REPLACE') end"


@pytest.fixture
def after_large_work(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    for command in (("HSET", "save", "blob", os.urandom(10_000_000)), ("EVAL", COPIES, 0), ("SET", "gold", 5)):
        wait_until(lambda: not isinstance(cluster.client().ask(*command), Exception))
    return cluster


def test_it_is_refused_while_the_cluster_holds_values_too_large_for_it(after_large_work):
    small = after_large_work.add_node(["--memory", "64mb"])
    small.start()
    assert small.wait() > 0
    assert "--memory 64mb is too little" in small.output()


def test_it_copies_a_peer_instead_of_applying_work_too_large_for_it(after_large_work):
    after_large_work.client()("DEL", "save", "copy:1", "copy:2")
    wait_until(lambda: int(after_large_work.client().info("lockstep")["stored_bytes"]) < 100_000)
    small = after_large_work.add_node(["--memory", "64mb"])
    small.start()
    small.wait_for("serving")
    assert small.client()("GET", "gold") == b"5"
    assert small.client().info("lockstep")["snapshots_installed"] == "1"
