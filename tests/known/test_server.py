"""Promises to a connection that are still broken."""

import threading
import time

import pytest

from harness import encode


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


@pytest.mark.xfail(reason="headway does not renew the time of writes that wait in admission's queue", strict=False)
def test_a_bulk_load_of_costly_writes_runs_whole(make_cluster):
    client = make_cluster(nodes=1, logs=1).client()
    write = encode("EVAL", "for i = 1, 2e6 do end return redis.call('INCR', 'n')", 0, b"x" * 8000)
    sender = threading.Thread(target=client.socket.sendall, args=(write * 1500,))
    sender.start()
    replies = [client.read() for _ in range(1500)]
    sender.join()
    assert replies == list(range(1, 1501))
