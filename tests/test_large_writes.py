"""Exports and imports pass each write on whole, however large, or not at all. The receiver's feed shows its writes."""

import itertools
import random
import threading

import pytest

from datasets import contents
from exporting import await_output, exporter, feed, finish, lines_of, without_bookmark
from harness import PROGRAM, Process, wait_until
from importing import addresses, cut_over, held, start_following
from test_export_faults import LOSE_REPLY, LOSE_REQUEST, PASS, Gate, write

MANY = [("SET", number, 1) for number in range(10_000)]
SMALL = ["--memory", "64mb"]  # which takes 4.8 MB in a transaction
JOB = """redis.call('RPUSH', 'first', 1)
    for i = 1, 60 do redis.call('SET', 'page:' .. i, string.rep('x', 100000)) end %s
    redis.call('RPUSH', 'last', 1)"""


def transaction(commands):
    return [("MULTI",), ("RPUSH", "first", 1), *commands, ("RPUSH", "last", 1), ("EXEC",)]


def assert_one_write(changes):
    def lines_with(key):
        return [number for number, line in enumerate(lines_of(changes)) if any(key in c for c in line["commands"])]

    last = wait_until(lambda: lines_with("last"), "the last change")
    assert lines_with("first") == last and len(last) == 1


@pytest.fixture
def clusters(make_cluster):
    return make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1, node_flags=SMALL)


@pytest.mark.parametrize(
    "more",
    [
        pytest.param("", id="plain"),
        pytest.param("redis.call('FLUSHALL') redis.call('SET', 'left', string.rep('y', 1100000))", id="flush"),
        pytest.param("redis.call('SWAPDB', 0, 1) redis.call('SELECT', 2)", id="swap"),
    ],
)
def test_a_standby_gets_a_large_write_whole(clusters, tmp_path, more):
    cluster, standby = clusters
    with feed(standby, tmp_path, "feed") as changes, exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(changes, "printing")
        await_output(export, "following")
        write(cluster.client(), "EVAL", JOB % more, 0)
        finish(export)
        assert "compared" not in export.output()
        assert_one_write(changes)
    assert without_bookmark(standby.client()) == held(cluster)


@pytest.mark.parametrize("fault", ["lost request", "lost reply", "killed before", "killed after"])
@pytest.mark.parametrize("step", [b"page:30\r", b"COMMIT"])
def test_and_once_through_faults(clusters, tmp_path, step, fault):
    cluster, standby = clusters
    gate, struck, seen = Gate(standby.nodes[0].port), threading.Event(), set()

    def judge(requests):
        seen.add(standby.client()("EXISTS", "first", "page:1", "last"))
        if struck.is_set() or step not in requests or b":commands" not in requests:
            return PASS
        if fault.startswith("killed"):
            export.pause()
        struck.set()
        return LOSE_REQUEST if fault in ("lost request", "killed before") else LOSE_REPLY

    gate.judge = judge
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        write(cluster.client(), "EVAL", JOB % "", 0)
        assert struck.wait(30)
        if fault.startswith("killed"):
            export.kill()
            export.start()
            await_output(export, "following", 2)
        finish(export)
    assert seen <= {0, 3}
    assert without_bookmark(standby.client()) == held(cluster)


def test_a_standby_whose_limits_forbid_a_write_gets_none_of_it(clusters, tmp_path):
    cluster, standby = clusters
    standby.client()("CONFIG", "SET", "work-limit-units", 5000)
    with feed(standby, tmp_path, "feed") as changes, exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(changes, "printing")
        await_output(export, "following")
        cluster.client().pipeline(transaction(MANY))
        assert export.wait(30) == 1 and "Raise its work-limit-units" in export.output()
        assert standby.client()("DBSIZE") == 1  # the bookmark
        standby.client()("CONFIG", "SET", "work-limit-units", 0)
        export.start()
        await_output(export, "following", 2)
        finish(export)
        assert_one_write(changes)
    assert without_bookmark(standby.client()) == held(cluster)


