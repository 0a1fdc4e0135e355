"""A stored value can be read, though the limits are now lower than those that it was stored under."""

import random

import pytest

ELEMENTS = 4


def store(client, size):
    """Each collection has several large elements, so that a read may meet its element's neighbours too."""
    values = sorted(random.Random(number).randbytes(size) for number in range(ELEMENTS))
    client("SET", "string", values[0])
    for number, value in enumerate(values):
        client("HSET", "hash", number, value)
        client("HSET", "names", value, number)
        client("RPUSH", "list", value)
        client("SADD", "set", value)
        client("ZADD", "zset", number, value)
        client("XADD", "stream", f"1-{number}", "field", value)
    return values


def check(client, values):
    reads = {
        ("GET", "string"): values[0],
        ("HKEYS", "names"): values,
        ("LRANGE", "list", 0, -1): values,
        ("SMEMBERS", "set"): values,
        ("ZRANGE", "zset", 0, -1): values,
    }
    for number, value in enumerate(values):
        reads["HGET", "hash", number] = value
        reads["LINDEX", "list", number] = value
        reads["ZRANGE", "zset", number, number] = [value]
        reads["XRANGE", "stream", f"1-{number}", "+", "COUNT", 1] = [[b"1-%d" % number, [b"field", value]]]
    for read, expected in reads.items():
        reply = client(*read)
        is_whole = (sorted(reply) if isinstance(reply, list) else reply) == expected  # too long for pytest to show
        assert is_whole, read
    # A read between writes may be sent through the log, where the limit is that of a write.
    is_whole = client.pipeline([("INCR", "count"), ("HGET", "hash", 0)] * 8)[1::2] == [values[0]] * 8
    assert is_whole


@pytest.mark.parametrize("setting", [("work-limit-bytes", "1mb"), ("work-limit-units", 1000)], ids=["bytes", "units"])
def test_after_the_work_limit_was_lowered(make_cluster, setting):
    client = make_cluster(logs=1, nodes=1).client()
    values = store(client, 3 << 20)
    client("CONFIG", "SET", *setting)
    check(client, values)


def test_after_a_node_has_joined_that_is_too_small_to_have_stored_it(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    values = store(cluster.client(), 5_300_000)
    cluster.add_node(["--memory", "64mb"]).start()
    cluster.wait_until_serving()
    for node in cluster.nodes:
        check(node.client(strict=True), values)
