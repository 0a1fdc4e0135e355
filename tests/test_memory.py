"""A node whose cache is full stays inside its memory cgroup, whatever one operation asks for."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error, wait_until
from harness.busy_machine import outcome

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
    assert client("UNLINK", *names) == 2000
    assert client("UNLINK", *longer) == 600


def test_deleting_a_cold_list_of_very_large_elements_fits_the_least_memory(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "64mb"])
    (node,), element = cluster.nodes, os.urandom(1_000_000)
    for _ in range(150):
        insist(cluster, 0, "RPUSH", "list", element)
    node.stop()
    node.start()
    node.wait_for("serving")
    assert insist(cluster, 0, "DEL", "list") == 1
    wait_until(lambda: int(node.client().info("lockstep")["stored_bytes"]) < len(element))
    assert node.peak_mb() < 64


def test_the_largest_operations_on_a_cache_full_of_unwritten_records(full_node):
    client = full_node
    for _ in range(2):
        assert [len(value) for value in client("MGET", "big", "big2", "big3")] == [BIG] * 3
        assert "too much work" in str(client.ask("EVAL_RO", "redis.call('MGET', unpack(KEYS))", 5, *["big"] * 5))
        fill(client)
        assert isinstance(client.ask("EVAL", "local t = {} while true do t = {t} end", 0), Error)
        fill(client)
        assert len(client("EVAL", "return redis.call('GET', 'big')", 0)) == BIG
        assert len(client("SET", "big2", os.urandom(BIG), "GET")) == BIG
        assert len(client("GET", "big3")) == BIG
        fill(client)
    assert client("DBSIZE") == 300 * 500 + 3


def test_many_watchers_with_a_long_read(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, cgroup_bytes=64 << 20, node_flags=["--memory", "64mb"])
    admin = cluster.client()
    admin("RPUSH", "queue", *range(60_000))
    admin("SET", "gone", 1)
    watchers = [cluster.client() for _ in range(700)]
    for number, watcher in enumerate(watchers):
        watcher("WATCH", "gone" if number == 0 else "never")
    admin("DEL", "gone")
    search = [("MULTI",), ("LPOS", "queue", "absent"), ("EXEC",)]
    assert [watcher.pipeline(search)[-1] for watcher in watchers[:2]] == [None, [None]]
    for watcher in watchers[2:]:
        for command in search:
            watcher.send(*command)
    for watcher in watchers[2:]:
        reply = [watcher.read() for _ in search][-1]
        assert reply == [None] or reply.prefix == "TRYAGAIN"
    assert admin("LLEN", "queue") == 60_000


SCRIPTS = [
    "for i = 1, 100000 do redis.call('INCR', string.rep('k', 100) .. i % 2) end",
    "local name = string.rep('k', 4000) for i = 1, 100000 do redis.call('INCR', name) end",
    "redis.call('SELECT', 1) for i = 1, 20000 do redis.call('SET', 'a', 1) redis.call('FLUSHDB') end",
    "while true do redis.call('SWAPDB', 2, 3) end",
    "for i = 1, 1e9 do redis.call('PUBLISH', 'channel', i) end",
    "for i = 1, 1e9 do redis.call('SET', 'key' .. i, 1, 'EX', 1000) end",
    "local t = {} for i = 1, 1e9 do t[i] = string.rep('x', 100000) .. i end",
]


@pytest.mark.parametrize("memory_mb", [64, 128])
def test_little_memory_holds_whatever_scripts_make_beside_a_listener(make_cluster, memory_mb):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", f"{memory_mb}mb"], cgroup_bytes=memory_mb << 20)
    client = cluster.client()
    for first in range(0, 1_500_000, 1000):
        client("MSET", *(word for key in range(first, first + 1000) for word in (b"%d" % key, b"v")))
    listener = cluster.client()
    listener("SUBSCRIBE", "unused")
    for script in SCRIPTS:
        reply = outcome(client, "EVAL", script, 0)
        assert reply is None or "too much work" in str(reply)
    assert wait_until(lambda: cluster.client()("PUBLISH", "unused", "still there")) == 1
    assert wait_until(lambda: cluster.client()("GET", "1499999")) == b"v"


def insist(cluster, node, *command):
    while str(reply := cluster.client(node).ask(*command)).startswith("TRYAGAIN"):
        pass
    return reply


def test_many_readers_of_cold_largest_values(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "128mb"], cgroup_bytes=128 << 20)
    value = os.urandom(BIG)
    for name in range(20):
        insist(cluster, 0, "SET", name, value)
    with ThreadPoolExecutor(20) as pool:
        assert all(pool.map(lambda name: insist(cluster, 0, "GET", name) == value, range(20)))


def test_requests_fit_the_smallest_node_wherever_they_are_sent(make_cluster):
    cluster = make_cluster(form=False, nodes=1, logs=1)
    cluster.add_node(["--memory", "64mb"])
    cluster.form()

    def limit():
        return int(cluster.client()("CONFIG", "GET", "client-query-buffer-limit")[1])

    wait_until(lambda: limit() < 5 << 20)
    assert "too large" in str(cluster.client().ask("SET", "k", bytes(limit())))
    value = os.urandom(limit() - 100)
    cluster.client()("SET", "k", value)
    assert cluster.client(1, strict=True)("GET", "k") == value
