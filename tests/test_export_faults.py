"""An export's target keeps its old data and gets all the new, through lost replies, kills and its own limits."""

import os
import random
import select
import socket
import threading
import time
from contextlib import suppress

import pytest

from datasets import contents, fill
from exporting import await_output, exporter, feed, finish, without_bookmark
from harness import Error, RedisServer, free_port, wait_until
from harness.certificates import make_certificate
from harness.releases import PREVIOUS, release, set_program
from importing import addresses, held
from test_skipping import incident_on, skip

PASS, LOSE_REQUEST, LOSE_REPLY = range(3)
IS_VALKEY = "valkey" in os.environ.get("REDIS_SERVER", "")
needs_evictions = pytest.mark.skipif(IS_VALKEY, reason="Valkey evicts nothing in import mode")


class Gate:
    """Stands before a target, and asks `judge` what to do with each transaction."""

    def __init__(self, port, delay=0):
        self.port, self.delay, self.judge = port, delay, lambda transaction: PASS
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                threading.Thread(target=self.pass_on, args=(self.listener.accept()[0],), daemon=True).start()

    def pass_on(self, client):
        unsent = bytearray()
        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self.port)) as target:
            while True:
                if not (readable := select.select([client, target], [], [], 1)[0]):
                    target.sendall(unsent)  # the start of a large transaction, whose replies the export awaits
                    unsent.clear()
                    continue
                if not (data := readable[0].recv(1 << 20)):
                    return
                if readable[0] is target:
                    client.sendall(data)
                    continue
                unsent += data
                is_transaction = b"\nMULTI\r\n" in unsent
                if is_transaction and b"\nEXEC\r\n" not in unsent:
                    continue
                fate = self.judge(unsent) if is_transaction else PASS
                if fate == LOSE_REQUEST:
                    return
                time.sleep(self.delay)
                target.sendall(unsent)
                if fate == LOSE_REPLY:
                    return any(line.startswith(b"*") for line in target.makefile("rb"))
                unsent.clear()


@pytest.fixture
def pair(make_cluster):
    return lambda *flags: [make_cluster(logs=1, nodes=1, node_flags=flags) for _ in range(2)]


def write(client, *command):
    """Once, also on a busy machine."""
    once = ("ONCE", random.random(), 1, *command)
    wait_until(lambda: not isinstance(client.ask(*once), Error), command[0])


def await_target(client, target):
    write(client, "SET", "mark", mark := random.randbytes(8))
    wait_until(lambda: target.ask("GET", "mark") == mark, "the export")


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("cause", ["repair", "large effect"])
def test_a_standby_keeps_a_key_until_its_new_value_is_whole(pair, tmp_path, cause, killed):
    cluster, standby = pair()
    client, target, gate = cluster.client(), standby.client(), Gate(standby.nodes[0].port)
    members, sizes, stuck = range(20_000), [], threading.Event()
    write(client, "HSET", "credit", *(word for member in members for word in (f"user:{member}", 1)))
    write(client, "SADD", "crowd", *(f"user:{member}" for member in members))

    def measure(transaction):
        if b"user:" in transaction:
            sizes.append(min(standby.client().pipeline([("HLEN", "credit"), ("SCARD", "crowd")])))
        if killed and standby.client()("KEYS", "*:staged"):
            stuck.set()
        return LOSE_REQUEST if stuck.is_set() else PASS

    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        target("CONFIG", "SET", "work-limit-units", 5000)
        gate.judge = measure
        if cause == "repair":  # a new run cannot tell since when nothing has expired there
            export.kill()
            guest = ("HSETEX", "credit", "PX", 1, "FIELDS", 1, "guest", 1)
            client.pipeline([("MULTI",), guest, ("HINCRBY", "credit", "user:0", 1), ("EXEC",)])
            wait_until(lambda: not client("HEXISTS", "credit", "guest"))
            export.start()
            await_output(export, "following", 2)
        else:
            write(client, "SUNIONSTORE", "crowd", "crowd")
        if killed:
            assert stuck.wait(30)
            export.kill()
            killed = False
            stuck.clear()
            export.start()
            await_output(export, "following", 3 if cause == "repair" else 2)
        finish(export)
    assert len(sizes) > 2 and min(sizes) == len(members)
    target("CONFIG", "SET", "work-limit-units", 1_000_000)
    assert without_bookmark(target) == held(cluster)


