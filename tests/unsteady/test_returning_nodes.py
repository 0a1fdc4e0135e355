"""A node that comes back fetches only what it missed, and is soon as warm as it was."""

import time

import pytest

from open_bugs import expect
from open_bugs.clients import figure, fill, insist

pytestmark = pytest.mark.unsteady


def test_a_crashed_node_comes_back_warm(make_cluster):
    cluster = make_cluster(logs=1)
    node = cluster.nodes[2]

    def disk_reads_for_hot_keys():
        with node.client() as client:
            before = figure(client, "disk_reads")
            for first in range(0, 20_000, 100):
                client("MGET", *(f"fill:{key}" for key in range(first, first + 100)))
            return figure(client, "disk_reads") - before

    fill(cluster.nodes[0], 60)
    insist(node, "STRICT", "DBSIZE")
    for _ in range(70):
        disk_reads_for_hot_keys()
        time.sleep(1)
    node.restart()
    node.wait_for()
    time.sleep(5)
    reads = disk_reads_for_hot_keys()
    expect(reads < 2000, f"{reads} disk reads")
