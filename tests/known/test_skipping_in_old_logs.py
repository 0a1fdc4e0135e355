"""What is still wrong with a node's --skip."""

import pytest

from harness.releases import release
from test_skipping import Incident, count_and_earn


@pytest.mark.xfail(reason="a log from 0.3.0 does not show who skipped an operation", strict=False)
def test_skipping_what_old_nodes_had_got_past_keeps_later_writes(make_cluster, tmp_path):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    program = cluster.nodes[0].command[0]
    for node in cluster.nodes:
        node.command[0] = release("0.3.0")
    cluster.form()
    incident = Incident(cluster, tmp_path / "backup")
    cluster.client()("DEL", "board")
    gold = count_and_earn(cluster.client(), "board")
    for node in cluster.nodes:
        node.command[0] = program
    incident.skip(incident.find("del"), *cluster.nodes)
    incident.expect(5000, gold)
