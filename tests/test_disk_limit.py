"""A node stays inside --disk, also the least that it accepts, and deleting makes room again."""

import os
import random
import threading
from contextlib import contextmanager, suppress

import pytest

from harness import Error

MB = 1 << 20


def used_bytes(directory):
    total = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


@contextmanager
def peaks_of(directory):
    """Yields a list that gets the directory's size every few milliseconds."""
    sizes, done = [], threading.Event()

    def sample():
        while not done.wait(0.005):
            sizes.append(used_bytes(directory))

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield sizes
    finally:
        done.set()
        sampler.join()


@pytest.mark.parametrize("disk_mb, value_bytes", [(16, 2000), (16, MB), (64, 4 * MB)])
def test_filling_and_rewriting_everything(make_cluster, disk_mb, value_bytes):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", f"{disk_mb}mb"])
    client = cluster.client()
    client("SET", "template", random.Random(1).randbytes(value_bytes))
    names = range(disk_mb * MB // value_bytes)
    with peaks_of(cluster.nodes[0].directory) as sizes:
        replies = client.pipeline([("COPY", "template", name) for name in names])
        stored = [name for name, reply in zip(names, replies) if reply == 1]
        assert all(str(reply).startswith("OOM") for reply in replies[len(stored) :])
        assert 0.4 < (1 + len(stored)) / len(names) < 0.54
        client("DEL", *stored[: len(stored) // 8 + 1])
        for _ in range(6):
            for reply in client.pipeline(
                [("SETRANGE", name, 0, os.urandom(8)) for name in stored[len(stored) // 8 + 1 :]]
            ):
                assert not isinstance(reply, Error)
        client("FLUSHALL")
        client("SET", "template", os.urandom(value_bytes))
        cluster.agreed_digest()
    assert max(sizes) <= disk_mb * MB


def test_one_entry_that_rewrites_everything(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "32mb"])
    client = cluster.client()
    value = random.Random(1).randbytes(30_000)  # short enough to be one record
    names = range(15 * MB // len(value))
    for name in names:
        client("SET", name, value)
    with peaks_of(cluster.nodes[0].directory) as sizes:
        for turn in range(3):
            rest = list(names)
            while rest:  # what has waited until its deadline is refused, and sent again
                replies = client.pipeline([("SETRANGE", name, 0, turn) for name in rest])
                rest = [name for name, reply in zip(rest, replies) if isinstance(reply, Error)]
                client = cluster.client()
        cluster.agreed_digest()
    assert {client("GETRANGE", name, 0, 0) for name in names} == {b"2"}
    assert max(sizes) <= 32 * MB
