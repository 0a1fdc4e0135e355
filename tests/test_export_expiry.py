"""Nothing expires under an export's writes in a standby or a Valkey, which are in import mode until the cut-over."""

import random
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from exporting import await_output, exporter, feed, finish, lines_of, without_bookmark
from harness import RedisServer, wait_until
from importing import addresses, field_deadlines, held
from test_export_faults import IS_VALKEY, LOSE_REQUEST, PASS, Gate, await_target, write

needs_valkey = pytest.mark.skipif(not IS_VALKEY, reason="REDIS_SERVER must name Valkey 9")
LIFE_MS = 2000
EARLY = [
    ("RPUSH", "cart", "old"),
    ("PEXPIRE", "cart", LIFE_MS),
    ("HSET", "bag", "gems", 5),
    ("HSETEX", "bag", "PX", LIFE_MS, "FIELDS", 1, "gold", 100),
    ("HSETEX", "pass", "PX", LIFE_MS, "FIELDS", 1, "day", 1),
    ("EXPIRE", "pass", 3600),
    ("SET", "login", 1, "PX", LIFE_MS),
]
LATE = [
    ("RPUSH", "cart", "new"),
    ("PERSIST", "cart"),
    ("HINCRBY", "bag", "gold", 1),
    ("HPERSIST", "bag", "FIELDS", 1, "gold"),
    ("HEXPIRE", "pass", 900, "FIELDS", 1, "day"),
]


@pytest.fixture(params=["standby", pytest.param("valkey", marks=needs_valkey)])
def server(request, make_cluster):
    is_standby = request.param == "standby"
    return make_cluster(logs=1, nodes=1).nodes[0] if is_standby else request.getfixturevalue("redis_server")


def is_in_import_mode(client):
    return client("CONFIG", "GET", "import-mode")[1] == b"yes"


def write_late(client):
    if client.pipeline([("MULTI",), *LATE, ("EXEC",)])[-1][1] == 0:
        pytest.skip("the machine is too slow: the key has expired here too")


def look(server, seen):
    asked = [("MULTI",), ("LRANGE", "cart", 0, -1), ("HGET", "bag", "gold"), ("HGET", "pass", "day"), ("EXEC",)]
    cart, gold, day = server.client().pipeline(asked)[-1]
    seen.add((tuple(cart), gold, day))
    return PASS


def stop_as_it_puts_back(export, gate):
    struck = threading.Event()

    def judge(transaction):
        if b"cart" not in transaction:
            return PASS
        struck.set()
        return LOSE_REQUEST

    gate.judge = judge
    export.start()
    assert struck.wait(30)
    export.signal(signal.SIGTERM)
    assert export.wait() != 0 and "interrupted" in export.output()


@pytest.mark.parametrize("delay", ["paused", "killed", "stopped", "stopped twice"])
def test_a_late_write_finds_what_it_builds_on(make_cluster, server, tmp_path, delay):
    cluster, gate, seen = make_cluster(logs=1, nodes=1), Gate(server.port), set()
    client, target = cluster.client(), server.client()
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        client.pipeline(EARLY)
        await_target(client, target)
        {"paused": export.pause, "killed": export.kill}.get(delay, lambda: finish(export))()
        assert is_in_import_mode(target) == (delay in ("paused", "killed"))
        write_late(client)
        wait_until(lambda: not target("EXISTS", "cart", "login") and target("HGET", "pass", "day") is None)
        time.sleep(0.5)  # for a sweep
        if delay == "stopped twice":
            stop_as_it_puts_back(export, gate)
        gate.judge = lambda transaction: look(server, seen)
        export.resume() if delay == "paused" else export.start()
        await_target(client, target)
        finish(export)
        assert "compared" not in export.output()
    assert seen == {((), None, None), ((b"old", b"new"), b"101", b"1")}
    assert not is_in_import_mode(target)
    assert without_bookmark(target) == held(cluster)
    assert field_deadlines(target, "pass") == field_deadlines(client, "pass")


