"""What the guards of cold data cost."""

import pytest

from harness import Error


@pytest.mark.xfail(reason="large pops are paced as if each member's page were cold", strict=False)
def test_a_long_pipeline_of_large_pops_runs_whole_on_hot_data(make_cluster):
    client = make_cluster(nodes=1).client()
    for first in range(0, 600_000, 2000):
        client("ZADD", "jobs", *(word for job in range(first, first + 2000) for word in (job, job)))
    replies = client.pipeline([("ZPOPMIN", "jobs", 100)] * 6000)
    assert sum(isinstance(reply, Error) for reply in replies) == 0
