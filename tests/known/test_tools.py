"""What is still wrong with --skip."""

import itertools

import pytest

from harness import wait_until
from test_skipping import incident_on, upgrade
from test_skipping_and_room import SMALL_DISKS, play


def fill_with_small_requests_and_be_refused(client):
    wait_until(lambda: client("UNLINK", "board") >= 0)
    wait_until(lambda: client("SET", "seed", "x" * 200_000))
    keys = itertools.count()
    wait_until(lambda: "OOM" in str(client.ask("COPY", "seed", next(keys))))
    wait_until(lambda: "OOM" in str(client.ask("INCR", "gold")))
    wait_until(lambda: client("DEL", *range(50)) >= 0)
    return "unlink"


@pytest.mark.xfail(reason="a log of 0.3.0 does not say which writes were refused, nor that it was full", strict=False)
def test_nodes_apply_no_refused_write_when_they_skip_in_an_old_log(make_cluster, tmp_path):
    incident = incident_on("0.3.0", make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(fill_with_small_requests_and_be_refused, incident)
    nodes = incident.cluster.nodes
    upgrade(*nodes)
    incident.skip(spots, *nodes)
    wait_until(lambda: not nodes[0].running or nodes[0].state() == "serving")
    if nodes[0].running:
        incident.expect(5000, gold)
    else:
        assert [node.wait() for node in nodes] == [1, 1]
