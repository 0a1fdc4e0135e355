"""Sorted sets that 0.3.0 damaged are repaired, and a node that it left crashing or stuck on cold pages starts again."""

import random
from contextlib import suppress

import pytest

from harness import PROGRAM, Error, wait_until
from harness.releases import OUTDATED, form_with_outdated_nodes, release, set_program, upgrade_replicas

MEMBERS = 600_000  # enough to be buffered in 64 MB
SCATTER = 0x9E3779B97F4A7C15F39CC0605CEDC835


def old_cluster(make_cluster, nodes=1):
    cluster = make_cluster(form=False, logs=1, nodes=nodes, node_flags=["--memory", "64mb"])
    form_with_outdated_nodes(cluster)
    return cluster


def write(cluster, *command):
    """For those that may be sent twice."""

    def is_done():
        with cluster.client() as client:
            return not isinstance(client.ask(*command), Exception)

    wait_until(is_done)


def zadd(scores):
    return ("ZADD", "board", *(word for name, score in scores.items() for word in (score, name)))


def restart(cluster, program, *flags):
    for node in cluster.nodes:
        node.kill()
    if program == PROGRAM:
        upgrade_replicas(cluster)
    set_program(program, *cluster.nodes)
    for node in cluster.nodes:
        node.command += flags
        node.start()
    cluster.wait_until_serving(180)
    return cluster.client(strict=True)


def go_cold(cluster, *flags):
    cluster.client(timeout=300)("LOCKSTEP", "DIGEST")  # makes a checkpoint
    return restart(cluster, release(OUTDATED), *flags)


def test_a_damaged_set_is_repaired_on_all_nodes(make_cluster):
    cluster = old_cluster(make_cluster, nodes=2)
    client, draw = cluster.client(), random.Random(2)
    for _ in range(2):
        write(cluster, "DEL", "board")
        scores = {}
        for _ in range(120):
            numbers = draw.sample(range(2 * len(scores) + 400), 200)
            batch = {b"player:%032x" % (number * SCATTER % 2**128): draw.randrange(10**5) for number in numbers}
            scores.update(batch)
            write(cluster, *zadd(batch))
    hidden = [name for name, score in zip(scores, client("ZMSCORE", "board", *scores)) if score is None]
    scores[hidden[0]] = -1
    write(cluster, "ZADD", "board", -1, hidden[0])
    assert client("ZCARD", "board") > len(scores)
    client("LOCKSTEP", "DIGEST")  # makes a checkpoint

    cluster.nodes[1].kill()
    cluster.nodes[1].wipe()  # so it has to repeat the damage from the log
    restart(cluster, PROGRAM)
    for node in cluster.nodes:
        wait_until(lambda: "all sorted sets are checked" in node.output(), "the repair")
        assert "was listed twice" in node.output()
        with node.client() as client:
            assert sorted(client("ZRANGE", "board", 0, -1)) == sorted(scores)
            assert list(map(float, client("ZMSCORE", "board", *scores))) == list(scores.values())
            wait_until(lambda: client.info("lockstep")["audits_agreed"] != "0", "both programs to have done alike")
            assert client.info("lockstep")["repairs"] == "0"
    cluster.agreed_digest()


def test_after_using_a_cold_copy(make_cluster):
    cluster = old_cluster(make_cluster)
    write(cluster, *zadd({f"player:{number}": number for number in range(2000)}))
    with suppress(ConnectionError):
        go_cold(cluster).pipeline([("MULTI",), ("COPY", "board", "copy"), ("ZRANGE", "copy", 0, 2), ("EXEC",)])
    assert cluster.nodes[0].wait() != 0
    client = restart(cluster, PROGRAM)
    assert client("ZRANGE", "copy", 0, -1) == [b"player:%d" % number for number in range(2000)]


def long_members(draw):
    return [("ZINCRBY", "board", 1, f"{number}:{'u' * 1100}") for number in range(200)]


def batch(draw, count):
    return zadd({f"player:{draw.randrange(MEMBERS)}": draw.randrange(MEMBERS) for _ in range(count)})


def many_batches(draw):
    return [("MULTI",), *(batch(draw, 100) for _ in range(20)), ("EXEC",)]


def batch_and_cold_keys(draw):
    return [("MULTI",), batch(draw, 2500), ("EXISTS", *draw.sample(range(40_000), 3000)), ("EXEC",)]


@pytest.mark.parametrize("harm, cache", [(long_members, "2mb"), (many_batches, "2mb"), (batch_and_cold_keys, "4mb")])
def test_after_writes_on_a_huge_cold_board(make_cluster, harm, cache):
    """Whether 0.3.0 crashes or hangs on these depends on timing, as it nearly always does."""
    cluster, draw = old_cluster(make_cluster), random.Random(1)
    write(cluster, *zadd({command[3]: 2500 * number for number, command in enumerate(long_members(draw))}))
    for first in range(0, MEMBERS, 2000):
        write(cluster, *zadd({f"player:{number}": number for number in range(first, first + 2000)}))
    for first in range(0, 40_000, 500):
        write(cluster, "MSET", *(word for key in range(first, first + 500) for word in (key, draw.randbytes(1000))))
    for _ in range(10):
        write(cluster, *batch(draw, 500))
    client = go_cold(cluster, "--cache", cache)
    with suppress(OSError, Error):
        for _ in range(20):
            client.pipeline(harm(draw))
            client("STRICT", "DBSIZE")

    client = restart(cluster, PROGRAM)
    assert client("DBSIZE") == 40_001
    assert client("ZCARD", "board") == MEMBERS + 200
