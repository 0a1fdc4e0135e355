"""Watches that are left behind, while nodes of the previous release and of this one run side by side."""

from typing import Callable

import pytest

from harness import PROGRAM, Client, Cluster, wait_until
from harness.cluster import Node
from harness.releases import PREVIOUS, PREVIOUS_BEHAVIOUR, release, set_program
from harness.resp import Error
from samples.make import await_newest_behaviour


@pytest.fixture
def old_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(form=False, logs=1)
    set_program(release(PREVIOUS), *cluster.nodes)
    cluster.form()
    assert cluster.client().info("lockstep")["behaviour_version"] == str(PREVIOUS_BEHAVIOUR)
    return cluster


def connect(node: Node) -> Client:
    return node.client(strict=True)


def upgrade(node: Node) -> None:
    assert node.stop() == 0
    set_program(PROGRAM, node)
    node.start()
    node.wait_for("serving")


def spoiled_watch(node: Node, key: str) -> Client:
    watcher = connect(node)
    watcher("WATCH", key)
    node.client()("SET", key, 0)
    return watcher


def buy(client: Client, key: str, *watched: str) -> str:
    reply = client.pipeline([*(("WATCH", other) for other in watched), ("MULTI",), ("INCR", key), ("EXEC",)])[-1]
    return reply.prefix if isinstance(reply, Error) else "nil" if reply is None else "ran"


@pytest.mark.parametrize("holder, taker", [(1, 0), (0, 1)], ids=["old to new", "new to old"])
def test_a_watch_guards_on_a_node_of_either_release(old_cluster: Cluster, holder: int, taker: int) -> None:
    nodes = old_cluster.nodes
    upgrade(nodes[0])
    spoiled_watch(nodes[holder], "gold").close()
    assert buy(connect(nodes[taker]), "gold") == "EXECABORT"
    client = connect(nodes[taker])
    assert buy(client, "hat") == buy(client, "gold", "gold") == "ran"
    assert [buy(client, "gold", "hat") for _ in range(2)] == ["EXECABORT", "ran"]


def test_a_watch_outlasts_the_upgrade_of_its_own_node_and_of_the_last(old_cluster: Cluster) -> None:
    first, _, last = old_cluster.nodes
    for node in old_cluster.nodes:
        if node is last:
            spoiled_watch(first, "hat").close()
        with spoiled_watch(node, node.name):
            upgrade(node)
        assert buy(connect(node), node.name) == buy(connect(first), node.name) == "EXECABORT"
    await_newest_behaviour(old_cluster.client())
    assert buy(connect(last), "hat") == buy(connect(first), "hat") == "EXECABORT"
    assert buy(connect(last), "hat", "hat") == "ran"


def test_the_strict_port_guards_what_is_left_behind_and_nothing_else(old_cluster: Cluster) -> None:
    holder, taker, last = old_cluster.nodes
    upgrade(holder)
    watchers = {key: holder.client(strict=True) for key in ("closed", "unread", "kept")}
    for key, watcher in watchers.items():
        watcher("WATCH", key)
    assert buy(taker.client(strict=True), "closed") == buy(holder.client(strict=True), "kept") == "ran"
    watchers["closed"].close()
    holder.client()("MSET", "closed", 0, "kept", 0)
    assert buy(taker.client(strict=True), "closed") == buy(holder.client(strict=True), "closed") == "EXECABORT"
    assert buy(Client(taker.strict_port, source="127.0.1.1"), "closed") == "ran"
    for command in ("MULTI",), ("INCR", "unread"), ("EXEC",):
        watchers["unread"].send(*command)
    wait_until(lambda: holder.client()("GET", "unread") == b"1")
    watchers["unread"].close()
    assert buy(taker.client(strict=True), "unread") == "INDOUBT"
    upgrade(taker)
    upgrade(last)
    await_newest_behaviour(holder.client())
    watchers["kept"].close()
    assert buy(last.client(strict=True), "kept") == "EXECABORT"
