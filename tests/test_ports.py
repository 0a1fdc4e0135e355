"""The four kinds of client port, and what their clients learn of the other nodes."""

import json
import time
from typing import Any, Optional

import pytest
import redis
from redis.sentinel import Sentinel

from harness import Client, Cluster, Node, lockstep, wait_until
from harness.faults import read_beside_a_write

ADDRESSES = [f"127.0.1.{number}" for number in range(1, 80)]


def named(sentinel: Node, source: str = "127.0.0.1", name: str = "lockstep") -> Optional[int]:
    with Client(sentinel.sentinel_port, source=source) as client:
        address = client("SENTINEL", "GET-MASTER-ADDR-BY-NAME", name)
    return int(address[1]) if address else None


def resident_of(node: Node) -> str:
    return next(source for source in ADDRESSES if named(node, source) == node.strict_port)


def ports_in_map(port: int) -> list[int]:
    with Client(port) as client:
        return [node[1] for entry in client("CLUSTER", "SLOTS") for node in entry[2:]]


def listener(sentinel: Node, source: str) -> Client:
    client = Client(sentinel.sentinel_port, source=source)
    client("SUBSCRIBE", "+switch-master")
    return client


def next_switch(client: Client) -> tuple[int, int]:
    _, _, old, _, new = client.read()[2].split()
    return int(old), int(new)


@pytest.mark.parametrize("fault", ["kill", "stop", "pause"])
def test_sentinels_name_another_node_after_a_fault_and_the_first_when_it_returns(cluster: Cluster, fault: str) -> None:
    home, *others = cluster.nodes
    source = resident_of(home)
    listeners = [listener(node, source) for node in others]
    getattr(home, fault)()
    (heir,) = {named(node, source) for node in others}
    assert heir in {node.strict_port for node in others}
    assert [next_switch(client) for client in listeners] == [(home.strict_port, heir)] * 2
    home.resume() if fault == "pause" else home.start()
    assert [next_switch(client) for client in listeners] == [(heir, home.strict_port)] * 2
    assert {named(node, source) for node in cluster.nodes} == {home.strict_port}


def test_a_node_that_starts_while_another_is_dead_agrees_with_the_rest(cluster: Cluster) -> None:
    dead, restarted, steady = cluster.nodes
    dead.kill()
    restarted.restart()
    restarted.wait_for("serving")
    homes = [named(restarted, source) for source in ADDRESSES]
    assert homes == [named(steady, source) for source in ADDRESSES]
    assert set(homes) == {restarted.strict_port, steady.strict_port}


def test_a_node_that_is_cut_off_closes_a_connection_that_it_has_refused(make_cluster: Any) -> None:
    """Only a lost connection makes some libraries ask for another node."""
    cluster = make_cluster(logs=1, nodes=1)
    (node,) = cluster.nodes
    plain, strict, mapped = (Client(port) for port in (node.port, node.strict_port, node.cluster_port))
    watcher = Client(node.strict_port)
    watcher("WATCH", "k")
    cluster.logs[0].kill()
    node.wait_for("cut_off")
    assert [watcher.ask(command, "k").prefix for command in ("GET", "WATCH", "GET")] == ["NOTRUN"] * 3
    with pytest.raises(ConnectionError):
        watcher("WATCH", "k")
    for client in plain, strict, mapped:
        assert client.ask("GET", "k").prefix == "CLUSTERDOWN"
    assert plain.ask("GET", "k").prefix == "CLUSTERDOWN"
    for client in strict, mapped:
        with pytest.raises(ConnectionError):
            client("GET", "k")


def test_a_connection_that_has_written_gets_only_notrun_and_outlasts_an_outage(make_cluster: Any) -> None:
    cluster = make_cluster(logs=1, nodes=1)
    (node,) = cluster.nodes
    writers = [Client(port) for port in (node.port, node.strict_port, node.cluster_port)]
    assert [writer("INCR", "n") for writer in writers] == [1, 2, 3]
    cluster.logs[0].kill()
    node.wait_for("cut_off")
    for writer in writers:
        assert [writer.ask(command, "n").prefix for command in ("GET", "INCR", "INCR")] == ["NOTRUN"] * 3
    cluster.logs[0].start()
    wait_until(lambda: cluster.client()("SET", "n", 0), "a write")
    assert [writer("INCR", "n") for writer in writers] == [1, 2, 3]


def test_a_client_sees_its_writes_at_whichever_node_a_map_has_named(cluster: Cluster) -> None:
    reader = Client(cluster.nodes[1].cluster_port)
    writer = Client(cluster.nodes[0].cluster_port, source=resident_of(cluster.nodes[0]))
    reader("READONLY")
    for number in range(20):
        assert read_beside_a_write(writer, reader, cluster.nodes[1], f"key:{number}") == b"written"


def test_reads_that_are_strict_by_default_stay_so_after_a_restart_of_all_nodes(cluster: Cluster) -> None:
    cluster.client()("CONFIG", "SET", "default-consistency", "strict")
    for node in cluster.nodes:
        assert node.stop() == 0
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_serving()
    writer, reader = cluster.client(0), cluster.client(1)
    for number in range(20):
        assert read_beside_a_write(writer, reader, cluster.nodes[1], f"key:{number}") == b"written"


