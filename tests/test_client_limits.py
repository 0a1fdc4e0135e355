"""The limits of docs/reference/limits.md, just under and just over, and clients that misbehave."""

import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Error, encode, wait_until

MIB = 1024 * 1024
VALUE = b"v" * (10 * MIB)


@pytest.fixture
def node(make_cluster):
    """With the default 256 MB, which it must stay within."""
    only = make_cluster(logs=1, nodes=1).nodes[0]
    yield only
    print(f"peak: {only.peak_mb()} MB")
    assert only.peak_mb() < 256


def test_sizes_just_under_and_just_over(node):
    client = node.client()
    assert client("SET", "big", VALUE) == "OK"
    assert client("GET", "big") == VALUE
    assert client.ask("SET", "big", VALUE + b"v").prefix == "ERR"

    rest = b"w" * (12 * MIB - len(VALUE) - len(b"MSETab") - 5 * 8)
    assert client("MSET", "a", VALUE, "b", rest) == "OK"
    assert "request too large" in str(client.ask("MSET", "a", VALUE, "b", rest + b"w"))
    assert "request too large" in str(client.ask("SET", "a", VALUE * 10))

    assert client("EXISTS", *["b"] * (512 * 1024 - 1)) == 512 * 1024 - 1
    assert "request too large" in str(client.ask("EXISTS", *["b"] * (512 * 1024)))

    replies = client.pipeline([["MULTI"], *(["SET", key, VALUE] for key in "cde"), ["EXEC"], ["EXISTS", "c"]])
    assert "transaction too large" in str(replies[3]) and replies[4].prefix == "EXECABORT" and replies[5] == 0

    line = b"ECHO " + b"x" * (64 * 1024 - 5)
    client.socket.sendall(line + b"\n")
    assert client.read() == line[5:]
    client.socket.sendall(line + b"x\n")
    assert client.read() == Error("ERR Protocol error: too big inline request")


@pytest.mark.parametrize(
    "commands", [[["SET", key, VALUE] for key in "abc"], [["LOCKSTEP", "COMMIT", "a", 1]]], ids=["large", "new"]
)
def test_a_node_that_does_not_know_the_clusters_rules_yet_rejects_no_transaction_for_them(make_cluster, commands):
    cluster = make_cluster(logs=1, nodes=1)
    cluster.logs[0].kill()
    newcomer = cluster.add_node()
    newcomer.start()
    newcomer.wait_for("catching_up")
    queued = ["OK", *["QUEUED"] * len(commands)]
    *replies, refusal = newcomer.client().pipeline([["MULTI"], *commands, ["EXEC"]])
    assert replies == queued and refusal.prefix == "LOADING"

    early = newcomer.client()
    assert early.pipeline([["MULTI"], *commands]) == queued
    cluster.logs[0].start()
    cluster.wait_until_serving()
    assert early("SET", "last", 1) == "QUEUED"
    assert early.ask("EXEC").prefix in ("TRYAGAIN", "LOADING", "CLUSTERDOWN")
    wait_until(lambda: newcomer.client(strict=True)("DBSIZE") == 0, "a read to show that no part of it ran")


def test_a_node_that_does_not_know_the_clusters_limits_yet_rejects_no_command_for_them(make_cluster):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--memory", "512mb"])
    cluster.logs[0].kill()
    newcomer = cluster.add_node()
    newcomer.start()
    newcomer.wait_for("catching_up")
    large = ["MSET", "a", VALUE, "b", VALUE[: 3 * MIB]]
    client = newcomer.client()
    assert client.ask(*large).prefix == "LOADING"
    assert client.ask("GET", "a").prefix == "LOADING"
    *replies, refusal = newcomer.client().pipeline([["MULTI"], large, ["EXEC"]])
    assert replies == ["OK", "QUEUED"] and refusal.prefix == "LOADING"

    cluster.logs[0].start()
    cluster.wait_until_serving()
    wait_until(lambda: newcomer.client().ask(*large) == "OK", "the command to run")
    assert newcomer.client().ask("MSET", "a", VALUE, "b", VALUE).prefix == "ERR"


def test_many_clients_move_the_largest_values_at_once(node):
    def work(_):
        with ExitStack() as clients:
            client = clients.enter_context(node.client())
            steps = (("SET", "big", VALUE), "OK", "TRYAGAIN"), (("GET", "big"), VALUE, "NOTRUN")
            for command, expected, refusal in steps:
                while isinstance(reply := client.ask(*command), Error):
                    assert reply.prefix == refusal and client("ECHO", "in step") == b"in step"
                    if command[0] == "SET":  # that connection takes no more writes
                        client = clients.enter_context(node.client())
                if reply != expected:
                    return False
        return True

    with ThreadPoolExecutor(20) as pool:
        assert all(pool.map(work, range(40)))


def test_many_large_elements_are_popped_at_once(node):
    client = node.client()
    jobs = [b"%02d" % number + VALUE[: 8 * MIB] for number in range(16)]
    for job in jobs:
        client("RPUSH", "jobs", job)
    assert client.pipeline([["LINDEX", "jobs", index] for index in range(len(jobs))]) == jobs
    with ExitStack() as stack:
        workers = [stack.enter_context(node.client()) for _ in range(8)]
        for half in jobs[:8], jobs[8:]:
            for worker in workers:
                worker.send("LPOP", "jobs")
            assert sorted(worker.read() for worker in workers) == half


def test_a_pipeline_far_larger_than_the_buffers_is_sent_whole_before_any_reply_is_read(node):
    values = [b"%06d" % number + b"v" * 1018 for number in range(100_000)]
    replies = node.client().pipeline(command for value in values for command in (["SET", "k", value], ["GET", "k"]))
    assert replies[1::2] == values and set(replies[::2]) == {"OK"}


def test_ten_thousand_connections(node):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    request = encode("SET", "k", b"v" * 20_000)
    with ExitStack() as stack:
        crowd = [stack.enter_context(node.client()) for _ in range(10_000)]
        for client in crowd:
            client.send("INCR", "n")
        assert sorted(client.read() for client in crowd) == list(range(1, 10_001))
        for client in crowd:  # 190 MB of requests that never end
            client.socket.sendall(request[:-1000])
        with node.client() as other:
            assert other.pipeline([["SET", "a", "1"], ["GET", "a"]]) == ["OK", b"1"]
            assert int(other.info()["connected_clients"]) == 10_001


def test_clients_that_never_read_harm_nobody(node):
    client = node.client()
    client("MSET", "big", VALUE, "small", "v" * 1000)
    with ExitStack() as stack:
        for requests in [encode("GET", "big") * 100] * 20 + [encode("GET", "small") * 100_000] * 50:
            hog = stack.enter_context(socket.create_connection(("127.0.0.1", node.port)))
            hog.setblocking(False)
            hog.send(requests)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            assert client.pipeline([["SET", "a", "1"], ["GET", "a"]]) == ["OK", b"1"]
        assert wait_until(lambda: client("GET", "big")) == VALUE


def test_a_node_that_is_stopped_answers_every_write_that_it_took(cluster):
    def count_until_closed(_):
        acknowledged = 0
        with cluster.client(0) as client:
            try:
                while True:
                    acknowledged += not isinstance(client.ask("INCR", "n"), Error)
            except ConnectionError:
                return acknowledged

    with ThreadPoolExecutor(8) as pool:
        counts = pool.map(count_until_closed, range(8))
        wait_until(lambda: int(cluster.client(1)("GET", "n") or 0) > 500)
        assert cluster.nodes[0].stop() == 0
        assert sum(counts) == int(cluster.client(1)("STRICT", "GET", "n"))