@pytest.mark.parametrize("reply", [PASS, LOSE_REPLY])
def test_a_late_write_arrives_together_with_the_key_that_it_builds_on(pair, tmp_path, reply):
    cluster, standby = pair()
    client, gate, seen = cluster.client(), Gate(standby.nodes[0].port), set()

    def look(transaction):
        seen.add(tuple(standby.client(strict=True)("LRANGE", "cart", 0, -1)))
        return reply if b"once" in transaction else PASS

    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        client.pipeline([("RPUSH", "cart", "old"), ("PEXPIRE", "cart", 2000)])
        await_target(client, standby.client())
        export.pause()
        late = [("MULTI",), ("RPUSH", "cart", "new"), ("PERSIST", "cart"), ("RPUSH", "once", 1), ("EXEC",)]
        if client.pipeline(late)[-1][1] == 0:
            pytest.skip("the machine is too slow: the key has expired here too")
        wait_until(lambda: not standby.client()("EXISTS", "cart"))
        gate.judge = look
        export.resume()
        await_target(client, standby.client())
        export.kill()
        export.start()
        await_output(export, "following", 2)
        finish(export)
    assert seen <= {(), (b"old", b"new")}
    assert without_bookmark(standby.client()) == held(cluster)


@pytest.mark.parametrize("reply", ["seen", "lost", "killed"])
def test_a_command_that_failed_is_no_success_until_its_key_has_arrived(make_cluster, redis_server, tmp_path, reply):
    cluster, target, gate = make_cluster(logs=1, nodes=1), redis_server.client(), Gate(redis_server.port)
    target("CONFIG", "SET", "proto-max-bulk-len", "1mb")

    def judge(transaction):
        if b"SETBIT" not in transaction or reply == "seen":
            return PASS
        if reply == "killed":
            export.pause()
        return LOSE_REPLY

    gate.judge = judge
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        cluster.client().pipeline([("MULTI",), ("SETBIT", "seen", 10_000_000, 1), ("RPUSH", "once", 1), ("EXEC",)])
        if reply == "killed":
            wait_until(lambda: target("EXISTS", "once"))
            export.kill()
            export.start()
        assert export.wait(30) == 1 and "failed SET" in export.output()
        target("CONFIG", "SET", "proto-max-bulk-len", "512mb")
    with exporter(cluster, redis_server.address, tmp_path, "mended") as export:
        await_output(export, "following")
        finish(export)
    assert without_bookmark(target) == held(cluster)


@pytest.mark.parametrize("killed", [False, True])
def test_a_lost_reply_does_not_cost_a_copy_of_a_leaderboard(make_cluster, redis_server, tmp_path, killed):
    cluster, target, gate, sent = make_cluster(logs=1, nodes=1), redis_server.client(), Gate(redis_server.port), []

    def judge(transaction):
        sent.append(bytes(transaction))
        if b"newcomer" not in transaction or b"veteran" in transaction:
            return PASS
        if killed:
            export.pause()
        return LOSE_REPLY

    write(cluster.client(), "ZADD", "board", 1, "veteran")
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        gate.judge = judge
        write(cluster.client(), "ZINCRBY", "board", 2, "newcomer")
        wait_until(lambda: target("ZCARD", "board") == 2)
        if killed:
            export.kill()
            export.start()
            await_output(export, "following", 2)
        finish(export)
    assert b"veteran" not in b"".join(sent)
    assert without_bookmark(target) == held(cluster)


def lose_first_reply(gate, word):
    """Returns a list that gathers the transactions after it."""
    later = []

    def judge(transaction):
        if word not in transaction:
            return PASS
        gate.judge = lambda transaction: later.append(bytes(transaction)) or PASS
        return LOSE_REPLY

    gate.judge = judge
    return later


@pytest.fixture(params=["redis", "standby"])
def server(request, make_cluster):
    is_redis = request.param == "redis"
    return request.getfixturevalue("redis_server") if is_redis else make_cluster(logs=1, nodes=1).nodes[0]


