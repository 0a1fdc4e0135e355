"""A node stays inside --disk, also the least that it accepts, and deleting makes room again."""

import os
import random
import select
import threading
import time
from contextlib import contextmanager, suppress

import pytest

from harness import Error, wait_until

MB = 1 << 20
LATE = {"TRYAGAIN", "LOADING", "NOTRUN", "INDOUBT"}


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
            for _ in range(30):  # a busy machine may miss a deadline, and the write can safely be sent again
                replies = cluster.client().pipeline([("SETRANGE", name, 0, turn) for name in rest])
                assert {reply.prefix for reply in replies if isinstance(reply, Error)} <= LATE
                rest = [name for name, reply in zip(rest, replies) if isinstance(reply, Error)]
                time.sleep(0.3 if rest else 0)
            assert not rest
        cluster.agreed_digest()
    client = cluster.client()
    assert {client("GETRANGE", name, 0, 0) for name in names} == {b"2"}
    assert max(sizes) <= 32 * MB


def load(cluster, megabytes):
    names = range(megabytes * MB // 8000)
    for first in names[::50]:
        pairs = [word for name in names[first : first + 50] for word in (name, os.urandom(8000))]
        wait_until(lambda: cluster.client().ask("MSET", *pairs) == "OK", "a write", 20)
    return names


@contextmanager
def rewriting(cluster, names):
    """At up to 40 MB a second. Yields a list that grows with each acknowledged write."""
    acknowledged, done = [], threading.Event()

    def write():
        while not done.wait(0.01):
            pairs = [word for name in random.sample(names, 50) for word in (name, os.urandom(8000))]
            with cluster.client() as client:
                if client.ask("MSET", *pairs) == "OK":
                    acknowledged.append(True)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield acknowledged
    finally:
        done.set()
        writer.join()


def test_a_node_catches_up_within_its_disk_while_a_nearly_full_cluster_is_rewritten(make_cluster):
    cluster = make_cluster(nodes=3, logs=1, log_flags=["--retain", "4mb"], node_flags=["--disk", "128mb"])
    names, late = load(cluster, 62), cluster.nodes[1]
    with peaks_of(late.directory) as sizes, rewriting(cluster, names) as acknowledged:
        late.pause()
        wait_until(lambda: len(acknowledged) > 200)
        late.resume()
        wait_until(lambda: late.client().info("lockstep")["snapshots_installed"] != "0", "a copy", 120)
    cluster.wait_until_serving()
    cluster.agreed_digest()
    assert max(sizes) <= 128 * MB


def test_a_digest_gives_way_to_writes_that_need_its_disk_space(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--disk", "64mb"])
    asker = cluster.client(timeout=120)
    for day in range(3000):  # each stands for 500 MB of zeros, and ends just inside a piece
        asker("SETBIT", f"seen:{day}", 8 * 16_000 * 32_640, 1)
    load(cluster, 22)
    asker.send("LOCKSTEP", "DIGEST")
    time.sleep(0.5)
    cluster.client()("FLUSHALL")
    names = load(cluster, 31)
    with rewriting(cluster, names) as acknowledged:
        wait_until(lambda: len(acknowledged) > 200 and select.select([asker.socket], [], [], 0)[0])
    assert asker.read().prefix == "NOTRUN"


def test_a_new_node_whose_disk_is_too_small_is_refused_and_stops_no_writes(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, log_flags=["--retain", "4mb"])
    load(cluster, 30)
    small = cluster.add_node(["--disk", "16mb"])
    with peaks_of(small.directory) as sizes:
        small.start()
        assert small.wait() > 0
    assert "--disk 16mb is too little" in small.output()
    assert max(sizes) <= 16 * MB
    assert cluster.client()("SET", "more", "data") == "OK"
    assert len(cluster.status()["nodes"]) == 1


def test_a_replacement_whose_disk_is_too_small_is_refused_and_stops_no_writes(make_cluster):
    cluster = make_cluster(nodes=2, logs=1)
    load(cluster, 20)
    small = cluster.nodes[1]
    small.kill()
    small.wipe()
    small.command += ["--disk", "16mb"]
    small.start()
    assert small.wait() > 0
    assert "--disk 16mb is too little" in small.output()
    assert cluster.client()("SET", "more", "data") == "OK"


def test_the_capacity_follows_a_member_that_returns_with_another_disk(make_cluster):
    cluster = make_cluster(nodes=2, logs=1)
    node, command = cluster.nodes[1], list(cluster.nodes[1].command)
    for disk_mb in (64, 256):
        node.stop()
        node.command = [*command, "--disk", f"{disk_mb}mb"]
        node.start()
        node.wait_for("serving")
        assert 0.4 < int(node.client().info("lockstep")["stored_limit_bytes"]) / (disk_mb * MB) < 0.54


def test_a_digest_does_not_wait_for_one_that_nobody_wants(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    with cluster.client() as leaver:
        for first in range(0, 10_000, 100):  # 5 TB of zeros to digest
            leaver.pipeline([("SETBIT", first + day, 4_000_000_000, 1) for day in range(100)])
        leaver.send("LOCKSTEP", "DIGEST")
        time.sleep(0.5)
    client = cluster.client(timeout=20)
    client("FLUSHALL")
    assert len(client("LOCKSTEP", "DIGEST")) == 2
