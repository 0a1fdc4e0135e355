"""Promises to a connection that are still broken."""

import os
import socket
import threading
import time

import pytest

from harness import Error, encode


@pytest.mark.xfail(reason="a reply that has no room in the spool leaves as it is made", strict=True)
def test_a_reply_larger_than_the_spool_is_not_cut_off(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "256mb"])
    writer, reader = cluster.client(), cluster.client()
    keys, value = [f"save:{number}" for number in range(60)], b"a" * 1_000_000
    for key in keys:
        writer("SET", key, value)
    reader.send("MGET", *keys)
    reader.socket.recv(1, socket.MSG_PEEK)
    writer("FLUSHALL")
    reply = reader.read()
    assert isinstance(reply, Error) or reply == [value] * len(keys)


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


@pytest.mark.xfail(reason="admission bounds a write's units, and not the bytes that it gives the disk", strict=False)
def test_many_small_copies_at_once_cost_no_lease(make_cluster):
    """It fails only where the disk writes less than these 330 MB in 2 s."""
    cluster = make_cluster(nodes=1, logs=1)
    cluster.client()("SET", "source", os.urandom(28_000))
    clients = [cluster.client() for _ in range(60)]
    for number, client in enumerate(clients):
        client.socket.sendall(b"".join(encode("COPY", "source", f"copy:{number}:{each}") for each in range(200)))
    for client in clients * 200:
        client.read()
    assert cluster.client().info("lockstep")["leases_lost"] == "0"