def test_nor_of_a_string(make_cluster, server, tmp_path):
    cluster, gate = make_cluster(logs=1, nodes=1), Gate(server.port)
    write(cluster.client(), "SET", "names", "veteran")
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        later = lose_first_reply(gate, b"newcomer")
        write(cluster.client(), "APPEND", "names", "newcomer")
        finish(export)
    assert later and b"veteran" not in b"".join(later)
    assert without_bookmark(server.client()) == held(cluster)


def test_a_write_that_met_another_type_unseen_is_made_up_for(make_cluster, server, tmp_path):
    cluster, gate = make_cluster(logs=1, nodes=1), Gate(server.port)
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        server.client()("SET", "bag", "stray")
        lose_first_reply(gate, b"sword")
        write(cluster.client(), "RPUSH", "bag", "sword")
        finish(export)
    assert without_bookmark(server.client()) == held(cluster)


@pytest.mark.parametrize("lifetime", [(), ("EX", 3600)])
def test_a_target_whose_keys_were_deleted_is_no_success(make_cluster, server, tmp_path, lifetime):
    cluster = make_cluster(logs=1, nodes=1)
    write(cluster.client(), "SET", "gold", 1, *lifetime)
    with exporter(cluster, server.address, tmp_path) as export:
        await_output(export, "following")
        assert server.client()("DEL", "gold") == 1
        assert export.stop() == 1 and "lacks at least 1" in export.output()


@pytest.mark.parametrize(
    "change",
    [
        "SET number:0 1",
        "PERSIST compressible",
        "LSET list:300 150 other",
        "ZINCRBY zset:edges 1 d",
        "XGROUP SETID stream:3 idle $",
        "RENAME set:3 stray",
        "PFADD sketch a b c d e",
        "FUNCTION FLUSH",
        "FUNCTION DELETE greetings",
        "SWAPDB 14 15",
        "SET stray 1",
    ],
)
def test_nor_is_one_whose_values_were_changed(make_cluster, server, tmp_path, change):
    cluster = make_cluster(logs=1, nodes=1)
    fill(cluster.client(), 300)
    cluster.client().pipeline([("SELECT", 14), ("SET", "elsewhere", 2)])
    with exporter(cluster, server.address, tmp_path) as export:
        await_output(export, "following")
        server.client()("PUBLISH", "news", 1)
        finish(export)
        assert "compared" not in export.output()
        server.client()(*change.split())
        changed = contents(server.client())
        for run in 2, 3:
            export.start()
            await_output(export, "following", run)
            assert export.stop() == (change != "SET stray 1"), export.output()
    assert export.output().count("differ from the cluster's") == (0 if change == "SET stray 1" else 2)
    assert without_bookmark(server.client()).items() <= changed.items()


def test_large_values_are_compared_without_a_dump(make_cluster, server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), server.client()
    words = [b"%d" % number + b"x" * 300 for number in range(5000)]
    changes = [
        ("LSET", "list", 4000, "other"),
        ("SADD", "set", "other"),
        ("HSET", "hash", words[0], ""),
        ("ZINCRBY", "zset", 0.5, words[1]),
        ("SETBIT", "bits", 10_000_000, 1),
    ]
    cluster.client().pipeline(
        [
            ("RPUSH", "list", *words),
            ("SADD", "set", *words),
            ("HSET", "hash", *(word for field in words for word in (field, 1))),
            ("ZADD", "zset", "-inf", "last", *(word for member in words for word in (random.random(), member))),
            ("SETBIT", "bits", 200_000_000, 1),
            ("EXPIRE", "list", 3600),
        ]
    )
    with exporter(cluster, server.address, tmp_path) as export:
        await_output(export, "following")
        target("SET", "stray", 1)
        finish(export)
        assert "will be compared" in export.output()
        target.pipeline(changes)
        export.start()
        await_output(export, "following", 2)
        assert export.stop() == 1 and "5 of the keys" in export.output()
    assert b"cmdstat_dump" not in target("INFO", "commandstats")


def stream_of(key, letter):
    return [
        *(("XADD", key, f"{number}-0", "text", letter * 100_000) for number in range(1, 14)),
        ("XGROUP", "CREATE", key, "idle", 0),
        ("XGROUP", "CREATE", key, "busy", 0),
        ("XREADGROUP", "GROUP", "busy", "reader", "COUNT", 5, "STREAMS", key, ">"),
        ("XDEL", key, "3-0"),
    ]


