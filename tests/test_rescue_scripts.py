"""A node that 0.3.0 left crashing on a function or a payload starts again, with all its data."""

import struct
from contextlib import suppress

import pytest

from harness import PROGRAM, wait_until
from harness.releases import form_with_outdated_nodes, set_program, upgrade_replicas

PAIRS = [word for number in range(1000) for word in (b"k%d" % number, b"%d" % number)]


@pytest.fixture
def cluster(make_cluster):
    made = make_cluster(form=False, logs=1, nodes=1)
    form_with_outdated_nodes(made)
    made.client()("MSET", *PAIRS)
    return made


def rescue(cluster):
    (node,) = cluster.nodes
    upgrade_replicas(cluster)
    set_program(PROGRAM, node)
    node.start()
    cluster.wait_until_serving()
    client = cluster.client(strict=True)
    assert client("MGET", *PAIRS[::2]) == PAIRS[1::2]
    return client


def library(name, function, comment_bytes=0):
    return f"#!lua name={name}\n--{'x' * comment_bytes}\nredis.register_function('{function}', function() return 1 end)"


def test_a_cold_library_that_was_replaced_and_called(cluster):
    (node,) = cluster.nodes
    cluster.client()("FUNCTION", "LOAD", library("app", "old", 5000))
    cluster.client()("LOCKSTEP", "DIGEST")  # makes a checkpoint
    node.restart()
    cluster.wait_until_serving()
    client = cluster.client()
    client.ask("FUNCTION", "LOAD", library("other", "old"))  # is refused, and brings only the name into memory
    replace = ("FUNCTION", "LOAD", "REPLACE", library("app", "new"))
    with suppress(OSError):
        client.pipeline([("MULTI",), ("INCR", "runs"), replace, ("FCALL", "old", 0), ("EXEC",)])
    assert node.wait() != 0
    client = rescue(cluster)
    assert (client("GET", "runs"), client("FCALL", "new", 0)) == (b"1", 1)


def crc64(data):
    crc = 0
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x95AC9329AC4BC9B5 if crc & 1 else 0)
    return crc


def damaged_stream():
    """273 KB, whose compressed listpack names 12 million fields and then ends."""
    runs = 90_909
    fields = 132 * runs + 1
    counts = b"".join(b"\xf4" + struct.pack("<q", count) + b"\x09" for count in (1, 0, fields))
    size = 6 + len(counts) + 2 * fields + 1
    head = struct.pack("<IH", size, 65535) + counts + b"\x01\x01"
    compressed = b"".join(bytes([0, byte]) for byte in head) + b"\xe0\xff\x01" * runs + b"\x00\xff"
    body = b"\x15\x01\x10" + struct.pack(">QQ", 1, 0)
    body += b"\xc3" + struct.pack(">BIBI", 0x80, len(compressed), 0x80, size) + compressed + struct.pack("<H", 11)
    return body + struct.pack("<Q", crc64(body))


def test_a_payload_that_took_all_memory(cluster):
    (node,) = cluster.nodes
    cluster.client().send("RESTORE", "events", 0, damaged_stream())
    wait_until(lambda: node.peak_mb() > 256)  # where its cgroup would kill it
    node.kill()
    assert rescue(cluster)("EXISTS", "events") == 0
    assert node.peak_mb() < 256
