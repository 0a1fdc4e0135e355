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


def expect_refusal(small):
    wait_until(lambda: not small.running or small.state() == "serving", "it to end or to serve", 30)
    assert not small.running, "it serves"
    assert small.wait() > 0
    assert "--memory 64mb is too little" in small.output()


def test_it_is_refused_while_the_cluster_holds_values_too_large_for_it(after_large_work):
    small = after_large_work.add_node(["--memory", "64mb"])
    small.start()
    expect_refusal(small)


def test_it_copies_a_peer_instead_of_applying_work_too_large_for_it(after_large_work):
    after_large_work.client()("DEL", "save", "copy:1", "copy:2")
    wait_until(lambda: int(after_large_work.client().info("lockstep")["stored_bytes"]) < 100_000)
    small = after_large_work.add_node(["--memory", "64mb"])
    small.start()
    small.wait_for("serving")
    assert small.client()("GET", "gold") == b"5"
    assert small.client().info("lockstep")["snapshots_installed"] == "1"


def test_it_is_refused_also_if_it_could_apply_the_log_that_made_such_values(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    wait_until(lambda: cluster.client().ask("HSET", "save", "blob", os.urandom(5_800_000)) in (0, 1))
    small = cluster.add_node(["--memory", "64mb"])
    small.start()
    expect_refusal(small)
    assert "fetching" not in small.output()


@pytest.mark.parametrize("value_bytes", [10_000_000, 4_000_000])
def test_a_member_restarted_with_less_memory_is_refused_only_for_values_too_large_for_it(make_cluster, value_bytes):
    cluster = make_cluster(nodes=2, logs=1)
    for command in (("HSET", "save", "blob", os.urandom(value_bytes)), ("EVAL", COPIES, 0)):
        wait_until(lambda: not isinstance(cluster.client().ask(*command), Exception))
    small = cluster.nodes[1]
    wait_until(lambda: small.client()("STRICT", "EXISTS", "copy:2"))
    assert small.stop() == 0
    small.command += ["--memory", "64mb"]
    small.start()
    if value_bytes > 5_000_000:
        expect_refusal(small)
    else:
        small.wait_for("serving")
    assert len(cluster.client()("HGET", "copy:2", "blob")) == value_bytes