def test_large_streams_are_compared_without_a_dump(make_cluster, server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), server.client()
    changes = [
        [("XDEL", "KEY", "2-0")],
        [("XADD", "KEY", "*", "more", 1)],
        [("XSETID", "KEY", "99-0")],
        [("XACK", "KEY", "busy", "4-0")],
        [("XCLAIM", "KEY", "busy", "other", 0, "4-0")],
        [("XCLAIM", "KEY", "busy", "reader", 0, "12-0", "FORCE")],
        [("XGROUP", "SETID", "KEY", "idle", "$")],
        [("XGROUP", "DESTROY", "KEY", "idle")],
        [("XGROUP", "DESTROY", "KEY", "busy")],
        [("EXPIRE", "KEY", 3600)],
        [("SET", "KEY", 1)],
        [("DEL", "KEY"), *stream_of("KEY", "y")],
    ]
    keys = [f"stream:{number}" for number in range(len(changes))]
    for key in keys:
        cluster.client().pipeline(stream_of(key, "x"))
    with exporter(cluster, server.address, tmp_path) as export:
        await_output(export, "following")
        target("SET", "stray", 1)
        finish(export)
        assert "will be compared" in export.output() and "could not" not in export.output()
        for key, change in zip(keys, changes, strict=True):
            for words in change:
                target(*(key if word == "KEY" else word for word in words))
        export.start()
        await_output(export, "following", 2)
        assert export.stop() == 1 and f"{len(changes)} of the keys" in export.output()
    assert b"cmdstat_dump" not in target("INFO", "commandstats")


def test_a_script_that_is_loaded_in_a_standby_is_no_write(make_cluster, tmp_path):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1)
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        standby.client()("SCRIPT", "LOAD", "return 1")
        finish(export)
        assert "compared" not in export.output()


def test_a_library_that_the_target_cannot_load_ends_the_export(make_cluster, redis_server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), redis_server.client()
    source = b"#!lua name=game\nserver.register_function('f', function() return 1 end)"
    cluster.client()("FUNCTION", "LOAD", source)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        if b"valkey_version" not in target("INFO", "server"):
            assert export.wait(30) == 1 and "failed FUNCTION" in export.output() and "server" in export.output()
            cluster.client()("FUNCTION", "LOAD", "REPLACE", source := source.replace(b"server", b"redis"))
            export.start()
        await_output(export, "following")
        finish(export)
    assert [library[-1] for library in target("FUNCTION", "LIST", "WITHCODE")] == [source]


@needs_evictions
@pytest.mark.parametrize("keeps_policy", [False, True])
def test_a_target_that_evicted_and_restarted_gets_its_keys_again(make_cluster, tmp_path, keeps_policy):
    cluster, policy = make_cluster(logs=1, nodes=1), ["--maxmemory", "1gb", "--maxmemory-policy", "volatile-lru"]
    write(cluster.client(), "RPUSH", "cart", "sword")
    write(cluster.client(), "EXPIRE", "cart", 3600)
    with RedisServer(tmp_path / "redis", policy * keeps_policy) as target:
        with exporter(cluster, target.address, tmp_path) as export:
            await_output(export, "following")
            export.kill()
            target.client()("CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", 1)
            wait_until(lambda: not target.client()("EXISTS", "cart"))
            target.client()("SAVE")
            target.kill()
            target.start()
            if keeps_policy:  # then not even a count of the keys shows it
                write(cluster.client(), "RPUSH", "cart", "shield")
            export.start()
            await_output(export, "following", 2)
            finish(export)
        assert without_bookmark(target.client()) == held(cluster)


def test_a_transaction_that_never_gets_through_is_halved(make_cluster, redis_server, tmp_path):
    cluster, gate = make_cluster(logs=1, nodes=1), Gate(redis_server.port)
    gate.judge = lambda transaction: LOSE_REQUEST if transaction.count(b"RPUSH") > 20 else PASS
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        cluster.client().pipeline([("RPUSH", "jobs", number) for number in range(100)])
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


