"""A node that 0.3.0 left `diverged`, or killed for memory at every start, runs with this program and has its data."""

import os
from contextlib import suppress

from harness import PROGRAM, wait_until
from harness.releases import form_with_outdated_nodes, set_program, upgrade_replicas

SMALL = {"node_flags": ["--memory", "64mb"], "cgroup_bytes": 64 << 20}


def old_cluster(make_cluster, **options):
    cluster = make_cluster(form=False, logs=1, nodes=1, **options)
    form_with_outdated_nodes(cluster)
    return cluster


def upgrade(cluster):
    node = cluster.nodes[0]
    node.kill()
    upgrade_replicas(cluster)
    set_program(PROGRAM, node)
    node.start()
    cluster.wait_until_serving()
    return cluster.client()


def test_after_a_false_alarm_of_the_audit(make_cluster):
    cluster = old_cluster(make_cluster, log_flags=["--retain", "4mb"])
    client = cluster.client()
    wait_until(lambda: client("SET", "filler", os.urandom(500_000)) and cluster.status()["first"] > 1)
    names = [f"k{number}" for number in range(10, 20)]
    for database in (1, 0):
        client("SELECT", database)
        client("MSET", *(word for name in names for word in (name, database)))
    cluster.nodes[0].wait_for("diverged")
    client = upgrade(cluster)
    for database in (1, 0):
        client("SELECT", database)
        assert client("MGET", *names) == [b"%d" % database] * len(names)


def test_after_draws_from_cold_keys(make_cluster):
    cluster = old_cluster(make_cluster, **SMALL)
    client = cluster.client()
    for first in range(0, 400_000, 1000):
        pairs = [word for key in range(first, first + 1000) for word in (key, "v" * 60)]
        wait_until(lambda: cluster.client().ask("MSET", *pairs) == "OK")
    with suppress(ConnectionError, TimeoutError):
        client.pipeline([("MULTI",), ("SET", 0, "drawn"), *[("RANDOMKEY",)] * 200, ("EXEC",)])
    assert upgrade(cluster)("DBSIZE") == 400_000


def test_after_endless_flushes(make_cluster):
    cluster = old_cluster(make_cluster, **SMALL)
    listener, client = cluster.client(), cluster.client()
    client("SET", "kept", 1)
    listener("SUBSCRIBE", "unused")
    with suppress(ConnectionError, TimeoutError):
        client.ask("EVAL", "while true do redis.call('FLUSHALL') end", 0)
    assert upgrade(cluster)("GET", "kept") == b"1"
