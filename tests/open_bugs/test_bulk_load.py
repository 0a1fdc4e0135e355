"""A bulk load through every node of an overloaded cluster slows down, and puts no node out of service."""

import pytest

from harness import lockstep

from . import expect, open_bug
from .clients import figure

NODES = 40


@open_bug("Nodes that share a few busy cores can lose their leases in a bulk load through all of them", rare=True)
@pytest.mark.parametrize(("connections", "depth"), [(NODES, 1000), (50 * NODES, 16)])
def test_no_node_loses_its_lease(make_cluster, connections, depth):
    cluster = make_cluster(logs=1, nodes=NODES, node_flags=["--memory", "64mb"])
    load = ["--only", "custom", "--write", "SET k{any:10000} {bytes:64}", "--seconds", 12, "--threads", 1]
    addresses = ",".join(node.address for node in cluster.nodes)
    print(lockstep("bench", "run", "--nodes", addresses, *load, "--connections", connections, "--pipeline", depth))
    lost = sum(figure(node.client(), "leases_lost") for node in cluster.nodes)
    expect(lost == 0, f"{lost} leases were lost")