def test_an_export_does_not_write_to_its_own_cluster(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    with exporter(cluster, addresses(cluster), tmp_path) as export:
        assert export.wait(30) == 1 and "a node of the cluster that is being exported" in export.output()
    assert cluster.client()("DBSIZE") == 0


def test_nor_by_way_of_another(pair, tmp_path):
    one, other = pair()
    with exporter(one, addresses(other), tmp_path) as out:
        await_output(out, "following")
        with exporter(other, addresses(one), tmp_path, "back") as back:
            assert back.wait(30) == 1 and "writes would go round" in back.output()


def test_nor_by_way_of_one_that_has_keys_of_its_own(pair, tmp_path):
    one, other = pair()
    with exporter(one, addresses(other), tmp_path) as out:
        await_output(out, "following")
        write(other.client(), "SET", "stray", 1)
        with exporter(other, addresses(one), tmp_path, "back") as back:
            assert back.wait(30) == 1 and "writes would go round" in back.output()
        assert one.client()("DBSIZE") == 0
        await_target(one.client(), other.client())


def test_a_first_copy_deletes_nothing_in_a_target_that_was_empty(pair, tmp_path):
    cluster, standby = pair()
    gate = Gate(standby.nodes[0].port)

    def write_before_the_copy(transaction):
        if standby.client()("DBSIZE") == 1:  # the bookmark
            write(standby.client(), "SET", "order", "paid")
        return PASS

    gate.judge = write_before_the_copy
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
    assert standby.client()("GET", "order") == b"paid"


def test_a_former_standby_is_exported_back(pair, tmp_path):
    first, standby = pair()
    for source, target in (first, standby), (standby, first):
        write(source.client(), "INCR", "moves")
        write(target.client(), "FLUSHALL")
        with exporter(source, addresses(target), tmp_path, str(source.nodes[0].port)) as export:
            await_output(export, "following")
            finish(export)
    assert first.client()("GET", "moves") == b"2"


def test_an_export_resumes_from_a_copy_that_is_past_its_bookmark(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    write(cluster.client(), "RPUSH", "bag", "early")
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        finish(export)
    write(cluster.client(), "LPOP", "empty")
    present = cluster.client()("LOCKSTEP", "POSITION")

    def saves_a_later_copy():
        with feed(cluster, tmp_path, f"feed-{random.random()}", "--from", 1) as changes:
            await_output(changes, "early")
            finish(changes)
            return int(changes.output().split("give --from")[1].split()[0]) >= present

    wait_until(saves_a_later_copy, "a later copy")
    write(cluster.client(), "RPUSH", "bag", "late")
    with exporter(cluster, redis_server.address, tmp_path, "again") as export:
        await_output(export, "following")
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


def test_a_standby_of_the_same_size_takes_every_value_as_it_is(pair, tmp_path):
    cluster, standby = pair("--memory", "64mb", "--disk", "256mb")
    client, target = cluster.client(), standby.client()
    write(client, "FUNCTION", "LOAD", "#!lua name=game\nserver.register_function('one', function() return 1 end)")
    write(client, "SETBIT", "sparse", 1_500_000_000, 1)
    for _ in range(7):
        write(client, "APPEND", "grown", random.randbytes(1 << 20))
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        finish(export)
    for question in "FUNCTION LIST WITHCODE; STRLEN sparse; GETBIT sparse 1500000000; BITCOUNT grown".split(";"):
        assert target(*question.split()) == client(*question.split())


def test_a_standby_that_is_full_gets_the_writes_before_the_deletions(pair, tmp_path):
    cluster, standby = pair("--disk", "256mb")
    client, target = cluster.client(), standby.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        write(client, "SET", "picture:0", random.randbytes(1 << 20))
        pictures = 1
        while "OOM" not in str(reply := client.ask("COPY", "picture:0", f"picture:{pictures}", "REPLACE")):
            pictures += reply == 1
        wait_until(lambda: target.ask("EXISTS", f"picture:{pictures - 1}") == 1 or not export.running, "the export")
        write(client, "DEL", *(f"picture:{number}" for number in range(pictures)))
        write(client, "SET", "order", "paid")
        finish(export)
    assert without_bookmark(target) == held(cluster)


def test_an_export_shows_a_certificate(make_cluster, tmp_path):
    cluster, port = make_cluster(logs=1, nodes=1), free_port()
    (ours, our_key), (theirs, their_key) = make_certificate(tmp_path, "ours"), make_certificate(tmp_path, "theirs")
    tls = ["--tls-port", port, "--tls-cert-file", theirs, "--tls-key-file", their_key, "--tls-ca-cert-file", ours]
    flags = ["--to-tls-ca-file", theirs, "--to-tls-cert-file", ours, "--to-tls-key-file", our_key]
    with RedisServer(tmp_path / "redis", tls) as target:
        with exporter(cluster, f"127.0.0.1:{port}", tmp_path, "export", *flags) as export:
            await_output(export, "following")
            await_target(cluster.client(), target.client())


@needs_evictions
def test_a_target_that_has_evicted_keys_is_no_success(make_cluster, redis_server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), redis_server.client()
    target("CONFIG", "SET", "maxmemory", "12mb", "maxmemory-policy", "volatile-lru")
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        while b"evicted_keys:0" in target("INFO", "stats"):
            write(cluster.client(), "SET", key := random.random(), random.randbytes(1_000_000), "EX", 3600)
            wait_until(lambda: target("EXISTS", key) or b"evicted_keys:0" not in target("INFO", "stats"))
        assert export.stop() == 1 and "has evicted keys" in export.output()


@needs_evictions
def test_nor_once_it_has_been_full_and_has_forgotten_them(make_cluster, redis_server, tmp_path):
    cluster, target, gate = make_cluster(logs=1, nodes=1), redis_server.client(), Gate(redis_server.port)

    def fill(transaction):
        redis_server.client()("CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", 1)
        return PASS

    write(cluster.client(), "SET", "session", 1, "EX", 3600)
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        for _ in range(2):  # so it has made its first check
            await_target(cluster.client(), target)
        gate.judge = fill
        assert export.wait(30) == 1 and "has evicted keys" in export.output()
    target.pipeline([("CONFIG", "SET", "maxmemory", 0), ("CONFIG", "RESETSTAT")])  # as a restart would
    with exporter(cluster, redis_server.address, tmp_path, "again") as export:
        assert export.wait(30) == 1 and "empty" in export.output().lower()


def test_an_export_finds_the_cluster_port_that_takes_writes(make_cluster, tmp_path):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=2)
    for node in standby.nodes:
        with exporter(cluster, f"127.0.0.1:{node.cluster_port}", tmp_path, str(node.port)) as export:
            await_output(export, "following")
            await_target(cluster.client(), standby.client())


def test_an_export_leaves_a_silent_node(make_cluster, tmp_path):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=3)
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        standby.nodes[0].pause()
        write(cluster.client(), "SET", "order", "paid")
        wait_until(lambda: standby.client(1).ask("GET", "order") == b"paid", "the export", 45)
        standby.nodes[0].resume()


