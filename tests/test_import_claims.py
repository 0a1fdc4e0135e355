"""Which of two imports goes on, and what each may delete."""

from functools import partial

import pytest

from datasets import contents
from harness import PROGRAM, Process, RedisServer, lockstep, wait_until
from importing import addresses, cut_over, held, import_keys, start_following


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(logs=1, nodes=1)


@pytest.fixture
def imported(cluster, tmp_path):
    return partial(import_keys, cluster, tmp_path)


@pytest.fixture
def flush_with(cluster, tmp_path):
    """Imports another server, which has one key, with --flush."""

    def flush(key, *flags):
        with RedisServer(tmp_path / "other", ["--repl-diskless-sync-delay", 0]) as other:
            other.client()("SET", key, "x")
            lockstep("import", "--from", other.address, "--to", addresses(cluster), "--flush", *flags, check=True)

    return flush


def test_a_file_is_refused_with_flush(cluster, imported):
    cluster.client()("SET", "of another shard", 1)
    refused = imported(["gold"], "--flush")
    assert refused.returncode == 1 and "--flush needs a server" in refused.stderr
    assert "send it FLUSHALL" in imported(["gold"]).stderr
    assert cluster.client()("KEYS", "*") == [b"of another shard"]


def test_a_follower_is_refused_with_a_name(redis_server, cluster, tmp_path):
    redis_server.client()("SET", "gold", 1)
    with start_following(redis_server, cluster, tmp_path, "--name", "game") as follower:
        assert follower.wait() == 1 and "--name or --follow" in follower.output()
    assert cluster.client()("DBSIZE") == 0


@pytest.mark.parametrize("name", [[], ["--name", "game"]])
def test_an_import_ends_one_that_still_waits_for_its_source(redis_server, cluster, flush_with, tmp_path, name):
    source = redis_server.client()
    source.pipeline([("CONFIG", "SET", "repl-diskless-sync-delay", 600), ("SET", "old", 1)])
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", addresses(cluster), "--flush", *name]
    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "first.log") as first:
        wait_until(lambda: b"wait_bgsave" in source("INFO", "replication"))
        flush_with("new", *name)
        source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        assert first.wait() == 1 and "another import of the same name" in first.output()
    assert cluster.client()("KEYS", "*") == [b"new"]


@pytest.mark.parametrize("name", [[], ["--name", "other"]])
def test_an_idle_follower_whose_keys_were_flushed_claims_nothing(redis_server, cluster, flush_with, tmp_path, name):
    redis_server.client()("SET", "gold", 500)
    with start_following(redis_server, cluster, tmp_path) as follower:
        wait_until(lambda: "following" in follower.output())
        flush_with("other", *name)
        assert follower.stop() == 1 and "another import" in follower.output()


@pytest.mark.parametrize("name", [[], ["--name", "second"]])
def test_a_follower_writes_nothing_after_another_imports_flush(redis_server, cluster, flush_with, tmp_path, name):
    with start_following(redis_server, cluster, tmp_path) as follower:
        wait_until(lambda: "following" in follower.output())
        flush_with("gold", *name)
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


@pytest.mark.parametrize("flag, command", [(["--replace"], "FLUSHDB"), ([], "FLUSHALL"), ([], "SWAPDB 0 1")])
def test_a_sources_flush_spares_the_keys_of_a_later_import(cluster, redis_server, imported, tmp_path, flag, command):
    redis_server.client()("SET", "page", 1)
    with start_following(redis_server, cluster, tmp_path, *flag) as follower:
        wait_until(lambda: "following" in follower.output())
        assert imported(["gold"], "--replace", "--name", "shop").returncode == 0
        redis_server.client()(*command.split())
        assert follower.stop() == (0 if flag else 1)
    assert set(cluster.client()("KEYS", "*")) == ({b"gold"} if flag else {b"gold", b"page"})


def test_nor_those_of_an_earlier_one_that_had_none_yet(cluster, redis_server, tmp_path):
    with RedisServer(tmp_path / "shop", ["--repl-diskless-sync-delay", 600]) as shop:
        shop.client()("SET", "gold", 1)
        command = [PROGRAM, "import", "--from", shop.address, "--to", addresses(cluster), "--name", "shop"]
        with Process([*command, "--scratch-dir", shop.directory], tmp_path / "first.log") as first:
            wait_until(lambda: b"wait_bgsave" in shop.client()("INFO", "replication"))
            with start_following(redis_server, cluster, tmp_path) as second:
                wait_until(lambda: "following" in second.output())
                shop.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
                assert first.wait() == 0, first.output()
                redis_server.client()("FLUSHALL")
                assert second.wait() == 1 and "keys of another import" in second.output()
    assert cluster.client()("KEYS", "*") == [b"gold"]


def test_quick_imports_do_not_use_up_their_numbers(cluster, imported):
    assert [number for number in range(50) if imported([f"key:{number}"], "--replace").returncode != 0] == []


def test_an_import_finds_the_cluster_port_that_takes_writes(make_cluster, redis_server):
    cluster = make_cluster(logs=1, nodes=2)
    redis_server.client().pipeline([("SET", "gold", 1), ("SELECT", 3), ("SET", "gems", 1)])
    redis_server.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    for node in cluster.nodes:
        address = f"127.0.0.1:{node.cluster_port}"
        lockstep("import", "--from", redis_server.address, "--to", address, "--flush", check=True)
        assert held(cluster) == contents(redis_server.client())


def test_an_import_takes_no_limits_from_a_node_that_does_not_serve(cluster, make_cluster, tmp_path):
    (waiting,) = make_cluster(form=False, logs=1, nodes=1).nodes
    waiting.start()
    waiting.wait_for("catching_up")
    cluster.client()("CONFIG", "SET", "databases", 32)
    (tmp_path / "keys.rdb").write_bytes(b"REDIS0011\xfe\x14\0\1a\1x\xff" + bytes(8))  # in database 20
    lockstep("import", "--from", tmp_path / "keys.rdb", "--to", f"{waiting.address},{addresses(cluster)}", check=True)
