"""A node whose cache is full stays inside its memory cgroup, whatever one operation asks for."""

import os

import pytest

from harness import Error, wait_until

BIG = 10 << 20


def fill(client):
    for batch in range(300):
        client.pipeline([("SET", f"{batch}:{key}", os.urandom(2000)) for key in range(500)])


@pytest.fixture
def full_node(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, cgroup_bytes=256 << 20)
    client = cluster.client()
    for name in ("big", "big2", "big3"):
        client("SET", name, os.urandom(BIG))
    fill(client)
    return client


def test_deleting_many_large_cold_values(make_cluster):
    client = make_cluster(nodes=1, logs=1, cgroup_bytes=256 << 20).client()
    names = [f"large{key}" for key in range(2000)]
    for name in names:
        client("SET", name, os.urandom(30_000))  # short enough to be one record, which deleting reads
    longer = [f"longer{key}" for key in range(600)]
    for name in longer:
        client("SET", name, os.urandom(100_000))
    for first in range(0, 1_500_000, 1000):
        client("MSET", *(word for key in range(first, first + 1000) for word in (b"%d" % key, b"v" * 100)))
    assert "too much work" in str(client.ask("UNLINK", *names))
    assert client("UNLINK", *names[:1000]) == 1000
    assert client("UNLINK", *longer) == 600


def test_the_largest_operations_on_a_cache_full_of_unwritten_records(full_node):
    client = full_node
    for _ in range(2):
        assert [len(value) for value in client("MGET", "big", "big2", "big3")] == [BIG] * 3
        assert "too much work" in str(client.ask("EVAL_RO", "redis.call('MGET', 'big', 'big2', 'big3')", 0))
        fill(client)
        assert isinstance(client.ask("EVAL", "local t = {} while true do t = {t} end", 0), Error)
        fill(client)
        assert len(client("EVAL", "return redis.call('GET', 'big')", 0)) == BIG
        assert len(client("SET", "big2", os.urandom(BIG), "GET")) == BIG
        assert len(client("GET", "big3")) == BIG
        fill(client)
    assert client("DBSIZE") == 300 * 500 + 3


SCRIPTS = [
    "for i = 1, 100000 do redis.call('INCR', string.rep('k', 100) .. i % 2) end",
    "local name = string.rep('k', 4000) for i = 1, 100000 do redis.call('INCR', name) end",
    "redis.call('SELECT', 1) for i = 1, 20000 do redis.call('SET', 'a', 1) redis.call('FLUSHDB') end",
    "while true do redis.call('SWAPDB', 2, 3) end",
    "for i = 1, 1e9 do redis.call('PUBLISH', 'channel', i) end",
    "for i = 1, 1e9 do redis.call('SET', 'key' .. i, 1, 'EX', 1000) end",
    "local t = {} for i = 1, 1e9 do t[i] = string.rep('x', 100000) .. i end",
]


def test_little_memory_holds_whatever_scripts_make_beside_a_listener(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "128mb"], cgroup_bytes=128 << 20)
    client = cluster.client()
    for first in range(0, 1_500_000, 1000):
        client("MSET", *(word for key in range(first, first + 1000) for word in (b"%d" % key, b"v")))
    listener = cluster.client()
    listener("SUBSCRIBE", "unused")
    for script in SCRIPTS:
        while str(reply := cluster.client().ask("EVAL", script, 0)).startswith(("TRYAGAIN", "LOADING")):
            pass  # it has not run: the last one is still under way
        assert reply is None or "too much work" in str(reply) or str(reply).startswith("INDOUBT")
    assert wait_until(lambda: cluster.client()("PUBLISH", "unused", "still there")) == 1
    assert wait_until(lambda: cluster.client()("GET", "1499999")) == b"v"