def test_a_far_target_gets_larger_transactions(make_cluster, redis_server, tmp_path):
    cluster, gate, sizes = make_cluster(logs=1, nodes=1), Gate(redis_server.port, delay=0.1), []
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        assert export.stop() == 0
        for _ in range(60):
            write(cluster.client(), "SET", "picture", random.randbytes(500_000))
        gate.judge = lambda transaction: sizes.append(len(transaction)) or time.sleep(0.3) or PASS
        export.start()
        await_output(export, "following", 2)
        finish(export)
    assert max(sizes) > 3 << 20


def test_an_export_takes_up_a_new_password(make_cluster, redis_server, tmp_path):
    cluster, target, file = make_cluster(logs=1, nodes=1), redis_server.client(), tmp_path / "password"
    target("CONFIG", "SET", "requirepass", "old")
    file.write_text("old\n")
    with exporter(cluster, redis_server.address, tmp_path, "export", "--to-password-file", file) as export:
        await_output(export, "following")
        file.write_text("new\n")
        target.pipeline([("CONFIG", "SET", "requirepass", "new"), ("CLIENT", "KILL", "TYPE", "normal")])
        finish(export)


@pytest.mark.parametrize("by", ["RPUSH", "APPEND"])
def test_a_large_key_arrives_at_a_target_that_answers_only_small_transactions(make_cluster, redis_server, tmp_path, by):
    cluster, gate = make_cluster(logs=1, nodes=1), Gate(redis_server.port)
    gate.judge = lambda transaction: LOSE_REPLY if len(transaction) > 400_000 else PASS
    for _ in range(30):
        parts = [random.randbytes(10_000) for _ in range(100)]
        write(cluster.client(), by, "replays", *(parts if by == "RPUSH" else [b"".join(parts)]))
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


