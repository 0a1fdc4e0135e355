"""Pipelines that mix reads and writes, and writes whose replies outgrow the room for them."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error, encode, wait_until
from harness.resp import Push

MIB = 1024 * 1024
MORE_WRITES = [("SET", "w", 1)] * 8  # with these behind it, a short read is passed


@pytest.fixture
def pair(make_cluster):
    """Two nodes, which must end alike."""
    cluster = make_cluster(logs=1, nodes=2)
    yield cluster
    cluster.agreed_digest()


def answered(replies):
    """Those before the first refusal, behind which there may be nothing else."""
    count = next((index for index, reply in enumerate(replies) if isinstance(reply, Error)), len(replies))
    assert {getattr(reply, "prefix", "ran") for reply in replies[count:]} <= {"NOTRUN"}
    return replies[:count]


def stream(client, commands):
    """Reads while it sends, as `redis-cli --pipe` does. Returns the replies, and the longest wait for the next."""
    sender = threading.Thread(target=client.socket.sendall, args=(b"".join(encode(*each) for each in commands),))
    sender.start()
    replies, longest, last = [], 0, time.monotonic()
    for _ in commands:
        replies.append(client.read())
        longest, last = max(longest, time.monotonic() - last), time.monotonic()
    sender.join()
    return replies, longest


def test_a_long_pipeline_of_costly_writes_runs_whole_and_never_stands_for_two_seconds(make_cluster):
    write = ("EVAL", "for i = 1, 2e6 do end return redis.call('INCR', 'n')", 0, b"x" * 8000)
    replies, longest_wait = stream(make_cluster(nodes=1, logs=1).client(), [write] * 1500)
    assert replies == list(range(1, 1501)) and longest_wait < 2


def test_a_long_pipeline_of_large_pops_runs_whole(make_cluster):
    client = make_cluster(nodes=1).client()
    for first in range(0, 600_000, 2000):
        client("ZADD", "jobs", *(word for job in range(first, first + 2000) for word in (job, job)))
    replies = client.pipeline([("ZPOPMIN", "jobs", 100)] * 6000)
    assert not [reply for reply in replies if isinstance(reply, Error)]
    assert [int(job) for reply in replies for job in reply[::2]] == list(range(600_000))


def test_large_writes_are_served_beside_loaders_that_crowd_the_way_to_the_log(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    write = ("EVAL", "for i = 1, 1e6 do end return 1", 0, b"x" * 8000)
    with ThreadPoolExecutor(3) as pool, cluster.client() as client:
        loads = [pool.submit(stream, cluster.client(), [write] * 1000) for _ in range(3)]
        while not all(load.done() for load in loads):
            assert client("SET", "save", b"v" * 100_000) == "OK"
    errors = {reply.prefix: str(reply) for load in loads for reply in load.result()[0] if reply != 1}
    assert not errors


def test_reads_and_writes_by_turns_do_not_take_a_round_of_the_log_each(pair):
    with pair.client() as client:
        before = client("LOCKSTEP", "POSITION")
        replies = client.pipeline([("INCR", "n"), ("GET", "n")] * 1000)
        assert replies == [reply for n in range(1, 1001) for reply in (n, b"%d" % n)]
        assert client("LOCKSTEP", "POSITION") - before < 500


def test_scripts_and_reads_of_their_keys_by_turns_do_not_take_a_round_each(pair):
    with pair.client() as client:
        before = client("LOCKSTEP", "POSITION")
        replies = client.pipeline([("EVAL", "return redis.call('INCR', KEYS[1])", 1, "n"), ("GET", "n")] * 1000)
        assert replies == [reply for n in range(1, 1001) for reply in (n, b"%d" % n)]
        assert client("LOCKSTEP", "POSITION") - before < 500


def figure(client, name):
    return int(client.info("everything")[name])


def test_no_other_node_runs_a_read_between_writes(make_slow_cluster):
    cluster = make_slow_cluster(round_ms=20, nodes=2)
    replies = cluster.client().pipeline(
        [("SET", "k", "v"), *[("INCR", "n"), ("GET", "k"), ("STRICT", "GET", "n")] * 200]
    )
    assert replies[1:] == [reply for n in range(1, 201) for reply in (n, b"v", b"%d" % n)]
    cluster.agreed_digest()
    assert [figure(cluster.client(node), "keyspace_hits") for node in (0, 1)] == [400, 0]
    assert figure(cluster.client(1), "applied_operations") < 300


def test_a_trial_does_not_stand_for_another_database_or_protocol_or_past_a_deadline(make_slow_cluster):
    client = make_slow_cluster(round_ms=20, nodes=1).client()
    client.pipeline([("HSET", "h", "f", 0), ("SELECT", 1), ("HSET", "h", "f", 1), ("SELECT", 0)])
    read, write = ("HGET", "h", "f"), ("SET", "w", 1)
    replies = client.pipeline([write, ("KEYS", "none"), ("SELECT", 1), read, ("SWAPDB", 0, 1), read, write])
    assert (replies[3], replies[5]) == (b"1", b"0")
    assert client.pipeline([write, ("HELLO", 3), ("HGETALL", "h"), write])[2] == {b"f": b"0"}

    slow = ("EVAL", "for i = 1, 1e5 do end return redis.call('EXISTS', KEYS[1])", 1, "brief")
    for _ in range(10):
        client("SET", "brief", 1, "PX", 40)
        for _ in range(40):
            client.socket.sendall(encode(*slow) + encode("EXISTS", "brief"))
            time.sleep(0.001)
        seen = [client.read() for _ in range(80)]
        assert seen == sorted(seen, reverse=True)


def restart_cold(node):
    node.stop()
    (node.directory / "hot").unlink(missing_ok=True)
    node.start()
    node.wait_for("serving")


def race(cluster, client, change, reads, last):
    """Another client's `change` is applied after the trials of the reads, and before the write ahead of them."""
    other, onlooker = cluster.client(), cluster.client()
    passed = figure(onlooker, "passed_reads")
    cluster.logs[0].signal(signal.SIGSTOP)
    other.send(*change)
    wait_until(lambda: figure(onlooker, "requests_in_flight") == 1, "the change to be submitted")
    client.socket.sendall(b"".join(encode(*command) for command in [("SET", "w", 1), *reads, last]))
    wait_until(lambda: figure(onlooker, "passed_reads") == passed + len(reads), "the reads to be passed")
    cluster.logs[0].signal(signal.SIGCONT)
    assert other.read() == "OK"


