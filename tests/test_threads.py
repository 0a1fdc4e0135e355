"""On two cores or more, client threads serve connections beside the loop. `make thread-test` runs these under TSan."""

import json
import os
import random
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import ROOT, Process, lockstep, wait_until
from harness.certificates import make_certificate
from history.check import check_files


@pytest.fixture(params=["plain", "tls"])
def node(request, make_cluster, tmp_path):
    if request.param == "plain":
        return make_cluster(logs=1, nodes=1).nodes[0]
    certificate, key = make_certificate(tmp_path, "node")
    flags = ["--tls-cert-file", certificate, "--tls-key-file", key]
    trust = ssl.create_default_context(cafile=certificate)
    return make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"tls": trust}).nodes[0]


def read_beside(node, write, check, rounds):
    """Four connections check what they read, until `write` has been called with each number below `rounds`."""
    done = threading.Event()

    def read(_):
        with node.client() as client:
            reads = 0
            while not done.is_set():
                check(client)
                reads += 1
            return reads

    with ThreadPoolExecutor(4) as pool, node.client() as client:
        write(client, 0)
        counts = pool.map(read, range(4))
        try:
            for number in range(1, rounds):
                write(client, number)
        finally:
            done.set()
        assert min(counts) > 0


@pytest.mark.parametrize("flags", [(), ("--multiplexed",), ("--pipeline", 8, "--churn", 50)])
def test_a_game_gets_right_answers(node, tmp_path, flags):
    target = ["--nodes", node.address, *(["--tls-ca-file", tmp_path / "node.crt"] if node.client_options else [])]
    lockstep("bench", "load", *target, "--players", 500, check=True)
    brief = ("--seconds", 3, "--warm-up", 0, "--connections", 16, "--threads", 2, "--json", tmp_path / "report")
    lockstep("bench", "run", *target, *brief, *flags, check=True)
    report = json.loads((tmp_path / "report").read_text())
    assert report["result"]["failed"] == 0 and report["verification"]["passed"]


@pytest.mark.timeout(600)
def test_promises_hold_under_the_history_load_on_cold_data(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=2, node_flags=["--memory", "4gb", "--cache", "8mb"])
    nodes, record = ",".join(node.address for node in cluster.nodes), tmp_path / "record.jsonl"
    lockstep("bench", "load", "--nodes", nodes, "--players", 5000, check=True, timeout=300)
    command = ["env", "-C", ROOT / "tests", sys.executable, "-m", "history.record", "--nodes", nodes, "--out", record]
    with Process(command, tmp_path / "recorder.log") as recorder, cluster.nodes[0].client() as client:
        wait_until(lambda: "recording" in recorder.output(), "the recorder to start")
        for flags in (), ("--multiplexed",):
            game = ("--seconds", 10, "--warm-up", 0, "--rate", 2000, "--connections", 16, "--threads", 1, *flags)
            lockstep("bench", "run", "--nodes", nodes, *game, "--json", tmp_path / "report", timeout=300)
            assert json.loads((tmp_path / "report").read_text())["verification"]["passed"]
        assert int(client.info("lockstep")["connections_returned"]) > 0
        assert recorder.stop() == 0, recorder.output()
    assert check_files(record, None)


def test_each_read_between_writes_has_its_own_outcome(node):
    large, members = b"x" * 300_000, 30_000
    odd_ones = [
        (("GET", "large"), large),
        (("ZCOUNT", "board", "-inf", "+inf"), members),
        (("ZRANGE", "board", 0, -1), [b"%d" % member for member in range(members)]),
        (("GET", "board"), "WRONGTYPE"),
    ]
    with node.client() as client:
        client("SET", "large", large)
        client("ZADD", "board", *(word for member in range(members) for word in (member, member)))
        steps = []
        for n in range(1, 41):
            count = (("GET", "n"), b"%d" % n)
            steps += [(("INCR", "n"), n), *[count] * n, odd_ones[n % 4], count]
        replies = client.pipeline([command for command, _ in steps])
        assert client.info("all")["requests_in_flight"] == "0"
    codes = [str(reply).split()[0] if isinstance(reply, Exception) else reply for reply in replies]
    assert codes == [reply for _, reply in steps]


