"""The programs of earlier releases, which `make releases` builds."""

from pathlib import Path

import pytest

from .cluster import Cluster, Member, Node
from .process import PROGRAM, ROOT, wait_until

PREVIOUS = "0.6.0"  # the only one that runs beside this build
PREVIOUS_BEHAVIOUR = 5
OUTDATED = "0.3.0"  # the oldest that is built


def release(version: str) -> Path:
    program = ROOT / "build/releases" / version
    if not program.exists():
        pytest.skip(f"needs {version}: run `make releases` in a clone with its history")
    return program


def set_program(program: Path, *members: Member) -> None:
    """For their next start."""
    for member in members:
        member.command[member.command.index("--dir") - 2] = program


def form_with_outdated_nodes(cluster: Cluster, version: str = OUTDATED) -> None:
    """The replicas and admin commands are of the newest releases that work with those nodes."""
    set_program(release("0.4.0" if version == OUTDATED else PREVIOUS), *cluster.logs)
    set_program(release(version), *cluster.nodes)
    cluster.admin_program = release(PREVIOUS)
    cluster.form()
    wait_until(lambda: cluster.client().info("lockstep")["behaviour_version"] != "1")


def upgrade_replicas(cluster: Cluster) -> None:
    """Outdated nodes cannot go on after this."""
    for log in cluster.logs:
        assert log.stop() == 0
    set_program(PROGRAM, *cluster.logs)
    cluster.admin_program = PROGRAM
    for log in cluster.logs:
        log.start()


def form_with_old_node_first(cluster: Cluster, old: Node) -> None:
    """If newer nodes were the only members for a moment, they would switch to a behaviour that it does not know."""
    nodes, cluster.nodes = cluster.nodes, [old]
    cluster.form()
    cluster.nodes = nodes
    for node in nodes:
        if node is not old:
            node.start()
    cluster.wait_until_serving()
