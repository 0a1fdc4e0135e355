"""Which of two imports goes on, and what each may delete."""

import random
import subprocess
from binascii import crc_hqx
from functools import partial

import pytest

from datasets import contents
from harness import PROGRAM, Process, RedisServer, free_port, lockstep, wait_until
from harness.releases import release
from importing import addresses, cut_over, held, import_keys, start_following


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(logs=1, nodes=1)


@pytest.fixture
def imported(cluster, tmp_path):
    return partial(import_keys, cluster, tmp_path)


@pytest.mark.parametrize("name", [[], ["--name", "game"]])
def test_an_import_ends_one_that_still_waits_for_its_source(redis_server, cluster, imported, tmp_path, name):
    source = redis_server.client()
    source.pipeline([("CONFIG", "SET", "repl-diskless-sync-delay", 600), ("SET", "old", 1)])
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", addresses(cluster), "--flush", *name]
    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "first.log") as first:
        wait_until(lambda: b"wait_bgsave" in source("INFO", "replication"))
        assert imported(["new"], "--flush", *name).returncode == 0
        source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        assert first.wait() == 1 and "another import of the same name" in first.output()
    assert cluster.client()("KEYS", "*") == [b"new"]


@pytest.mark.parametrize("name", [[], ["--name", "other"]])
def test_an_idle_follower_whose_keys_were_flushed_claims_nothing(redis_server, cluster, imported, tmp_path, name):
    redis_server.client()("SET", "gold", 500)
    with start_following(redis_server, cluster, tmp_path) as follower:
        wait_until(lambda: "following" in follower.output())
        assert imported(["other"], "--flush", *name).returncode == 0
        assert follower.stop() == 1 and "another import" in follower.output()


