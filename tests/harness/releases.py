"""The programs of earlier releases, which `make releases` builds."""

from pathlib import Path

import pytest

from .cluster import Cluster, Node
from .process import ROOT

VERSIONS = ["0.2.0", "0.3.0"]


def release(version: str) -> Path:
    program = ROOT / "build/releases" / version
    if not program.exists():
        pytest.skip(f"needs {version}: run `make releases` in a clone with its history")
    return program


def form_with_old_node_first(cluster: Cluster, old: Node) -> None:
    """If newer nodes were the only members for a moment, they would switch to a behaviour that it does not know."""
    nodes, cluster.nodes = cluster.nodes, [old]
    cluster.form()
    cluster.nodes = nodes
    for node in nodes:
        if node is not old:
            node.start()
    cluster.wait_until_serving()