def test_a_large_key_is_not_sent_again(make_cluster, tmp_path):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1)
    client, target = cluster.client(), standby.client()
    write(client, "SADD", "crowd", *(f"{number:0100}" for number in range(50_000)))
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        with feed(standby, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            write(client, "EXPIRE", "crowd", 3)
            wait_until(lambda: target("TTL", "crowd") > 0)
            export.pause()
            assert client.pipeline([("SADD", "crowd", "late"), ("PERSIST", "crowd")]) == [1, 1]
            wait_until(lambda: not target("EXISTS", "crowd"))
            export.resume()
            finish(export)
            write(target, "SET", "end", 1)
            await_output(changes, '"end"')
    done = [command[1] for line in lines_of(changes) for command in line["commands"] if "crowd" in command]
    assert done == ["PEXPIREAT", "SADD", "PERSIST"] and target("SCARD", "crowd") == 50_001


def fill_beside_an_album(client, target, export):
    """Field 0 of that hash of 40 MB then has 3 s to live. Returns the number of pictures that fill the cluster."""
    await_output(export, "following")
    for field in range(40):
        write(client, "HSET", "album", field, random.randbytes(1 << 20))
    write(client, "SET", "picture:0", random.randbytes(1 << 20))
    pictures = 1
    while "OOM" not in str(reply := client.ask("COPY", "picture:0", f"picture:{pictures}", "REPLACE")):
        pictures += reply == 1
    wait_until(lambda: target.ask("EXISTS", f"picture:{pictures - 1}") == 1)
    write(client, "HPEXPIRE", "album", 3000, "FIELDS", 1, 0)
    wait_until(lambda: target("HPTTL", "album", "FIELDS", 1, 0)[0] > 0)
    return pictures


def test_so_a_full_standby_needs_no_room_for_it(make_cluster, tmp_path):
    cluster, standby = (make_cluster(logs=1, nodes=1, node_flags=["--disk", "256mb"]) for _ in range(2))
    client, target = cluster.client(), standby.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        fill_beside_an_album(client, target, export)
        export.pause()
        write(client, "HPERSIST", "album", "FIELDS", 1, 0)
        wait_until(lambda: target("HLEN", "album") == 39)
        export.resume()
        finish(export)
    assert target("HLEN", "album") == 40


def test_an_export_ends_when_an_operator_cuts_over(make_cluster, server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), server.client()
    with exporter(cluster, server.address, tmp_path) as export:
        await_output(export, "following")
        target("CONFIG", "SET", "import-mode", "no")
        assert export.wait(30) == 1 and "has been turned off" in export.output()
    assert not is_in_import_mode(target)


@needs_valkey
@pytest.mark.parametrize("flags", [[], ["--import-mode", "yes"]], ids=["off", "on"])
def test_a_valkey_that_restarts_gets_the_mode_again_and_what_it_expired(make_cluster, tmp_path, flags):
    """It drops what is overdue as it loads its data, even if it starts in import mode."""
    cluster, seen = make_cluster(logs=1, nodes=1), set()
    client = cluster.client()
    with RedisServer(tmp_path / "valkey", flags) as server:
        gate = Gate(server.port)
        with exporter(cluster, gate.address, tmp_path) as export:
            await_output(export, "following")
            client.pipeline(EARLY)
            await_target(client, server.client())
            export.pause()
            write_late(client)
            wait_until(lambda: not server.client()("EXISTS", "login"))
            server.client()("SAVE")
            server.kill()
            server.start()
            gate.judge = lambda transaction: look(server, seen)
            export.resume()
            await_target(client, server.client())
            assert is_in_import_mode(server.client())
            export.signal(signal.SIGTERM)
            assert export.wait() == 0, export.output()
        assert seen == {((), None, None), ((b"old", b"new"), b"101", b"1")}
        assert not is_in_import_mode(server.client())
        assert without_bookmark(server.client()) == held(cluster)


def fail_over(primary, replica):
    def is_in(server, *states):
        info = server.client()("INFO", "replication")
        return all(state in info for state in (b"failover_state:no-failover", *states))

    wait_until(lambda: is_in(replica, b"master_link_status:up") and is_in(primary, b"state=online"), "a replica")
    primary.client()("FAILOVER")
    wait_until(lambda: is_in(replica, b"role:master") and is_in(primary, b"master_link_status:up"), "the failover")


def removed_directories_held_by(process):
    names = []
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            names.append(descriptor.readlink().name)
    return [name for name in names if name.startswith("work-") and name.endswith("(deleted)")]


@needs_valkey
@pytest.mark.parametrize("delay", ["paused", "cut off", "killed"])
def test_a_valkey_that_fails_over_and_back_gets_what_its_replica_expired(make_cluster, tmp_path, delay):
    """It keeps its run id, its mode and its connections."""
    cluster, seen = make_cluster(logs=1, nodes=1), set()
    client, flags = cluster.client(), ["--repl-diskless-sync-delay", 0]
    with RedisServer(tmp_path / "first", flags) as first, RedisServer(tmp_path / "second", flags) as second:
        second.client()("REPLICAOF", "127.0.0.1", first.port)
        wait_until(lambda: b"master_link_status:up" in second.client()("INFO", "replication"))
        gate, target = Gate(first.port), first.client()
        with exporter(cluster, gate.address, tmp_path) as export:
            await_output(export, "following")
            client.pipeline(EARLY)
            await_target(client, target)
            export.kill() if delay == "killed" else export.pause()
            write_late(client)
            wait_until(lambda: not target("EXISTS", "login"))
            fail_over(first, second)
            wait_until(lambda: not second.client()("EXISTS", "cart", "login"))  # which removes them
            wait_until(lambda: not second.client()("EXISTS", "pass") and second.client()("HLEN", "bag") == 1)
            fail_over(second, first)
            if delay == "cut off":
                target("CLIENT", "KILL", "TYPE", "normal")
            gate.judge = lambda transaction: look(first, seen)
            export.start() if delay == "killed" else export.resume()
            wait_until(lambda: target("LRANGE", "cart", 0, -1) == [b"old", b"new"], "the whole list")
            await_output(export, "following", 2)
            assert not removed_directories_held_by(export)
            finish(export)
        if delay != "paused":  # or else one transaction runs before the export can know
            assert seen == {((), None, None), ((b"old", b"new"), b"101", b"1")}
        assert without_bookmark(target) == held(cluster)


def test_a_run_that_ended_inside_an_entry_leaves_no_write_to_build_on_nothing(make_cluster, server, tmp_path):
    """Pipelined writes nearly always share an entry, and the large one ends a transaction."""
    cluster, gate, seen, struck = make_cluster(logs=1, nodes=1), Gate(server.port), set(), threading.Event()
    client, target = cluster.client(), server.client()
    write(client, "SET", "picture", "x" * 2_200_000)

    def stop_at_the_late_write(transaction):
        if b"\nnew\r" not in transaction:
            return PASS
        export.kill()
        struck.set()
        return LOSE_REQUEST

    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        gate.judge = stop_at_the_late_write
        client.pipeline(EARLY)
        await_target(client, target)
        late = [("BITOP", "NOT", "negative", "picture"), ("MULTI",), *LATE, ("EXEC",), ("RPUSH", "sales", 1)]
        if client.pipeline(late)[-2][1] == 0:
            pytest.skip("the machine is too slow: the key has expired here too")
        assert struck.wait(60)
        target("CONFIG", "SET", "import-mode", "no")
        wait_until(lambda: not target("EXISTS", "cart", "login") and target("HGET", "pass", "day") is None)
        time.sleep(0.5)  # for a sweep
        gate.judge = lambda transaction: look(server, seen)
        export.start()
        await_output(export, "following", 2)
        finish(export)
    assert seen == {((), None, None), ((b"old", b"new"), b"101", b"1")}
    assert without_bookmark(target) == held(cluster)


@pytest.mark.parametrize("rule", ["-config", "-client"])
def test_a_target_that_refuses_the_mode_gets_its_keys_again(make_cluster, redis_server, tmp_path, rule):
    cluster, target = make_cluster(logs=1, nodes=1), redis_server.client()
    client = cluster.client()
    target("ACL", "SETUSER", "default", rule)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        assert "by its own clock" in export.output()
        client.pipeline(EARLY[:2])
        await_target(client, target)
        export.pause()
        assert client.pipeline(LATE[:2]) == [2, 1]
        wait_until(lambda: not target("EXISTS", "cart"))
        export.resume()
        wait_until(lambda: target("LRANGE", "cart", 0, -1) == [b"old", b"new"])
    if rule == "-client":
        assert b"yes" not in target("CONFIG", "GET", "import-mode")
