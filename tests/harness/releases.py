"""The programs of earlier releases, which `make releases` builds."""

from pathlib import Path

import pytest

from .cluster import Cluster, Member, Node
from .process import ROOT, wait_until

PREVIOUS = "0.6.0"  # the only one that runs beside this build
PREVIOUS_BEHAVIOUR = 5
PEERS = {"0.4.0": 3, "0.5.0": 4}  # those that may run beside this build, with their behaviour versions
OLDEST_PEER = "0.4.0"
OUTDATED = "0.3.0"


def release(version: str) -> Path:
    program = ROOT / "build/releases" / version
    if not program.exists():
        pytest.skip(f"needs {version}: run `make releases` in a clone with its history")
    return program


def set_program(program: Path, *members: Member) -> None:
    """For their next start."""
    for member in members:
        member.command[member.command.index("--dir") - 2] = program


def form_with_outdated_nodes(cluster: Cluster) -> None:
    """The replicas run the previous release, so they can stay up when all nodes are stopped and upgraded."""
    set_program(release(OLDEST_PEER), *cluster.logs)
    set_program(release(OUTDATED), *cluster.nodes)
    cluster.form()
    wait_until(lambda: cluster.client().info("lockstep")["behaviour_version"] == "2")


def form_with_old_node_first(cluster: Cluster, old: Node) -> None:
    """If newer nodes were the only members for a moment, they would switch to a behaviour that it does not know."""
    nodes, cluster.nodes = cluster.nodes, [old]
    cluster.form()
    cluster.nodes = nodes
    for node in nodes:
        if node is not old:
            node.start()
    cluster.wait_until_serving()
