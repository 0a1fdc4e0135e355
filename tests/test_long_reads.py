"""A long read answers with one state, while writes and other reads go on."""

import itertools
import os
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error, wait_until
from harness.busy_machine import outcome
from open_bugs.clients import insist

MEMBERS = 500_000
SPIN = "for i = 1, 2e7 do end"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=1, logs=1, cgroup_bytes=256 << 20)


def test_replies_past_the_work_limit_arrive_whole(cluster):
    client = cluster.client()
    members = [b"a-member-with-a-long-name-%d" % number for number in range(MEMBERS)]
    for first in range(0, MEMBERS, 10_000):
        client("SADD", "set", *members[first : first + 10_000])
    elements = [os.urandom(1000) for _ in range(25_000)]
    for first in range(0, len(elements), 1000):
        client("RPUSH", "list", *elements[first : first + 1000])

    for _ in ("hot", "cold"):
        client = cluster.client()
        found, pong, listed = client.pipeline([("SMEMBERS", "set"), ("PING",), ("LRANGE", "list", 0, -1)])
        assert (sorted(found), listed) == (sorted(members), elements) and pong in ("PONG", b"PONG")
        cluster.nodes[0].restart()
        cluster.wait_until_serving()


def test_keys_lists_names_that_are_too_long_to_hold_at_once(make_cluster):
    (node,) = make_cluster(nodes=1, logs=1, node_flags=["--memory", "64mb"]).nodes
    for batch in range(300):
        insist(node, "MSET", *[word for key in range(10) for word in (f"{batch}:{key}:" + "p" * 6000, 1)])
    assert len(insist(node, "KEYS", "7:*")) == 10


def test_a_string_past_the_work_limit_can_be_read(cluster):
    client, value = cluster.client(), os.urandom(60_000_000)
    for first in range(0, len(value), 1_000_000):
        client("APPEND", "replay", value[first : first + 1_000_000])
    client("SETBIT", "seen", 300_000_000, 1)

    for _ in ("hot", "cold"):
        client = cluster.client(timeout=60)
        assert client("BITCOUNT", "replay") == int.from_bytes(value, "big").bit_count()
        assert client("GETRANGE", "replay", 5, -7) == value[5:-6]
        assert client("MGET", "replay", "none", "seen") == [value, None, bytes(37_500_000) + b"\x80"]
        assert client("GET", "replay") == value
        cluster.nodes[0].restart()
        cluster.wait_until_serving()


def test_a_long_read_between_two_writes_sees_the_first_and_not_the_second(cluster):
    script = f"local before = redis.call('GET', 'n') {SPIN} return {{before, redis.call('GET', 'm')}}"
    commands = [("MSET", "n", 1, "m", 1), ("EVAL_RO", script, 0), ("MSET", "n", 2, "m", 2), ("GET", "m"), ("INCR", "n")]
    client = cluster.client()
    assert client.pipeline(commands)[1::2] == [[b"1", b"1"], b"2"]
    assert int(client.info("lockstep")["pinned_reads"]) >= 1


def test_keys_sees_each_key_once_while_keys_are_renamed(cluster):
    client = cluster.client()
    for first in range(0, 200_000, 10_000):
        client("MSET", *[word for number in range(first, first + 10_000) for word in (f"filler:{number}", 1)])
    client("MSET", *[word for number in range(50) for word in (f"moving:{number}:0", 1)])
    stop = threading.Event()

    def rename(renamer):
        for turn in itertools.count():
            renamer.pipeline([("RENAME", f"moving:{n}:{turn}", f"moving:{n}:{turn + 1}") for n in range(50)])
            if stop.is_set():
                return

    with ThreadPoolExecutor() as pool:
        renaming = pool.submit(rename, cluster.client())
        try:
            for pattern in ("moving:*", "moving:*", "*"):
                moving = [int(key.split(b":")[1]) for key in client("KEYS", pattern) if key.startswith(b"moving")]
                assert sorted(moving) == list(range(50))
        finally:
            stop.set()
        renaming.result()

    cluster.nodes[0].restart()
    cluster.wait_until_serving()
    client = cluster.client()
    client("CONFIG", "SET", "work-limit-units", 20_000, "work-limit-bytes", 1 << 20)
    cold = client("KEYS", "*")
    assert len(cold) == len(set(cold)) == 200_050


def test_a_reply_is_whole_though_its_keys_are_replaced_before_its_client_reads(cluster):
    writer, reader = cluster.client(), cluster.client()
    keys, old, new = [f"save:{number}" for number in range(60)], b"a" * 1_000_000, b"b" * 1_000_000
    for key in keys:
        writer("SET", key, old)
    reader.send("MGET", *keys)
    reader.socket.recv(1, socket.MSG_PEEK)
    writer("FLUSHALL")
    writer("SET", keys[-1], new)
    assert reader.read() == [old] * len(keys)


def test_a_reply_larger_than_the_spool_is_not_cut_off(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "256mb"])
    writer, reader = cluster.client(), cluster.client(timeout=60)
    keys, value = [f"save:{number}" for number in range(60)], b"a" * 1_000_000
    for key in keys:
        writer("SET", key, value)
    reader.send("MGET", *keys)
    reader.socket.recv(1, socket.MSG_PEEK)
    writer("FLUSHALL")
    assert reader.read() == [value] * len(keys)


