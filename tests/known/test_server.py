"""Promises to a connection that are still broken."""

import contextlib
import socket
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


@pytest.mark.xfail(reason="before behaviour 3, a logged read that outgrows the work limit cannot bounce", strict=False)
def test_a_read_between_writes_has_no_work_limit_during_an_upgrade(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    cluster.nodes[1].command[0] = release("0.3.0")
    cluster.form()
    client = cluster.client()
    for _ in range(30):
        client("RPUSH", "big", *[b"v" * 10_000] * 100)
    client("SET", "w", 0)  # a read is logged only if the log has just been heard from
    replies = client.pipeline([("RENAME", "big", "list"), ("LRANGE", "list", 0, -1), *[("SET", "w", 1)] * 8])
    if isinstance(replies[1], Error):
        assert replies[1].prefix in ("TRYAGAIN", "NOTRUN"), str(replies[1])
    else:
        assert len(replies[1]) == 3000


def send_without_reading(client, request, patience):
    """Raises socket.timeout if the node takes nothing for `patience` seconds."""
    client.socket.settimeout(patience)
    rest = memoryview(request)
    while rest:
        rest = rest[client.socket.send(rest) :]


@pytest.mark.xfail(reason="a client that writes and never reads keeps its share of the spool and buffers", strict=False)
def test_a_client_that_never_reads_does_not_hang_one_that_reads_late(make_cluster):
    """The late reader's replies would fit the spool. Refusals would do too, if it came to read them."""
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "512mb", "--memory", "64mb"])
    deaf, late = cluster.client(), cluster.client()
    late("SET", "value", b"v" * 100_000)
    large = encode("EVAL", "redis.call('INCR', KEYS[1]) return redis.call('GET', KEYS[2])", 2, "runs", "value")
    small = encode("SET", "w", b"v" * 20)
    with contextlib.suppress(OSError):  # it may be held up or closed
        send_without_reading(deaf, large * 400 + small * 1_000_000, patience=2)
    send_without_reading(late, large * 80 + small * 300_000, patience=5)
    for _ in range(80 + 300_000):
        late.read()
