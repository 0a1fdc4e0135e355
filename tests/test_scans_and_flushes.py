"""Commands on a whole database keep a small node within its memory."""

import time

import pytest

from harness import wait_until

KEYS = 600_000
PASSING = ("TRYAGAIN", "LOADING", "CLUSTERDOWN", "INDOUBT", "NOTRUN")


@pytest.fixture
def small(make_cluster):
    return make_cluster(nodes=1, logs=1, node_flags=["--memory", "64mb"], cgroup_bytes=64 << 20)


def insist(cluster, *commands):
    """The last reply, once it is neither a refusal nor a doubt."""
    while True:
        with cluster.client(timeout=300) as client:
            reply = client.pipeline(commands)[-1]
        if not str(reply).startswith(PASSING):
            return reply


def fill(cluster, name):
    for first in range(0, KEYS, 1000):
        insist(cluster, ("MSET", *(word for key in range(first, first + 1000) for word in (name % key, "v" * 40))))


def test_many_draws_from_cold_keys_in_a_transaction_that_reads(small):
    fill(small, "player:%d")
    assert len(set(insist(small, ("MULTI",), *[("RANDOMKEY",)] * 300, ("EXEC",)))) > 250


def test_many_draws_from_cold_keys_in_a_transaction_that_writes(small):
    fill(small, "player:%d")
    replies = insist(small, ("MULTI",), ("SET", "draws", 1), *[("RANDOMKEY",)] * 300, ("ONCE", "me", 1, "EXEC"))
    assert len(set(replies[1:])) > 250


def test_a_draw_just_after_very_many_keys_have_expired(small):
    script = "for i = ARGV[1], ARGV[1] + 1999 do redis.call('SET', 'session:' .. i, 1, 'PXAT', ARGV[2]) end"
    deadline = time.time() + 5
    for first in range(0, 240_000, 2000):
        insist(small, ("EVAL", script, 0, first, int(deadline * 1000)))
    wait_until(lambda: small.client()("EXISTS", "session:239999") == 0, "the node to pass the deadline")
    assert insist(small, ("RANDOMKEY",)) is None


@pytest.mark.parametrize("between", ["", "redis.call('SET', 'a', 1)"], ids=["alone", "between writes"])
def test_endless_flushes_beside_a_listener(small, between):
    listener = small.client()
    listener("SUBSCRIBE", "unused")  # only then does a node keep an operation's events
    assert "too much work" in str(insist(small, ("EVAL", f"while true do {between} redis.call('FLUSHALL') end", 0)))
    assert insist(small, ("EVAL", f"for i = 1, 2000 do {between} redis.call('FLUSHALL') end return 1", 0)) == 1
