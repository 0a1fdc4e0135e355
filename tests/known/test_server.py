"""Promises to a connection that are still broken."""

import os
import socket
import threading
import time

import pytest

from harness import encode, wait_until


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


@pytest.mark.xfail(
    reason="a copy that is to be replaced waits only so long for the client of such a reply", strict=False
)
def test_a_reply_larger_than_the_spool_outlasts_its_nodes_copy(make_cluster):
    cluster = make_cluster(nodes=3, logs=1, node_flags=["--disk", "256mb"], log_flags=["--retain", "4mb"])
    writer, reader = cluster.client(1), cluster.client(0)
    keys, value = [f"save:{number}" for number in range(40)], b"a" * 1_000_000
    for key in keys:
        writer("SET", key, value)
    reader.send("STRICT", "MGET", *keys)
    reader.socket.recv(1, socket.MSG_PEEK)
    cluster.nodes[0].pause()
    paused_at = writer("LOCKSTEP", "POSITION")
    wait_until(lambda: writer("SET", "filler", os.urandom(1_000_000)) and cluster.status()["first"] > paused_at + 200)
    cluster.nodes[0].resume()
    wait_until(lambda: "installed the data" in cluster.nodes[0].output())
    assert reader.read() == [value] * len(keys)
