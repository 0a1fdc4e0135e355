"""Promises to a connection that are still broken."""

import threading
import time

import pytest

from harness import Error, encode
from harness.releases import release


@pytest.mark.xfail(reason="a bulk load is slowed, not refused, and its client's kernel holds 4 MB of it", strict=False)
def test_each_write_of_a_bulk_load_is_answered_within_two_seconds(make_cluster):
    client = make_cluster(nodes=1, logs=1).client()
    work = "local x = 0 for i = 1, 20000 do x = x + i % 7 end"
    script = client("SCRIPT", "LOAD", f"{work} return redis.call('SET', KEYS[1], ARGV[1])")
    piece, sent_at = encode("EVALSHA", script, 1, "w", b"v" * 100) * 250, []

    def send():
        for _ in range(200):
            client.socket.sendall(piece)
            sent_at.append(time.monotonic())

    sender = threading.Thread(target=send)
    sender.start()
    answered_at = [[client.read() for _ in range(250)] and time.monotonic() for _ in range(200)]
    sender.join()
    assert max(answered - sent for answered, sent in zip(answered_at, sent_at)) < 2


@pytest.mark.xfail(reason="behaviour 1 has no allowances, so nothing bounds a reply", strict=False)
def test_no_write_runs_whose_reply_has_no_room_while_a_node_of_0_2_0_is_a_member(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, node_flags=["--disk", "64mb"])
    cluster.nodes[0].command[0] = release("0.2.0")
    cluster.form()
    cluster.add_node().start()
    cluster.wait_until_serving()
    client = cluster.client(1)
    client("SET", "value", b"v" * 1_000_000)
    client.socket.sendall(encode("GETEX", "value", "PERSIST") * 100)
    time.sleep(3)
    assert any(isinstance(client.read(), Error) for _ in range(100))


@pytest.mark.xfail(reason="commands for the node itself are never refused for being late", strict=False)
def test_a_crowd_that_lists_the_clients_is_answered_in_time(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    clients = [cluster.client(timeout=5) for _ in range(900)]
    for client in clients:
        client.socket.sendall(encode("CLIENT", "LIST") * 3)
    start = time.monotonic()
    for client in clients:
        for _ in range(3):
            client.read()
        assert time.monotonic() - start < 5