def test_nor_does_one_that_has_no_room(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    standby = make_cluster(logs=1, nodes=1, node_flags=[*SMALL, "--disk", "256mb"])
    target = standby.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        write(target, "SET", "picture:0", random.randbytes(1 << 20))
        pictures = 1
        while "OOM" not in str(reply := target.ask("COPY", "picture:0", f"picture:{pictures}", "REPLACE")):
            pictures += reply == 1
        write(cluster.client(), "EVAL", JOB.replace("60", "150") % "", 0)
        assert export.wait(30) == 1 and "Raise --disk" in export.output()
    assert standby.client()("DBSIZE") == pictures + 1


def test_nor_does_a_server_that_hangs_up_on_it(make_cluster, redis_server, tmp_path):
    cluster, gate = make_cluster(logs=1, nodes=1), Gate(redis_server.port)
    gate.judge = lambda requests: LOSE_REQUEST if len(requests) > 1 << 20 else PASS
    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        write(cluster.client(), "EVAL", JOB.replace("60", "15") % "", 0)
        assert export.wait(30) == 1 and "Raise its client-query-buffer-limit" in export.output()
        assert redis_server.client()("DBSIZE") == 1
        gate.judge = lambda requests: PASS
        export.start()
        await_output(export, "following", 2)
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


def test_an_import_keeps_a_large_transaction_whole(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    pages = [("SET", f"page:{number}", "x" * 1_000_000) for number in range(30)]
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        source.pipeline(transaction([*pages, ("SELECT", 1), *MANY]))
        cut_over(importer)
        assert_one_write(changes)
    assert held(cluster) == contents(source)


def test_or_ends_if_the_limits_forbid_it(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    cluster.client()("CONFIG", "SET", "work-limit-units", 5000)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        redis_server.client().pipeline(transaction(MANY))
        assert importer.wait(30) == 1 and "Raise its work-limit-units" in importer.output()
    assert cluster.client()("DBSIZE") == 0


@pytest.mark.parametrize("flags", [[], ["--replace"]], ids=["alone", "shared"])
@pytest.mark.parametrize("size", ["transaction", "staged"])
def test_an_import_does_not_repeat_a_write_whose_large_reply_is_lost(make_cluster, redis_server, tmp_path, size, flags):
    """Clients use the names that the write has freed. Its first try is undone for one key, which must be mended."""
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=SMALL), redis_server.client()
    client, gate, tries = cluster.client(), Gate(cluster.nodes[0].port), itertools.count()
    source.pipeline([("MSET", "deleted", 1, "gold", 1), *[("RPUSH", "emptied", "x" * 400_000)] * 3])
    pages = [("SET", f"page:{number}", "x" * 100_000) for number in range(60 if size == "staged" else 0)]

    def judge(requests):
        if (b"COMMIT" if size == "staged" else b"LPOP") not in requests:
            return PASS
        if (number := next(tries)) < 2:
            return LOSE_REPLY if number == 1 else PASS
        wait_until(lambda: client.ask("EXISTS", "last") == 1, "the attempt whose reply was lost")
        write(client, "MSET", "deleted", "mine", "emptied", "mine")
        return PASS

    gate.judge = judge
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", gate.address, "--follow", *flags]
    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer:
        await_output(importer, "following")
        client.pipeline([("DEL", "gold"), ("RPUSH", "gold", "spoilt")])
        source.pipeline(transaction([("DEL", "deleted"), *[("LPOP", "emptied")] * 3, ("INCR", "gold"), *pages]))
        cut_over(importer)
    assert client("MGET", "deleted", "emptied") == [b"mine", b"mine"]
    client("DEL", "deleted", "emptied")
    assert held(cluster) == contents(source)


@pytest.mark.parametrize("flags", [[], ["--replace"]], ids=["alone", "shared"])
def test_nor_does_it_write_those_keys_again(make_cluster, redis_server, tmp_path, flags):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    gate, struck, later = Gate(cluster.nodes[0].port), threading.Event(), []
    source.pipeline([("RPUSH", "queue", "x" * 400_000)] * 3 + [("RPUSH", "queue", "stays")])

    def judge(requests):
        if struck.is_set():
            later.append(bytes(requests))
        elif b"LPOP" in requests:
            struck.set()
            return LOSE_REPLY
        return PASS

    gate.judge = judge
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", gate.address, "--follow", *flags]
    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer:
        await_output(importer, "following")
        source.pipeline(transaction([("LPOP", "queue")] * 3))
        cut_over(importer)
    assert later and not any(b"RESTORE" in requests for requests in later)
    assert held(cluster) == contents(source)