def test_a_small_file_does_not_flush_what_may_be_another_shard(cluster, imported):
    keys = [f"session:{random.Random(number).getrandbits(64):x}" for number in range(400)]
    low, high = ([key for key in keys if crc_hqx(key.encode(), 0) % 16384 // 8192 == half] for half in range(2))
    assert imported(low, "--flush").returncode == 0
    for some in (high[:5], []):
        refused = imported(some, "--flush")
        assert refused.returncode == 1 and "other shards'" in refused.stderr
    assert imported(high[:5], "--replace").returncode == 0
    assert imported(high[:5], "--flush").returncode == 1
    assert cluster.client()("EXISTS", *low) == len(low)
    assert imported(high[:5], "--flush", properties=b"\xfa\x09redis-ver\x057.4.0").returncode == 0


def test_a_large_file_does_not_flush_a_shard_that_no_import_has_recorded(cluster, imported):
    keys = [f"player:{number}" for number in range(2000)]
    low, high = ([key for key in keys if crc_hqx(key.encode(), 0) % 16384 // 8192 == half] for half in range(2))
    cluster.client()("MSET", *(word for key in low for word in (key, 1)))
    refused = imported(high, "--flush")
    assert refused.returncode == 1 and "other shards'" in refused.stderr
    assert cluster.client()("EXISTS", *low) == len(low)
    assert imported([f"guild:{number}" for number in range(2000)], "--flush").returncode == 0


@pytest.mark.parametrize("count, in_file, also_held", [(60, 30, 0), (2000, 8, 0), (300, 100, 120), (3000, 700, 1500)])
def test_nor_a_small_one_or_one_beside_its_own_keys(cluster, imported, count, in_file, also_held):
    keys = [f"session:{random.Random(number).getrandbits(64):x}" for number in range(count)]
    low, high = ([key for key in keys if crc_hqx(key.encode(), 0) % 16384 // 8192 == half] for half in range(2))
    cluster.client()("MSET", *(word for key in low + high[:also_held] for word in (key, 1)))
    refused = imported(high[:in_file], "--flush")
    assert refused.returncode == 1 and "other shards'" in refused.stderr
    assert cluster.client()("EXISTS", *low) == len(low)
    assert imported(keys[: 2 * in_file], "--flush").returncode == 0


def test_nor_does_a_small_one_flush_the_keys_that_came_while_a_shard_was_followed(cluster, imported, tmp_path):
    flags = ["--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-require-full-coverage", "no"]
    with RedisServer(tmp_path / "shard", flags) as shard:
        shard.client()("CLUSTER", "ADDSLOTS", shard.client()("CLUSTER", "KEYSLOT", "gold"))
        with start_following(shard, cluster, tmp_path, "--name", "first") as follower:
            wait_until(lambda: "following" in follower.output() and shard.client().ask("SET", "gold", 1) == "OK")
            cut_over(follower)
    cluster.client()("SET", "gems", 1)
    for keys, properties in (["gems"], b""), ([], b"\xfa\x0avalkey-ver\x059.1.0"):
        assert "other shards'" in imported(keys, "--flush", properties=properties).stderr
    assert cluster.client()("GET", "gold") == b"1"


@pytest.mark.parametrize("name", ["slots 0-8191", "slots 0-16383"])
def test_nor_those_of_an_import_that_left_only_its_name(cluster, imported, name):
    """As release 0.5.0 does, for a live shard and for a file. The key b is in slot 3300, and a in 15495."""
    client = cluster.client()
    client.pipeline([("LOCKSTEP", "IMPORTS", name), ("SET", "b", 1)])
    for _ in range(2):
        assert "other shards'" in imported(["a"], "--flush").stderr
    client("FLUSHALL")
    for _ in range(2):
        assert imported(["a"], "--flush").returncode == 0
        assert client("SET", "b", 1, "NX")


@pytest.mark.parametrize("version, flags", [("0.4.0", []), ("0.5.0", ["--name", "first"])])
def test_nor_those_of_one_that_left_no_entry(cluster, imported, tmp_path, version, flags):
    (tmp_path / "b.rdb").write_bytes(b"REDIS0011\xfe\0\0\1b\1x\xff" + bytes(8))
    command = [release(version), "import", "--from", tmp_path / "b.rdb", "--to", addresses(cluster), *flags]
    subprocess.run(command, check=True)
    for _ in range(2):
        assert "other shards'" in imported(["a"], "--flush").stderr
    assert cluster.client()("DEL", "b") == 1
    assert imported(["a"], "--flush").returncode == 0


def test_nor_the_last_key_that_is_left_of_a_shard(cluster, imported):
    keys = [f"{{b}}{number}" for number in range(100)]
    assert imported(keys).returncode == 0
    cluster.client().pipeline([("DEL", *keys), ("SET", "{b}later", 1)])
    assert "other shards'" in imported(["a"], "--flush").stderr


@pytest.mark.parametrize("names", [([], ["--name", "second"]), (["--name", "first"], [])])
def test_a_follower_writes_nothing_after_another_imports_flush(redis_server, cluster, imported, tmp_path, names):
    with start_following(redis_server, cluster, tmp_path, *names[0]) as follower:
        wait_until(lambda: "following" in follower.output())
        assert imported(["gold"], "--flush", *names[1]).returncode == 0
        redis_server.client()("SET", "gold", "late")
        assert follower.wait() == 1
    assert cluster.client()("GET", "gold") == b"x"


def test_a_key_that_has_expired_in_the_file_replaces_nothing(cluster, imported):
    cluster.client()("SET", "session", "live")
    assert imported(["session"], "--replace", deadline=b"\xfc\1\1" + bytes(6)).returncode == 0
    assert cluster.client()("GET", "session") == b"live"


def test_a_sources_flush_spares_a_key_that_it_no_longer_has(cluster, redis_server, tmp_path):
    source = redis_server.client()
    source.pipeline([("RPUSH", key, 1) for key in ("jobs", "refilled")])
    with start_following(redis_server, cluster, tmp_path, "--replace") as follower:
        wait_until(lambda: "following" in follower.output())
        source.pipeline([("LPOP", "refilled"), ("RPUSH", "refilled", 2), ("LMOVE", "jobs", "done", "LEFT", "LEFT")])
        wait_until(lambda: source("WAIT", 1, 100))
        assert cluster.client()("SET", "jobs", "own", "NX")
        source("FLUSHALL")
        cut_over(follower)
    assert cluster.client()("KEYS", "*") == [b"jobs"]


@pytest.mark.parametrize("name, command", [(["--name", "cache"], "FLUSHDB"), ([], "FLUSHALL"), ([], "SWAPDB 0 1")])
def test_a_sources_flush_spares_the_keys_of_a_later_import(cluster, redis_server, imported, tmp_path, name, command):
    redis_server.client()("SET", "page", 1)
    with start_following(redis_server, cluster, tmp_path, *name) as follower:
        wait_until(lambda: "following" in follower.output())
        assert imported(["gold"], "--replace", "--name", "shop").returncode == 0
        redis_server.client()(*command.split())
        assert follower.stop() == (0 if name else 1)
    assert set(cluster.client()("KEYS", "*")) == ({b"gold"} if name else {b"gold", b"page"})


def test_nor_those_of_an_earlier_one_that_had_none_yet(cluster, redis_server, tmp_path):
    with (
        RedisServer(tmp_path / "shop") as shop,
        start_following(shop, cluster, shop.directory, "--name", "shop") as first,
    ):
        wait_until(lambda: "following" in first.output())
        with start_following(redis_server, cluster, tmp_path) as second:
            wait_until(lambda: "following" in second.output())
            shop.client()("SET", "gold", 1)
            cut_over(first)
            redis_server.client()("FLUSHALL")
            cut_over(second)
    assert cluster.client()("KEYS", "*") == [b"gold"]


def test_numbered_keys_do_not_pass_for_a_shard(cluster, imported):
    cluster.client().pipeline([("SET", f"old:{number}", 1) for number in range(200)])
    assert "already" in imported(["gold"]).stderr
    assert imported([f"user:{number}:preferences" for number in range(100, 150)], "--flush").returncode == 0
    assert cluster.client()("DBSIZE") == 50


def test_nor_does_an_exported_file(cluster, imported, tmp_path):
    cluster.client()("SET", "a", 1)
    lockstep("export", *cluster.admin_flags, "--to", tmp_path / "own.rdb", check=True)
    assert imported(["b"], "--flush").returncode == 0
    lockstep("import", "--from", tmp_path / "own.rdb", "--to", addresses(cluster), "--flush", check=True)
    cluster.client()("RENAME", "a", "c")
    lockstep("export", *cluster.admin_flags, "--to", tmp_path / "next.rdb", check=True)
    for name in "own.rdb", "next.rdb":
        lockstep("import", "--from", tmp_path / name, "--to", addresses(cluster), "--flush", check=True)


def test_quick_imports_do_not_use_up_their_numbers(cluster, imported):
    assert [number for number in range(50) if imported([f"key:{number}"], "--replace").returncode != 0] == []


def test_an_import_finds_the_cluster_port_that_takes_writes(make_cluster, redis_server):
    cluster = make_cluster(logs=1, nodes=2)
    redis_server.client().pipeline([("SET", "gold", 1), ("SELECT", 3), ("SET", "gems", 1), ("SAVE",)])
    for node in cluster.nodes:
        address = f"127.0.0.1:{node.cluster_port}"
        lockstep("import", "--from", redis_server.directory / "dump.rdb", "--to", address, "--flush", check=True)
        assert held(cluster) == contents(redis_server.client())


def test_an_import_takes_no_limits_from_a_node_that_does_not_serve(cluster, make_cluster, tmp_path):
    (waiting,) = make_cluster(form=False, logs=1, nodes=1).nodes
    waiting.start()
    waiting.wait_for("catching_up")
    cluster.client()("CONFIG", "SET", "databases", 32)
    (tmp_path / "keys.rdb").write_bytes(b"REDIS0011\xfe\x14\0\1a\1x\xff" + bytes(8))  # in database 20
    lockstep("import", "--from", tmp_path / "keys.rdb", "--to", f"{waiting.address},{addresses(cluster)}", check=True)