def test_a_reply_larger_than_the_spool_outlasts_its_nodes_copy(make_cluster):
    cluster = make_cluster(nodes=3, logs=1, node_flags=["--disk", "256mb"], log_flags=["--retain", "4mb"])
    node, writer, reader = cluster.nodes[0], cluster.client(1), cluster.client(0, timeout=60)
    values = [os.urandom(1_000_000) for _ in range(20)]
    for key, value in enumerate(values):
        outcome(writer, "SET", key, value)
    wait_until(lambda: node.client()("STRICT", "EXISTS", 19), "the last value")
    reader.send("MGET", *range(20), *range(20))
    assert reader.socket.recv(1, socket.MSG_PEEK) == b"*"
    node.pause()
    paused_at, keys = writer("LOCKSTEP", "POSITION"), itertools.cycle(range(20))

    def trimmed():
        outcome(writer, "SET", next(keys), os.urandom(1_000_000))
        return cluster.status()["first"] > paused_at + 100

    wait_until(trimmed, "the log to leave the node behind", 120)
    node.resume()
    wait_until(lambda: "installed the data" in node.output(), "a new copy", 120)
    assert reader.read() == values * 2


@pytest.mark.parametrize("megabytes", [30, 62])
def test_such_a_reply_begins_only_if_the_disk_can_keep_its_state_beside_writes(make_cluster, megabytes):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "128mb"])
    writer = cluster.client()
    values = [os.urandom(500_000) for _ in range(2 * megabytes)]
    for key, value in enumerate(values):
        writer("SET", key, value)
    cluster.nodes[0].stop()  # so that all of it is on the disk
    cluster.nodes[0].start()
    cluster.wait_until_serving()
    reader = cluster.client(timeout=60)
    reader.send("MGET", *range(60))
    reader.socket.recv(1, socket.MSG_PEEK)
    for key in range(40):
        cluster.client().ask("SET", key, os.urandom(500_000))
    reply = reader.read()
    assert reply == values if megabytes == 30 else reply.prefix == "TRYAGAIN"


def test_a_long_read_is_answered_with_one_state_beside_steady_writes(make_cluster):
    """Most values are cold, and a write drops the pieces of such a one without reading them."""
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "64mb", "--disk", "4gb"])
    client, keys, stop = cluster.client(timeout=60), [f"save:{number}" for number in range(400)], threading.Event()
    for key in keys:
        client("SET", key, bytes(200_000))

    def save(writer):
        for turn in itertools.count(1):
            value = turn.to_bytes(4, "big") * 50_000
            writer("MSET", keys[turn % 200], value, keys[-1 - turn % 200], value)
            if stop.wait(0.005):
                return

    with ThreadPoolExecutor() as pool:
        saving = pool.submit(save, cluster.client())
        try:
            for _ in range(3):
                values = client("MGET", *keys)
                assert len(values) == 400 and values == values[::-1]
        finally:
            stop.set()
        saving.result()


def test_reads_of_several_checkpoints_keep_within_the_memory(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "128mb", "--disk", "256mb"])
    writer, keys, value = cluster.client(), [f"save:{number}" for number in range(80)], b"v" * 500_000
    for key in keys:
        writer("SET", key, value)
    readers = [cluster.client(timeout=60) for _ in range(4)]
    for reader in readers:
        reader.send("MGET", *keys)
        assert reader.socket.recv(1, socket.MSG_PEEK) == b"*"
    assert cluster.nodes[0].peak_mb() < 128


def test_a_long_read_is_whole_while_its_keys_expire(cluster):
    client, keys = cluster.client(), [f"session:{number}" for number in range(20_000)]
    client("MSET", *[word for key in keys for word in (key, "s" * 200)])
    client.pipeline([("PEXPIRE", key, 50 + 2 * number) for number, key in enumerate(keys[-600:])])
    while (values := client("MGET", *keys))[-1] is not None:
        assert len(values) == len(keys)


def test_fields_past_the_work_limit_arrive_whole(cluster):
    client = cluster.client()
    for first in range(0, 60_000, 1000):
        client("HSET", "carts", *[word for number in range(first, first + 1000) for word in (number, "x" * 1000)])
    assert client("HMGET", "carts", *range(60_000)) == [b"x" * 1000] * 60_000


def test_clients_that_do_not_read_keep_no_other_long_read_out(cluster):
    client = cluster.client()
    for _ in range(20):
        client("RPUSH", "saves", b"s" * 1_100_000)
    client("RPUSH", "names", *range(40_000))
    idlers = [cluster.client() for _ in range(4)]
    for idler in idlers:
        idler.send("LRANGE", "saves", 0, -1)
    wait_until(lambda: all(select.select([idler.socket], [], [], 0)[0] for idler in idlers), "their replies begin")
    assert len(client("LRANGE", "names", 0, -1)) == 40_000


def test_a_slow_read_of_little_data_gives_the_write_behind_it_no_more_time(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--read-delay-ms", "10"])
    cluster.client()("MSET", *[word for number in range(600) for word in (f"link:{number}", f"link:{number + 1}")])
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    cluster.wait_until_serving()
    walk = "local key = KEYS[1] while key do key = redis.call('GET', key) end"
    replies = cluster.client().pipeline([("EVAL_RO", walk, 1, "link:0"), ("SET", "w", 1)])
    assert all(isinstance(reply, Error) and reply.prefix == "TRYAGAIN" for reply in replies)
