"""An operation at the work limit ends alike on nodes of different memory, hot or cold, and costs no lease."""

import re
from contextlib import closing

import pytest

from harness import Cluster
from harness.busy_machine import outcome, outcome_in_time

KEYS = 100_000
FILL = "for i = 1, ARGV[1] do redis.call('SADD', KEYS[1], i) end return redis.call('SCARD', KEYS[1])"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with closing(Cluster(tmp_path_factory.mktemp("cluster"), nodes=2, cgroup_bytes=256 << 20)) as made:
        made.add_node(["--memory", "96mb"])
        made.form()
        yield made


def figures(cluster, name):
    return [int(re.search(rf"{name}:(\d+)", node.client()("INFO", "lockstep").decode())[1]) for node in cluster.nodes]


def test_just_under_the_limit_all_of_it_happens_and_just_over_nothing(cluster):
    client = cluster.client()
    before = figures(cluster, "leases_lost")
    under, over = KEYS, 10 * KEYS
    while over - under > 1:
        middle = (under + over) // 2
        reply = outcome(client, "EVAL", FILL, 1, "s", middle)
        assert reply == middle or "too much work" in str(reply)
        under, over = (middle, over) if reply == middle else (under, middle)
        client("DEL", "s")

    for node in cluster.nodes:
        client = node.client(strict=True)
        assert "too much work" in str(outcome_in_time(cluster, client, "EVAL", FILL, 1, "s", over))
        assert client("EXISTS", "s") == 0
        assert outcome_in_time(cluster, client, "EVAL", FILL, 1, "s", under) == under
        cluster.agreed_digest()
        client("DEL", "s")
    assert figures(cluster, "leases_lost") == before


def test_a_script_adds_up_cold_keys_that_it_does_not_declare(cluster):
    client = cluster.client()
    for first in range(0, KEYS, 1000):
        client("MSET", *(word for key in range(first, first + 1000) for word in (f"k{key}", 1)))
    cluster.agreed_digest()
    for node in cluster.nodes:
        node.restart()
    cluster.wait_until_serving()

    add_up = "local n = 0 for i = 0, ARGV[1] - 1 do n = n + redis.call('GET', 'k' .. i) end redis.call('SET', 'sum', n)"
    before = figures(cluster, "leases_lost")
    assert outcome(cluster.client(), "EVAL", add_up, 0, KEYS) is None
    cluster.agreed_digest()
    assert cluster.client(strict=True)("GET", "sum") == b"%d" % KEYS
    assert figures(cluster, "apply_suspensions") == [0, 0, 0]  # each would be 100,000 disk reads in a row
    assert figures(cluster, "leases_lost") == before
