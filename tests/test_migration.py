"""Moving data in from a real Redis, and out to one."""

import filecmp
import os
import re
import shutil
import socket
import subprocess
import time

import pytest

from datasets import FAR, contents, fill
from harness import PROGRAM, Error, Process, RedisServer, free_port, lockstep, wait_until
from harness.busy_machine import outcome
from importing import addresses, cut_over, field_deadlines, held, start_following

BRIEF_MS = 4000  # a lifetime that outlasts any one write to the cluster


def saved(redis_server):
    redis_server.client()("SAVE")
    return redis_server.directory / "dump.rdb"


@pytest.fixture
def target(shared_cluster, client):
    client("FUNCTION", "FLUSH")
    return shared_cluster


def test_a_file_goes_in_and_comes_out_the_same(redis_server, target, tmp_path):
    source = redis_server.client()
    fill(source)
    source("SET", "largest", b"x" * (10 << 20))
    source("HSET", "heavy", "a", b"y" * (10 << 20), "b", b"z" * (1 << 20))
    lockstep("import", "--from", saved(redis_server), "--to", addresses(target), check=True)
    assert held(target) == contents(source)

    (tmp_path / "out").mkdir()
    lockstep("export", *target.admin_flags, "--to", tmp_path / "out/dump.rdb", check=True)
    assert [path.name for path in (tmp_path / "out").iterdir()] == ["dump.rdb"]
    with RedisServer(tmp_path / "out", ["--sanitize-dump-payload", "yes"]) as again:
        assert contents(again.client()) == contents(source)


def test_payloads_pass_both_ways(redis_server, target, client):
    source = redis_server.client()
    fill(source, large=600)
    before = contents(source)
    for key in source("KEYS", "*"):
        deadline = max(source("PEXPIRETIME", key), 0)
        client("RESTORE", key, deadline, source("DUMP", key), "ABSTTL")
        if not key.startswith(b"stream"):  # whose payload needs Redis 7.2
            source("RESTORE", key, deadline, client("DUMP", key), "ABSTTL", "REPLACE")
    client("FUNCTION", "RESTORE", source("FUNCTION", "DUMP"))
    source("FUNCTION", "RESTORE", client("FUNCTION", "DUMP"), "FLUSH")
    assert contents(source) == before
    del before[15, b"elsewhere"]
    assert held(target) == before


def test_a_bad_file_changes_nothing(redis_server, target, client, tmp_path):
    fill(redis_server.client(), large=100)
    client("SET", "mine", 1)
    sound = saved(redis_server).read_bytes()
    flipped = sound.replace(b"elsewhere", b"Elsewhere")
    for damaged, cause in ((sound[:-2000], "ends early"), (flipped, "checksum"), (b"", "not an RDB file")):
        (tmp_path / "bad.rdb").write_bytes(damaged)
        result = lockstep("import", "--from", tmp_path / "bad.rdb", "--to", addresses(target), "--replace")
        assert result.returncode == 1 and cause in result.stderr
        assert client("KEYS", "*") == [b"mine"]


def test_an_append_only_file_is_not_taken_without_its_commands(target, client, tmp_path):
    with RedisServer(tmp_path / "source", ["--appendonly", "yes"]) as server:
        server.client()("SET", "gold", 500)
        (base,), (later,) = (list(server.directory.glob(f"*/*.{kind}.*")) for kind in ("base", "incr"))
        (tmp_path / "whole.aof").write_bytes(saved(server).read_bytes() + later.read_bytes())
    for file in (base, tmp_path / "whole.aof"):
        result = lockstep("import", "--from", file, "--to", addresses(target))
        assert result.returncode == 1 and "append-only file" in result.stderr
    assert client("DBSIZE") == 0


def test_what_cannot_be_taken_is_named_first(target, client, tmp_path):
    with RedisServer(tmp_path / "many", ["--databases", 20]) as server:
        server.client().pipeline(
            [("SET", "fine", 1), ("RPUSH", "huge", b"x" * ((10 << 20) + 1)), ("SELECT", 17), ("SET", "far", 1)]
        )
        command = ["import", "--from", saved(server), "--to", addresses(target)]
    refused = lockstep(*command)
    assert refused.returncode == 1 and '"huge" in database 0' in refused.stderr and "database 17" in refused.stderr
    assert client("DBSIZE") == 0
    lockstep(*command, "--skip-unsupported", check=True)
    assert client("STRICT", "KEYS", "*") == [b"fine"]


