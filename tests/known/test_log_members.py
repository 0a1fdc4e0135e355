"""Known faults in how a cluster is found."""

import json

import pytest

from harness import lockstep


@pytest.mark.xfail(
    reason="a list whose own replicas are all down looks like an outdated list of the stranger's cluster"
)
def test_a_command_does_not_believe_a_stranger_when_its_own_replicas_are_down(make_cluster):
    down, stranger = make_cluster(form=False, nodes=0), make_cluster(logs=1, nodes=0)
    status = lockstep("status", "--json", "--log", f"{down.log_list},{stranger.log_list}")
    assert json.loads(status.stdout)["leader"] is None