def test_cold_reads_never_go_back_while_their_records_are_spilled_and_evicted(make_cluster):
    node = make_cluster(logs=1, nodes=1, node_flags=["--cache", "1mb"]).nodes[0]
    pairs = 1000
    acknowledged = [0] * pairs

    def write(client, number):
        chosen = [(20 * number + step) % pairs for step in range(20)]
        value = b"%02000d" % number
        assert set(client.pipeline([("MSET", f"a{pair}", value, f"b{pair}", value) for pair in chosen])) == {"OK"}
        for pair in chosen:
            acknowledged[pair] = number

    def check(client):
        floors = [(pair, acknowledged[pair]) for pair in random.sample(range(pairs), random.choice([1, 16]))]
        replies = client.pipeline([("MGET", f"a{pair}", f"b{pair}") for pair, _ in floors])
        for (_, floor), (a, b) in zip(floors, replies):
            assert a == b and int(a or 0) >= floor

    read_beside(node, write, check, rounds=500)
    assert int(node.client().info("lockstep")["disk_reads"]) > 0


def test_no_read_sees_half_of_a_write(node):
    script = "redis.call('INCR', 'a') for i = 1, ARGV[1] do redis.call('SET', 'k' .. i, i) end redis.call('INCR', 'b')"

    def write(client, number):
        client("EVAL", script, 0, 3000 if number % 20 == 0 else 3)
        if number % 50 == 49:
            client("SWAPDB", 0, 1)
            client("FLUSHDB")

    def check(client):
        first, second = client("MGET", "a", "b")
        assert first == second

    read_beside(node, write, check, 200)


def test_replies_keep_their_order_whichever_thread_makes_them(node):
    value = b"v" * 20_000

    def write(client, number):
        client("MSET", "small", "s", "large", value, "number", number)
        client("CLIENT", "LIST")
        client("INFO", "everything")

    def check(client):
        commands = [("GET", "small"), ("GET", "large")] * 40 + [("ECHO", "e"), ("STRLEN", "large")] * 100
        assert client.pipeline(commands) == [b"s", value] * 40 + [b"e", len(value)] * 100

    read_beside(node, write, check, 100)


def test_connections_may_be_closed_while_they_read(node):
    def write(client, _):
        client("SET", "key", "value")
        client("CLIENT", "KILL", "TYPE", "normal")

    def check(_):
        with suppress(ConnectionError, ssl.SSLEOFError, ssl.SSLZeroReturnError), node.client() as client:
            for _ in range(50):
                assert client("GET", "key") == b"value"

    read_beside(node, write, check, 200)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="it needs a core to spare")
def test_spare_threads_help_a_crowd_of_subscribers_to_every_message_in_order(node):
    def client_threads():
        with suppress(FileNotFoundError, ProcessLookupError):  # a thread has just ended
            return [path.read_text() for path in Path(f"/proc/{node.pid}/task").glob("*/comm")].count("clients\n")
        return 0

    def publish_some():
        messages = [b"%d" % random.getrandbits(64) for _ in range(5)]
        for message in messages:
            client("PUBLISH", "news", message)
            client.pipeline([("EVAL", "for i = 1, 50000 do end", 0)] * 200)  # so that the loop is busy
        for subscriber in subscribers:
            assert [subscriber.read()[2] for _ in messages] == messages
        return client_threads() > 1

    with ExitStack() as stack:
        client, *subscribers = (stack.enter_context(node.client()) for _ in range(100))
        for subscriber in subscribers:
            subscriber("SUBSCRIBE", "news")
        wait_until(publish_some, "further threads to start")
        publish_some()


def test_every_read_is_counted(node):
    with node.client() as client:
        client("SET", "key", "value")
        client("CONFIG", "RESETSTAT")
        hits = int(client.info("stats")["keyspace_hits"])
        for _ in range(500):
            client("GET", "key")
        assert client.info("commandstats")["cmdstat_get"].startswith("calls=500,")
        assert int(client.info("stats")["keyspace_hits"]) == hits + 500