def test_what_small_nodes_cannot_take_is_named_first_too(redis_server, make_cluster):
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=["--memory", "64mb"]), redis_server.client()
    cluster.client()("SET", "mine", 1)
    source("SET", "string", os.urandom(6 << 20))
    for key, size in (("fits", 4_760_000), ("too large", 6 << 20)):
        source("RPUSH", key, os.urandom(100_000), os.urandom(size))
        source("HSET", f"hash that {key}", "field", os.urandom(size))
        source("XADD", f"stream that {key}", "*", "field", os.urandom(size))
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = ["import", "--from", redis_server.address, "--to", addresses(cluster), "--flush"]
    refused = lockstep(*command)
    assert refused.returncode == 1 and refused.stderr.count("more --memory") == 3
    assert cluster.client()("KEYS", "*") == [b"mine"]
    lockstep(*command, "--skip-unsupported", check=True)
    source("DEL", *source("KEYS", "*too large"))
    assert held(cluster) == contents(source)


def test_an_empty_collection_leaves_no_older_value(target, client, tmp_path):
    hash_without_fields = b"\x04\x03bag\x00"
    (tmp_path / "empty.rdb").write_bytes(b"REDIS0009" + hash_without_fields + b"\xff" + bytes(8))
    client("HSET", "bag", "sword", 1)
    lockstep("import", "--from", tmp_path / "empty.rdb", "--to", addresses(target), "--replace", check=True)
    assert client("STRICT", "EXISTS", "bag") == 0


def test_existing_keys_are_overwritten_only_when_asked(redis_server, target, client):
    redis_server.client()("RPUSH", "both", "theirs")
    client("MSET", "both", "mine", "mine", 1)
    command = ["import", "--from", saved(redis_server), "--to", addresses(target)]
    assert "has 2 keys already" in lockstep(*command).stderr
    for _ in range(2):
        lockstep(*command, "--replace", check=True)
    assert (client("LRANGE", "both", 0, -1), client("GET", "mine")) == ([b"theirs"], b"1")
    redis_server.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    lockstep("import", "--from", redis_server.address, "--to", addresses(target), "--flush", check=True)
    assert client("KEYS", "*") == [b"both"]


@pytest.mark.parametrize("diskless", ["yes", "no"])
def test_a_live_server_with_a_password(target, tmp_path, diskless):
    with RedisServer(tmp_path / "live", ["--repl-diskless-sync", diskless, "--repl-diskless-sync-delay", 0]) as server:
        source = server.client()
        fill(source, large=100)
        source("CONFIG", "SET", "requirepass", "open sesame")
        command = ["import", "--from", server.address, "--to", addresses(target)]
        assert (
            "wants a password: put it in a file, and name that with --from-password-file" in lockstep(*command).stderr
        )
        (tmp_path / "password").write_text("open sesame\r\n")
        lockstep(*command, "--from-password-file", tmp_path / "password", check=True)
        assert held(target) == contents(source)


def test_wrong_addresses_are_told_at_once(redis_server, target):
    nobody = f"127.0.0.1:{free_port()}"
    assert nobody in lockstep("import", "--from", nobody, "--to", addresses(target)).stderr
    url = lockstep("import", "--from", f"redis://:sesame@{nobody}", "--to", addresses(target)).stderr
    assert "not a URL" in url and "sesame" not in url
    assert nobody in lockstep("import", "--from", saved(redis_server), "--to", nobody).stderr
    assert (
        "not a Lockstep node" in lockstep("import", "--from", saved(redis_server), "--to", redis_server.address).stderr
    )


