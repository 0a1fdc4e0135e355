"""Faults, for tests of what applications make of them."""

import time
from typing import Any

from .cluster import Cluster, Node
from .resp import Client


def kill_leader_and_each_node(cluster: Cluster, seconds_between: float = 0.5) -> None:
    """One at a time: each is back before the next one dies."""
    for member in [cluster.leader(), *cluster.nodes]:
        time.sleep(seconds_between)
        member.kill()
        time.sleep(2 * seconds_between)
        member.start()
        cluster.wait_until_serving()


def read_beside_a_write(writer: Client, reader: Client, readers_node: Node, key: str) -> Any:
    """Reads a key just after another node has acknowledged a write to it, which the reader's node has yet to apply."""
    readers_node.pause()
    writer("SET", key, "written")
    reader.send("GET", key)
    readers_node.resume()
    return reader.read()
