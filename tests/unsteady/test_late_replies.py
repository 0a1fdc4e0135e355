"""A write gets its reply or an error within 2 s, and any other command within 5."""

import os
import random
import selectors
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

import pytest

from harness import encode
from harness.faulty_machine import give_faults
from open_bugs import expect
from open_bugs.clients import allow_many_connections, insist, repeating, within

pytestmark = pytest.mark.unsteady


def test_a_crowd_that_asks_for_info_is_answered_in_time(make_cluster):
    allow_many_connections()
    (node,) = make_cluster(nodes=1).nodes
    insist(node, "RPUSH", "queue", *range(1000))
    waits = []

    def read(client):
        client.socket.sendall(encode("LPOS", "queue", "none") * 500)
        replies = 0
        while replies < 500:
            data = client.socket.recv(1 << 16)
            assert data
            replies += data.count(b"\n")

    def collect(timeout):
        for key, _ in selector.select(timeout):
            waits.append(time.monotonic() - selector.unregister(key.fileobj).data)

    with ExitStack() as connections, selectors.DefaultSelector() as selector:
        crowd = [connections.enter_context(node.client()) for _ in range(8000)]
        with repeating(*(partial(read, node.client(timeout=120)) for _ in range(24))):
            time.sleep(1)
            for client in crowd:
                client.send("INFO")
                selector.register(client.socket, selectors.EVENT_READ, time.monotonic())
                collect(0)
            while len(waits) < len(crowd) and max(waits, default=0) < 10:
                collect(1)
    expect(max(waits) < 5, f"a reply took {max(waits):.1f} s")


def test_a_node_that_stops_gives_a_slow_reader_the_replies_to_its_writes(make_cluster):
    stopping, other = make_cluster(logs=1, nodes=2).nodes
    value, client = bytes(1_000_000), stopping.client()
    insist(other, "SET", "value", value)
    client.socket.sendall(encode("EVAL", "redis.call('INCR', 'runs') return redis.call('GET', 'value')", 0) * 60)
    assert within(30, lambda: insist(other, "GET", "runs") == b"60")
    stopping.signal(signal.SIGTERM)
    replies = 0
    with suppress(ConnectionError):
        while replies < 60:
            assert client.read() == value
            replies += 1
            time.sleep(0.3)
    stopping.wait()
    expect(replies == 60, f"{replies} replies to 60 writes")


def test_a_crowd_of_large_reads_is_answered_in_time(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, log_flags=["--retain", "512mb"])
    (node,), keys, value, waits = cluster.nodes, range(10_000), random.randbytes(60_000), [0]
    give_faults(node, access_us=200)
    node.command[:0] = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))]
    cluster.form()
    for first in keys[::10]:
        insist(node, "MSET", *(word for key in keys[first : first + 10] for word in (key, value)))

    def fetch(client):
        sent = time.monotonic()
        client.ask("MGET", *random.sample(keys, 20))
        waits.append(time.monotonic() - sent)

    limit = 5 + 2  # for this test's own threads
    with repeating(*(partial(fetch, node.client(timeout=120)) for _ in range(200))):
        within(90, lambda: max(waits) > limit)
    expect(max(waits) <= limit, f"the longest wait was {max(waits):.1f} s")
