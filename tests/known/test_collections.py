"""Commands on collections that still fail when they should not."""

import time

import pytest

from harness import Error


@pytest.mark.xfail(reason="each read of a group learns its page only from the one before", strict=False)
def test_a_pipeline_of_group_reads_on_cold_entries_is_served(make_cluster):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--read-delay-ms", 5])
    cluster.client().pipeline([("XADD", "jobs", "*", "job", b"j" * 10_000)] * 1000)
    cluster.client()("XGROUP", "CREATE", "jobs", "workers", 0)
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    cluster.wait_until_serving()
    take = ("XREADGROUP", "GROUP", "workers", "one", "COUNT", 1, "STREAMS", "jobs", ">")
    assert {reply.prefix for reply in cluster.client().pipeline([take] * 1000) if isinstance(reply, Error)} == set()


@pytest.mark.xfail(reason="the sweep of a hash that has expired counts as a change", strict=False)
def test_watching_a_hash_that_has_lost_its_last_field_stops_no_transaction(make_cluster):
    client = make_cluster(logs=1, nodes=1).client()
    for _ in range(5):
        client("HSETEX", "lobby", "PX", 20, "FIELDS", 1, "ada", "ready")
        time.sleep(0.03)
        client("WATCH", "lobby")
        time.sleep(1)
        assert client.pipeline([("MULTI",), ("INCR", "games"), ("EXEC",)])[-1] is not None
