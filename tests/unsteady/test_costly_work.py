"""The tests of costly work, without the allowance that they make for a starved machine in `make test`."""

import pytest

from test_heavy_work import LOADS, REFUSALS, errors_of_a_crowds_writes_that_never_ran, run_pipelines

pytestmark = pytest.mark.unsteady


@pytest.mark.parametrize("clients, depth, steps", LOADS)
def test_no_write_of_costly_pipelines_is_in_doubt(cluster, clients, depth, steps):
    acknowledged, errors, _ = run_pipelines(cluster, clients, depth, steps, may_starve=False)
    assert acknowledged and errors <= REFUSALS


def test_no_write_of_a_costly_crowd_that_never_ran_is_in_doubt(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    for attempt in range(4):
        errors, _ = errors_of_a_crowds_writes_that_never_ran(cluster, attempt)
        assert errors <= REFUSALS
