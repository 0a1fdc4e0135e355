"""More than 16 databases."""

from pathlib import Path

from harness import Cluster, RedisServer, lockstep


def test_added_databases_work_on_every_node_and_after_a_replay(cluster: Cluster) -> None:
    client, late = cluster.client(strict=True), cluster.nodes[2]
    assert "out of range" in str(client.ask("SELECT", 16))
    late.kill()
    client("CONFIG", "SET", "databases", 256)
    assert "only be raised" in str(client.ask("CONFIG", "SET", "databases", 32))
    client.pipeline([("SELECT", 255), *(("SET", key, 1) for key in range(2000)), ("WATCH", 0)])
    assert client.pipeline([("MULTI",), ("MOVE", 0, 31), ("SELECT", 31), ("INCR", 0), ("EXEC",)])[-1] == [1, "OK", 2]
    assert client.pipeline([("GET", 0), ("SELECT", 15), ("DBSIZE",)]) == [b"2", "OK", 0]
    late.start()
    cluster.nodes[1].stop()
    cluster.nodes[1].start()
    cluster.wait_until_serving()
    cluster.agreed_digest()
    for node in cluster.nodes:
        assert set(node.client().info("keyspace")) == {"db31", "db255"}
        assert node.client()("CONFIG", "GET", "databases") == [b"databases", b"256"]
    assert client.pipeline([("FLUSHALL",), ("SELECT", 255), ("DBSIZE",)])[-1] == 0


def test_one_can_be_selected_on_another_node_at_once(cluster: Cluster) -> None:
    admin, clients = cluster.client(), [cluster.client(1), cluster.client(2, strict=True)]
    for database in range(16, 256):
        admin("CONFIG", "SET", "databases", database + 1)
        assert clients[database % 2].pipeline([("SELECT", database), ("INCR", "visits")]) == ["OK", 1]


def test_they_are_imported_and_exported(cluster: Cluster, tmp_path: Path) -> None:
    with RedisServer(tmp_path / "redis", ["--databases", 64]) as server:
        server.client().pipeline([("SELECT", 63), ("SET", "gold", 7), ("SAVE",)])
    file = server.directory / "dump.rdb"
    command = ["import", "--from", file, "--to", cluster.nodes[0].address]
    assert "CONFIG SET databases" in lockstep(*command).stderr
    cluster.client()("CONFIG", "SET", "databases", 64)
    lockstep(*command, check=True)
    file.unlink()
    lockstep("export", *cluster.admin_flags, "--to", file, check=True)
    with RedisServer(tmp_path / "redis", ["--databases", 64]) as server:
        assert server.client().pipeline([("SELECT", 63), ("GET", "gold")])[-1] == b"7"