@pytest.mark.parametrize("last, its_reply", [(("DEL", "k"), 1), (("FLUSHALL",), "OK"), (("SET", "k", 1), "OK")])
def test_reads_that_have_become_large_and_cold_are_answered_from_a_snapshot(make_cluster, last, its_reply):
    cluster, value = make_cluster(logs=1, nodes=1), os.urandom(5 * MIB)
    cluster.client()("SET", "large", value)
    restart_cold(cluster.nodes[0])
    client = cluster.client()
    race(cluster, client, ("RENAME", "large", "k"), [("GET", "k")] * 40, last)
    assert cluster.client()("STRICT", "STRLEN", "k") <= 1, "apply does not wait for the reader"
    time.sleep(2.5)
    assert client.read() == "OK"
    assert all(client.read() == value for _ in range(40))
    assert client.read() == its_reply


def test_a_read_that_has_become_huge_is_streamed_and_invalidated(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    client = cluster.client(protocol=3)
    for _ in range(30):
        client("RPUSH", "big", *[b"v" * 10_000] * 100)
    client("CLIENT", "TRACKING", "ON")
    race(
        cluster, client, ("RENAME", "big", "list"), [("LRANGE", "list", 0, -1), ("LLEN", "list")], ("RPUSH", "list", 1)
    )
    client.send("PING")
    heard = list(iter(client.read, "PONG"))
    replies = [reply for reply in heard if not isinstance(reply, Push)]
    assert replies == ["OK", [b"v" * 10_000] * 3000, 3000, 3001]
    client.send("PING")
    assert Push([b"invalidate", None]) in [*heard[heard.index(3000) :], *iter(client.read, "PONG")]


def test_reads_that_have_become_too_slow_are_in_doubt_and_the_write_behind_them_is_not(make_cluster):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--read-delay-ms", 5])
    cluster.client()("MSET", *[word for link in range(1500) for word in (f"link:{link}", f"link:{link + 1}")])
    restart_cold(cluster.nodes[0])
    client = cluster.client()
    walk = ("EVAL_RO", "local k = KEYS[1] while k do k = redis.call('GET', k) end", 1, "head")
    race(cluster, client, ("SET", "head", "link:0"), [walk, ("GET", "w")], ("INCR", "w"))
    first, doubt, read, last = (client.read() for _ in range(4))
    assert (first, doubt.prefix, read, last) == ("OK", "INDOUBT", b"1", 2)
    assert client("INCR", "w") == 3


@pytest.mark.parametrize(
    "steps",
    [
        lambda value: [("SET", "k", value), ("GET", "k"), ("DEL", "k")],
        lambda value: [("COPY", "large", "k"), ("GET", "k"), ("DEL", "k")],
        lambda value: [("LTRIM", "list", 1, -1), ("LINDEX", "list", 0), ("SET", "w", 1)],
    ],
)
def test_a_client_that_reads_late_gets_all_that_its_own_writes_make_large(make_cluster, steps):
    client, value = make_cluster(logs=1, nodes=1).client(), b"v" * MIB
    client.pipeline([("SET", "large", value), ("RPUSH", "list", "small"), *[("RPUSH", "list", value)] * 60])
    client.socket.sendall(b"".join(encode(*command) for command in steps(value) * 60))
    time.sleep(2.5)
    assert [client.read() for _ in range(180)].count(value) == 60


def test_large_replies_between_writes_are_answered(pair):
    """The reads are short until the write ahead of them has run."""
    value = b"v" * MIB
    with pair.client() as client:
        client("SET", "w", 0)
        replies = client.pipeline([("SET", "save", value), *[("GET", "save")] * 60, *MORE_WRITES])
    assert replies == ["OK", *[value] * 60, *["OK"] * 8]


def test_no_write_runs_behind_a_read_that_has_outgrown_the_work_limit(pair):
    with pair.client() as client:
        for _ in range(30):
            client("RPUSH", "big", *[b"v" * 10_000] * 100)
        client("SET", "w", 0)
        replies = answered(client.pipeline([("RENAME", "big", "list"), ("LRANGE", "list", 0, -1), *MORE_WRITES]))
    if len(replies) > 1:
        assert len(replies[1]) == 3000
    with pair.client() as client:
        assert client("GET", "w") == (b"1" if len(replies) > 2 else b"0")


def test_a_long_read_between_writes_is_invalidated(pair):
    script = "local x = 0 for i = 1, 3000000 do x = x + i % 7 end return redis.call('GET', KEYS[1])"
    commands = [("SET", "price", 10), ("EVAL_RO", script, 1, "price"), ("SET", "price", 20), *MORE_WRITES]
    with pair.client(protocol=3) as client:
        client.pipeline([("CLIENT", "TRACKING", "ON"), ("SET", "w", 0)])
        replies = client.pipeline(commands)
        client.send("PING")
        while replies[-1] != "PONG":
            replies.append(client.read())
    assert Push([b"invalidate", [b"price"]]) in replies[replies.index(b"10") :]


@pytest.mark.parametrize(
    "steps",
    [
        [("EVAL_RO", "return redis.call('GET', 'price')", 0), ("SET", "price", 20)],
        [("GET", "price"), ("EVAL", "return redis.call('SET', 'price', 20)", 0)],
    ],
)
def test_a_transaction_with_a_script_that_changes_what_it_has_read_is_invalidated(pair, steps):
    with pair.client(protocol=3) as client:
        client("CLIENT", "TRACKING", "ON")
        replies = client.pipeline([("SET", "price", 10), ("MULTI",), *steps, ("EXEC",)])
        client.send("PING")
        while replies[-1] != "PONG":
            replies.append(client.read())
    assert Push([b"invalidate", [b"price"]]) in replies[replies.index([b"10", "OK"]) :]


@pytest.mark.parametrize("once", [False, True])
def test_no_write_runs_whose_reply_has_no_room(make_cluster, once):
    """The replies are 100 MB, and the spool holds 4."""
    cluster = make_cluster(logs=1, nodes=2, node_flags=["--disk", "64mb"])
    value = b"v" * (MIB + 1)
    script = ("EVAL", "redis.call('INCR', KEYS[1]) return redis.call('GET', KEYS[2])", 2, "runs", "value")
    with cluster.client() as client:
        client("SET", "value", value)
        client.socket.sendall(b"".join(encode(*(("ONCE", "me", n) if once else ()), *script) for n in range(1, 101)))
        time.sleep(3)
        assert int(cluster.client(1)("STRICT", "GET", "runs")) < 50
        replies = answered([client.read() for _ in range(100)])
    assert replies and all(reply == value for reply in replies)
    assert len(replies) < 100
    with cluster.client(1) as client:
        assert int(client("STRICT", "GET", "runs")) == len(replies)
    cluster.agreed_digest()


def test_large_pops_go_on_with_the_smallest_disk(make_cluster):
    client = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"]).client()
    jobs = [bytes([number]) * size for number, size in enumerate([10, 300_000, 3_000_000, 10] * 2)]
    for job in jobs:
        client("RPUSH", "jobs", job)
    assert client.pipeline([("LPOP", "jobs")] * len(jobs)) == jobs


def send_without_reading(client, request):
    """Raises socket.timeout if the node takes nothing for long."""
    client.socket.settimeout(20)
    rest = memoryview(request)
    while rest:
        rest = rest[client.socket.send(rest) :]


def test_a_client_that_never_reads_does_not_hang_one_that_reads_late(make_cluster):
    """The late reader's replies would fit the spool. Refusals would do too, if it came to read them."""
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "512mb", "--memory", "64mb"])
    deaf, late = cluster.client(), cluster.client()
    late("SET", "value", b"v" * 100_000)
    large = encode("EVAL", "redis.call('INCR', KEYS[1]) return redis.call('GET', KEYS[2])", 2, "runs", "value")
    small = encode("SET", "w", b"v" * 20)
    send_without_reading(deaf, large * 400 + small * 1_000_000)
    assert len(cluster.client()("GET", "value")) == 100_000
    send_without_reading(late, large * 80 + small * 300_000)
    for _ in range(80 + 300_000):
        late.read()