def test_redis_py_in_cluster_mode_does_each_thing_once(cluster: Cluster) -> None:
    library = redis.RedisCluster("127.0.0.1", cluster.nodes[0].cluster_port)
    keys = [b"key:%d" % number for number in range(100)]
    library.mset_nonatomic(dict.fromkeys(keys, 0))
    assert sorted(library.scan_iter()) == sorted(keys)
    assert library.publish("news", "x") == 0
    assert cluster.client()("COMMAND", "INFO", "spublish")[0][3:6] == [1, 1, 1]
    source = "#!lua name=shop\nredis.register_function('price', function() return 5 end)"
    library.function_load(source)
    assert library.fcall("price", 1, "sword") == 5
    with pytest.raises(redis.ResponseError, match="already exists"):
        library.function_load(source)


@pytest.mark.xfail(reason="redis-py 4.3 keeps a node's old role when it fetches the map", raises=AssertionError)
def test_redis_py_has_one_master_after_its_node_returns(make_cluster: Any) -> None:
    nodes = make_cluster(logs=1, nodes=2).nodes
    own, other = sorted(nodes, key=lambda node: node.strict_port != named(nodes[0]))
    own.stop()
    library = redis.RedisCluster("127.0.0.1", other.cluster_port)
    own.start()
    wait_until(lambda: named(other) == own.strict_port, "its return")
    library.set("gold", 1)
    assert list(library.scan_iter()) == [b"gold"]


def test_role_names_another_master_once_its_node_has_died(make_cluster: Any) -> None:
    nodes = make_cluster(logs=1, nodes=2).nodes
    own, other = sorted(nodes, key=lambda node: node.strict_port != named(nodes[0]))
    client = Client(other.cluster_port)
    assert client("ROLE")[0] == b"slave"
    own.kill()
    wait_until(lambda: client("ROLE")[0] == b"master", "the survivor to be the master")


def test_redis_py_finds_each_node_by_a_numbered_name(cluster: Cluster) -> None:
    sentinel = Sentinel([("127.0.0.1", node.sentinel_port) for node in cluster.nodes], min_other_sentinels=2)
    ports = [sentinel.master_for(f"lockstep-{number}").info()["tcp_port"] for number in range(3)]
    assert sorted(ports) == sorted(node.strict_port for node in cluster.nodes)


@pytest.mark.parametrize("kind", ["port", "strict_port", "sentinel_port", "cluster_port"])
def test_the_game_runs_through_each_kind_of_port(cluster: Cluster, tmp_path: Any, kind: str) -> None:
    job = ["--nodes", ",".join(f"127.0.0.1:{getattr(node, kind)}" for node in cluster.nodes), "--players", 500]
    if kind == "sentinel_port":
        assert "no server is named" in lockstep("bench", "load", *job, "--masters", "other").stderr
        lockstep("bench", "load", *job, check=True)
        job += ["--masters", "lockstep,lockstep-0,lockstep-1,lockstep-2"]
    lockstep("bench", "load", *job, check=True)
    brief = ["--seconds", 2, "--warm-up", 0, "--connections", 8, "--threads", 2, "--json", tmp_path / "report"]
    lockstep("bench", "run", *job, *brief, *([] if kind == "port" else ["--strict"]), check=True)
    report = json.loads((tmp_path / "report").read_text())
    assert report["verification"]["passed"] and report["result"]["writes"]["count"] > 0
    assert len(report["result"]["nodes"]) == (1 if kind == "cluster_port" else 3)


def test_subscribers_are_counted_as_nodes_join_restart_and_die(make_cluster):
    cluster = make_cluster(nodes=2)
    subscribers = [cluster.client(node) for node in (0, 0, 1)]
    for subscriber in subscribers:
        subscriber("SUBSCRIBE", "room")
    subscribers[0]("PSUBSCRIBE", "r*")
    assert cluster.client(1)("PUBSUB", "NUMSUB", "room") == [b"room", 3]

    late = cluster.add_node()
    late.start()
    late.wait_for("serving")
    asker = late.client()
    wait_until(lambda: asker("PUBLISH", "room", "hello") == 4)

    cluster.nodes[1].kill()
    cluster.nodes[1].start()
    cluster.nodes[1].wait_for("serving")
    for client in asker, cluster.client(1):
        wait_until(lambda: client("PUBLISH", "room", "hello") == 3)

    cluster.nodes[0].kill()
    wait_until(lambda: asker("PUBSUB", "CHANNELS") == [] and asker("PUBSUB", "NUMPAT") == 0)


def test_a_restarted_node_counts_subscribers_from_its_first_answer(make_cluster):
    """The node with the subscriber is paused, so that its list cannot win the race."""
    cluster = make_cluster(nodes=3)
    holder, restarted = cluster.nodes[:2]
    subscriber = holder.client()
    subscriber("SUBSCRIBE", "room")
    cluster.agreed_digest()
    restarted.stop()
    holder.pause()
    paused_at = time.monotonic()
    restarted.start()
    restarted.wait_for("serving")
    count = restarted.client()("PUBLISH", "room", "hello")
    silent_s = time.monotonic() - paused_at
    holder.resume()
    assert count == 1 or silent_s > 1  # a node that is silent for long no longer counts