@pytest.mark.parametrize("end", ["stopped after", "killed after", "stopped before"])
def test_an_export_goes_on_only_if_it_had_not_run_the_operation(make_cluster, redis_server, tmp_path, end):
    incident, target = incident_on(None, make_cluster, tmp_path), redis_server.client()
    cluster = incident.cluster
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        if end == "stopped before":
            finish(export)
        spot = incident.crash(*cluster.nodes)
        wait_until(lambda: end == "stopped before" or not target("EXISTS", "board"))
        export.stop() if end == "stopped after" else export.kill()
    skip(spot, *cluster.nodes)
    cluster.wait_until_serving()
    flags = [] if end == "stopped after" else ["--skip", spot]
    for name in "second", "third":
        with exporter(cluster, redis_server.address, tmp_path, name, *flags) as export:
            wait_until(lambda: "following" in export.output() or not export.running)
            assert (export.stop() if export.running else export.wait()) == (0 if end == "stopped before" else 1)
            assert target("EXISTS", "board") or "skipped" in export.output()


def test_a_failed_write_is_made_up_for_after_a_reset_and_a_readers_transactions(make_cluster, redis_server, tmp_path):
    cluster, target = make_cluster(logs=1, nodes=1), redis_server.client()
    target("CONFIG", "SET", "proto-max-bulk-len", "1mb")
    cluster.client()("SET", "save", "x")
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        cluster.client()("SETRANGE", "save", 2_000_000, "y")
        assert export.wait() == 1
    target.pipeline([("CONFIG", "SET", "proto-max-bulk-len", "512mb"), ("CONFIG", "RESETSTAT")])
    target.pipeline([("MULTI",), ("GET", "save"), ("EXEC",)] * 100)
    with exporter(cluster, redis_server.address, tmp_path, "again") as export:
        await_output(export, "following")
        finish(export)
    assert target("STRLEN", "save") == 2_000_001


def test_and_after_a_reset_and_runs_that_were_killed(make_cluster, redis_server, tmp_path):
    cluster, target, gate = make_cluster(logs=1, nodes=1), redis_server.client(), Gate(redis_server.port)
    target("CONFIG", "SET", "proto-max-bulk-len", "1mb")
    cluster.client()("SET", "save", "x")
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        cluster.client()("SETRANGE", "save", 2_000_000, "y")
        assert export.wait() == 1
        target.pipeline([("CONFIG", "SET", "proto-max-bulk-len", "512mb"), ("CONFIG", "RESETSTAT")])
        gate.judge = lambda transaction: LOSE_REQUEST if b"save" in transaction else PASS
        for runs in range(2, 7):  # each raises the target's count of SET
            export.start()
            await_output(export, "following", runs)
            export.kill()
    with exporter(cluster, redis_server.address, tmp_path, "again") as export:
        await_output(export, "following")
        finish(export)
    assert target("STRLEN", "save") == 2_000_001


@pytest.mark.parametrize("first", ["this release", "previous release"])
def test_either_release_takes_over_in_the_middle_of_a_write(make_cluster, tmp_path, first):
    """One that counted a write's commands another way would add the rest of a staged value to the old one."""
    cluster, standby = make_cluster(form=False, logs=1, nodes=1), make_cluster(logs=1, nodes=1)
    set_program(release(PREVIOUS), *cluster.nodes)  # or that release could not follow it
    cluster.form()
    client, target, gate = cluster.client(), standby.client(), Gate(standby.nodes[0].port)
    write(client, "SADD", "crowd", *range(20_000))
    killed, heir = exporter(cluster, gate.address, tmp_path), exporter(cluster, addresses(standby), tmp_path, "heir")
    (heir if first == "this release" else killed).command[0] = release(PREVIOUS)
    with killed:
        await_output(killed, "following")
        target("CONFIG", "SET", "work-limit-units", 5000)
        gate.judge = lambda _: LOSE_REQUEST if standby.client()("KEYS", "*:staged") else PASS
        write(client, "SUNIONSTORE", "crowd", "crowd")
        wait_until(lambda: target("KEYS", "*:staged"))
        killed.kill()
    with heir:
        await_output(heir, "following")
        target("CONFIG", "SET", "work-limit-units", 1_000_000)
        finish(heir)
    assert without_bookmark(target) == held(cluster)
