"""An error must have a cause, and name it."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from open_bugs import expect
from open_bugs.clients import errors_in, insist, prefix, repeating

pytestmark = pytest.mark.unsteady


def test_a_hot_read_is_answered_ahead_of_large_deletions(make_cluster):
    (node,) = make_cluster(nodes=1, log_flags=["--retain", "512mb"]).nodes
    client, images, value = node.client(), range(8), random.randbytes(9_000_000)
    for _ in range(80):
        for image in images:
            insist(node, "SET", image, value)
        time.sleep(0.3)
        reply = client.pipeline([("INCR", "counter"), ("GET", "counter"), *(("DEL", image) for image in images)])[1]
        expect(prefix(reply) != "INDOUBT", reply)
        assert not prefix(reply)


def test_dbsize_is_answered_while_keys_expire(make_cluster):
    (node,) = make_cluster(nodes=1).nodes
    client, seller = node.client(), node.client()

    def make_offers():
        deadline = int(time.time() * 1000) + 700
        seller.pipeline(("SET", f"offer:{offer}", 1, "PXAT", deadline) for offer in range(5000))
        time.sleep(1)

    batch, end = [("INCR", "counter"), ("DBSIZE",)] * 10, time.monotonic() + 40
    with repeating(make_offers):
        for command in batch * 4:  # so that the pipeline never runs dry
            client.send(*command)
        errors = {}
        while "INDOUBT" not in errors and time.monotonic() < end:
            errors = errors_in(client.pipeline(batch)[1::2])
    expect("INDOUBT" not in errors, errors)


def test_deleting_other_keys_does_not_touch_a_watched_one(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1).nodes
    watcher = node.client()
    watcher("WATCH", "absent")
    for first in range(0, 200_000, 5000):
        keys = range(first, first + 5000)
        insist(node, "MSET", *(word for key in keys for word in (key, 1)))
        insist(node, "DEL", *keys)
    reply = watcher.pipeline([("MULTI",), ("SET", "absent", 1), ("EXEC",)])[-1]
    expect(reply is not None, "it was discarded")
    assert reply == ["OK"]


def test_dbsize_is_answered_beside_scripts_that_count(make_cluster):
    (node,) = make_cluster(nodes=1, node_flags=["--memory", "64mb"]).nodes
    deadline = time.time() + 5
    offers = "for i = ARGV[1], ARGV[1] + 4999 do redis.call('SET', i, 1, 'PXAT', ARGV[2]) end"
    for first in range(0, 100_000, 5000):
        insist(node, "EVAL", offers, 0, first, int(deadline * 1000))

    def read(command):
        batch, replies = [("INCR", "counter"), command] * 10, []
        with suppress(ConnectionError), node.client() as client:
            for ahead in batch * 4:  # so that the pipeline never runs dry
                client.send(*ahead)
            while time.time() < deadline + 2:
                replies += client.pipeline(batch)[1::2]
        return errors_in(replies)

    reads = [("DBSIZE",), ("RANDOMKEY",), ("EVAL_RO", "return redis.call('DBSIZE')", 0)] * 2
    with ThreadPoolExecutor(len(reads)) as pool:
        errors = list(pool.map(read, reads))
    expect(not any("INDOUBT" in each for each in errors), errors)
