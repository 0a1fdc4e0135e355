"""Known faults with data that is not in memory."""

import pytest

from harness import Error


@pytest.mark.xfail(reason="each batch waits for its own pages of the index by member", strict=False)
def test_batches_popped_off_a_cold_sorted_set_are_not_left_in_doubt(make_cluster):
    cluster = make_cluster(nodes=2, node_flags=["--read-delay-ms", "10"])
    client = cluster.client()
    for first in range(0, 120_000, 2000):
        client("ZADD", "jobs", *(word for job in range(first, first + 2000) for word in (job, f"{job:08}" + "j" * 97)))
    for node in cluster.nodes:
        node.stop()
        node.start()
        cluster.wait_until_serving()
    replies = cluster.client().pipeline([("ZPOPMIN", "jobs", 40)] * 1200)
    assert sum(isinstance(reply, Error) and reply.prefix == "INDOUBT" for reply in replies) == 0