def test_following_loses_and_repeats_nothing_when_members_die(redis_server, cluster, tmp_path):
    source = redis_server.client()
    fill(source, large=100)
    with start_following(redis_server, cluster, tmp_path) as importer:
        for turn in range(120):
            for i in range(50):
                source.pipeline([("INCR", "count"), ("RPUSH", "queue", i), ("SADD", "pool", f"{turn} {i}")])
            source.pipeline([("MULTI",), ("LMOVE", "queue", "done", "LEFT", "LEFT"), ("SPOP", "pool"), ("EXEC",)])
            source("EVAL", "redis.call('SELECT', 3) redis.call('SET', math.random(50), 1, 'EX', 999)", 0)
            if turn == 40:
                wait_until(lambda: "following" in importer.output())
                cluster.leader().kill()
            if turn in (60, 90):
                cluster.nodes[turn // 30 - 2].kill()
        assert source("WAIT", 1, 20_000) == 1
        assert held(cluster) == contents(source)
        source("INCR", "count")
        cut_over(importer)
    assert held(cluster) == contents(source)


def test_a_key_prolonged_while_the_import_lags_is_not_lost(redis_server, target, tmp_path):
    source = redis_server.client()
    with start_following(redis_server, target, tmp_path) as importer:
        wait_until(lambda: "following" in importer.output())
        source.pipeline([("HSET", "session", "user", 7), ("RPUSH", "jobs", 1, 2), ("SET", "short", 1)])
        source.pipeline([("PEXPIRE", key, BRIEF_MS) for key in ("session", "jobs", "short")])
        assert source("WAIT", 1, 20_000) == 1
        importer.pause()
        source.pipeline([("HSET", "session", "seen", 1), ("PEXPIREAT", "session", FAR), ("INCR", "short")])
        source("LMOVE", "jobs", "taken", "LEFT", "LEFT")
        time.sleep(BRIEF_MS / 1000 + 0.5)
        importer.resume()
        cut_over(importer)
    assert held(target) == contents(source)
    assert source("HLEN", "session") == 2


def test_a_key_that_expires_before_its_write_arrives_leaves_nothing_wrong(redis_server, target, tmp_path):
    source = redis_server.client()
    with start_following(redis_server, target, tmp_path) as importer:
        wait_until(lambda: "following" in importer.output())
        source.pipeline([("SADD", "brief", "a"), ("SADD", "lasting", "b"), ("RPUSH", "jobs", 1), ("SET", "hits", 5)])
        source.pipeline([("PEXPIRE", key, BRIEF_MS) for key in ("brief", "jobs", "hits")])
        assert source("WAIT", 1, 20_000) == 1
        importer.pause()
        source.pipeline([("SUNIONSTORE", "both", "brief", "lasting"), ("INCR", "hits"), ("RPUSH", "jobs", 2)])
        source("LMOVE", "jobs", "done", "LEFT", "LEFT")
        wait_until(lambda: not target.client(strict=True)("EXISTS", "brief", "jobs", "hits"))
        importer.resume()
        cut_over(importer)
    assert held(target) == contents(source)
    assert (source("SCARD", "both"), source("LRANGE", "done", 0, -1)) == (2, [b"1"])


def test_following_a_replica_begins_in_the_selected_database(redis_server, target, tmp_path):
    primary = redis_server.client()
    primary("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    with RedisServer(tmp_path / "replica", ["--replicaof", "127.0.0.1", redis_server.port]) as replica:
        wait_until(lambda: replica.client().info("replication")["master_link_status"] == "up")
        primary.pipeline([("SET", "balance", 7), ("SELECT", 9), ("SET", "balance", 100), ("WAIT", 1, 20_000)])
        with start_following(replica, target, tmp_path) as importer:
            wait_until(lambda: "following" in importer.output())
            primary.pipeline([("FLUSHDB",), ("SET", "new", 1), ("WAIT", 1, 20_000)])
            cut_over(importer)
    assert held(target) == contents(redis_server.client())
    assert set(held(target)) >= {(0, b"balance"), (9, b"new")}


def test_following_a_shard_fetches_keys_of_many_slots(target, tmp_path):
    flags = ["--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-require-full-coverage", "no"]
    with RedisServer(tmp_path / "shard", flags) as shard:
        source = shard.client()
        source("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        wait_until(lambda: source("SET", "ready", 1))
        with start_following(shard, target, tmp_path) as importer:
            wait_until(lambda: "following" in importer.output())
            for key in range(20):
                source.pipeline([("SADD", f"{{{key}}}", key), ("SUNIONSTORE", f"{{{key}}}:all", f"{{{key}}}")])
            cut_over(importer)
    copy = target.client(strict=True)
    assert [copy("SMEMBERS", f"{{{key}}}:all") for key in range(20)] == [[b"%d" % key] for key in range(20)]


def test_a_key_that_was_left_out_arrives_whole_or_not_at_all(target, client, tmp_path):
    huge = b"x" * ((10 << 20) + 1)
    client("SET", "queue", "from an earlier import")
    with RedisServer(tmp_path / "source", ["--databases", 20]) as server:
        source = server.client()
        source.pipeline([("RPUSH", "queue", huge), ("RPUSH", "renamed", huge), ("SADD", "set", huge, "a")])
        source.pipeline([("HSET", key, "gold", 100, "blob", huge) for key in ("hash", "mended", "swapped")])
        source.pipeline([("RPUSH", "list", 1, 2, huge), ("ZADD", "board", 1, "a", 2, huge), ("SET", "copy", "old")])
        source.pipeline([("XADD", "stream", "1-1", "f", huge), ("SADD", "ids", "hash"), ("SADD", "plain", "a", "b")])
        with start_following(server, target, tmp_path, "--skip-unsupported", "--replace") as importer:
            wait_until(lambda: "following" in importer.output())
            assert client("STRICT", "EXISTS", "queue") == 0
            for command in (
                "RPUSH queue y; HINCRBY hash gold 5; SADD set b c; ZINCRBY board 1 a; XADD stream 2-1 f v;"
                "RPUSH list 3; LMOVE list taken LEFT LEFT; SINTERSTORE common set plain; RENAME renamed moved;"
                "RPUSH moved y; COPY queue copy REPLACE; RPUSH copy y; SORT ids BY nosort GET *->gold STORE sorted;"
                "HDEL mended blob; HINCRBY mended gold 5; SWAPDB 0 1; SELECT 1; HINCRBY swapped gold 1; SWAPDB 0 1;"
                "SELECT 17; SET far 1; MOVE far 0"
            ).split(";"):
                source(*command.split())
            cut_over(importer)
        left_out = {"queue", "hash", "set", "board", "stream", "list", "moved", "copy", "swapped"}
        assert set(re.findall(r'left out of database 0: "(\w+)"', importer.output())) == left_out
        source("SELECT", 0)
        source("DEL", *left_out)
        assert held(target) == contents(source)
    assert (client("HGET", "mended", "gold"), client("LINDEX", "sorted", 0)) == (b"105", b"105")


def test_a_write_too_large_for_one_command_arrives_in_pieces(redis_server, target, client, tmp_path):
    source = redis_server.client()
    with start_following(redis_server, target, tmp_path) as importer:
        wait_until(lambda: "following" in importer.output())
        source("RPUSH", "large", *[bytes([i]) * (1 << 20) for i in range(13)])
        source("RPUSH", "large", "after")
        cut_over(importer)
    assert (client("STRICT", "LLEN", "large"), client("LINDEX", "large", 12)[:1]) == (14, bytes([12]))


def test_an_interrupted_import_is_run_again(redis_server, target, client, tmp_path):
    source = redis_server.client()
    source("EVAL", "for i = 1, 300000 do redis.call('RPUSH', 'list' .. i % 3, i) end", 0)
    shutil.copy(saved(redis_server), tmp_path / "dump.rdb")
    command = ["import", "--from", tmp_path / "dump.rdb", "--to", addresses(target), "--replace"]
    with Process([PROGRAM, *command], tmp_path / "import.log"):
        wait_until(lambda: client("DBSIZE"))
    lockstep(*command, check=True)
    assert held(target) == contents(source)


def start_sync(node):
    connection = socket.create_connection(("127.0.0.1", node.port), timeout=60)
    connection.sendall(b"REPLCONF rdb-only 1\r\nSYNC\r\n")
    return connection.makefile("rb")


def test_redis_cli_fetches_a_file_that_redis_loads(target, client, tmp_path):
    fill(client, large=600)
    for key, command in (("long list", "RPUSH"), ("large set", "SADD")):  # whose lengths are filled in afterwards
        client.pipeline([(command, key, *(os.urandom(100) for _ in range(5000))) for _ in range(6)])
    client("SET", "largest", os.urandom(10 << 20))
    with target.client(1) as replica:
        assert "feeds no replica" in str(replica.ask("SYNC"))
    subprocess.run(["redis-cli", "-p", str(target.nodes[1].port), "--rdb", tmp_path / "dump.rdb"], check=True)
    with RedisServer(tmp_path) as redis:
        assert contents(redis.client()) == held(target)
    lockstep("export", *target.admin_flags, "--to", tmp_path / "exported.rdb", check=True)
    assert filecmp.cmp(tmp_path / "dump.rdb", tmp_path / "exported.rdb", shallow=False)


# Not 100,000 of a middle size, which are read from the disk one by one. Short ones share their pages.
@pytest.mark.parametrize("elements, size", [(1, 250_000), (1250, 32)], ids=["few and large", "many and small"])
def test_a_slow_reader_of_the_file_costs_little_and_may_leave(make_cluster, elements, size):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--cache", "16mb"])
    (node,), client = cluster.nodes, cluster.client()
    for batch in range(1, 401):
        assert outcome(client, "RPUSH", "list", *(os.urandom(size) for _ in range(elements))) == batch * elements
    node.stop()  # so that the memory which these took is not counted
    node.start()
    node.wait_for("serving")

    def begun():
        reader = start_sync(node)
        return reader if next(line for line in reader if line not in (b"+OK\r\n", b"\n")).startswith(b"$") else None

    with begun():
        assert not begun()
        time.sleep(1)
        assert node.client()("INCR", "n") == 1 and node.peak_mb() < 64
    with wait_until(begun):
        assert node.stop() == 0


def test_following_stops_when_a_slot_moves(redis_server, target, tmp_path):
    source = redis_server.client()
    source("SET", "here", 1)
    with start_following(redis_server, target, tmp_path, "--replace") as importer:
        wait_until(lambda: "following" in importer.output())
        source("RESTORE-ASKING", "arrives", 0, source("DUMP", "here"))
        wait_until(lambda: "moving slots" in importer.output())


def fill_timed_hashes(client):
    client("HSETEX", "small", "EX", 1000, "FIELDS", 1, "code", 4711)
    client("HSET", "small", "name", "ann")
    client.pipeline([("HSETEX", "large", "EX", 1000 + i, "FIELDS", 1, i, i) for i in range(3000)])
    client("HSET", "large", *range(0, 6000, 3))


def test_deadlines_on_fields_go_out_and_come_in(target, client, tmp_path):
    client("SET", "ahead", os.urandom(2 << 20))
    fill_timed_hashes(client)
    digest = target.agreed_digest()
    lockstep("export", *target.admin_flags, "--to", tmp_path / "out.rdb", check=True)
    assert (tmp_path / "out.rdb").read_bytes().startswith(b"VALKEY080")
    client("FLUSHALL")
    lockstep("import", "--from", tmp_path / "out.rdb", "--to", addresses(target), check=True)
    assert target.agreed_digest() == digest


def test_deadlines_on_fields_are_followed(redis_server, target, client, tmp_path):
    source = redis_server.client()
    if source("COMMAND", "INFO", "HSETEX") == [None]:
        pytest.skip("REDIS_SERVER must name Valkey 9 or Redis 8")
    fill_timed_hashes(source)
    with start_following(redis_server, target, tmp_path, "--replace") as importer:
        wait_until(lambda: "following" in importer.output())
        commands = (
            "HSETEX small PX 50 FIELDS 2 brief 1 saved 2; HINCRBY small saved 5; HPERSIST small FIELDS 1 saved;"
            "HGETEX large EX 50 FIELDS 2 1 2; HGETDEL large FIELDS 1 4; HSETEX large KEEPTTL FIELDS 1 5 x"
        ).split(";")
        assert not any(isinstance(reply, Error) for reply in source.pipeline(map(str.split, commands)))
        wait_until(lambda: source("HLEN", "small") <= 3)
        cut_over(importer)
    client("CONSISTENCY", "STRICT")
    for key in ("small", "large"):
        assert field_deadlines(client, key) == field_deadlines(source, key)


def test_a_long_bitmap_comes_in_and_goes_out(redis_server, target, client, tmp_path):
    source = redis_server.client()
    source.pipeline([("SETBIT", "seen", bit, 1) for bit in (0, 99_999_999, 300_000_007)])
    source.pipeline([("SETBIT", "seen", 320_000_000, 0), ("EXPIRE", "seen", 1000)])
    lockstep("import", "--from", saved(redis_server), "--to", addresses(target), check=True)
    asked = [("BITCOUNT", "seen"), ("BITPOS", "seen", 1, 1), ("STRLEN", "seen"), ("PEXPIRETIME", "seen")]
    assert [client("STRICT", *command) for command in asked] == source.pipeline(asked)
    lockstep("export", *target.admin_flags, "--to", tmp_path / "out/dump.rdb", check=True)
    with RedisServer(tmp_path / "out") as loaded:
        assert loaded.client()("GET", "seen") == source("GET", "seen")


def test_an_exported_library_keeps_its_text(target, client, tmp_path):
    library = b"#!lua name=shop\nredis.register_function('price', function() return server.call('GET', _G.KEY) end)"
    client("FUNCTION", "LOAD", library)
    (tmp_path / "out").mkdir()
    lockstep("export", *target.admin_flags, "--to", tmp_path / "out/dump.rdb", check=True)
    with RedisServer(tmp_path / "out") as loaded:
        assert [found[-1] for found in loaded.client()("FUNCTION", "LIST", "WITHCODE")] == [library]