GROW = "redis.call('SET', KEYS[1], string.rep(string.rep('v', 1024), ARGV[1]))"


@pytest.mark.parametrize("reads_late", [False, True])
@pytest.mark.parametrize("kib", [200, 4096])
@pytest.mark.parametrize("how", ["trim", "script", "copy", "rename"])
def test_no_read_is_in_doubt_when_its_own_writes_turn_from_small_to_huge(make_cluster, how, kib, reads_late):
    client = make_cluster(logs=1, nodes=1, node_flags=["--memory", "128mb"]).client()
    sizes = [1] * 600 + [kib] * min(250, 200_000 // kib)
    commands = []
    for index, size in enumerate(sizes):
        value = b"v" * 1024 * size
        preparation, change, read = {
            "trim": (("RPUSH", "k", *[value] * (1 if index else 2)), ("LTRIM", "k", 1, -1), ("LINDEX", "k", 0)),
            "script": (("PING",), ("EVAL", GROW, 1, "k", size), ("GET", "k")),
            "copy": (("SET", size, value, "NX"), ("COPY", size, "k", "REPLACE"), ("GET", "k")),
            "rename": (("SET", index, value), ("RENAME", index, "k"), ("GET", "k")),
        }[how]
        client(*preparation)
        commands += [change, read]
    client.socket.sendall(b"".join(encode(*command) for command in [*commands, ("SET", "w", 1)]))
    time.sleep(2.5 * reads_late)
    replies = [(client.read(), client.read())[1] for _ in sizes]
    assert [reply if isinstance(reply, Error) else len(reply) // 1024 for reply in replies] == sizes
    assert client.read() == "OK"
