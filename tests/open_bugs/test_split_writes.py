"""Exports and imports pass each transaction on as one write. The receiver's change feed shows what its writes were."""

import time

import pytest

from exporting import await_output, feed, lines_of
from harness import PROGRAM, ROOT, Process, RedisServer, wait_until
from importing import cut_over, start_following
from test_export_faults import PASS, Gate

from . import expect, open_bug
from .clients import insist

MANY = [("SET", number, 1) for number in range(10_000)]


def transaction(commands):
    return [("MULTI",), ("SET", "first", 1), *commands, ("EXEC",)]


@open_bug("Readers see a wrong value after SORT ... STORE while an import is far behind")
def test_nor_one_that_it_cannot_hold_back(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    insist(cluster.nodes[0], "SET", "name:1", "foreign")
    source("RPUSH", "list", 1)
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        with feed(cluster, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            importer.pause()
            source.pipeline([("SORT", "list", "GET", "name:*", "STORE", "names"), *MANY])
            importer.resume()
            cut_over(importer)
            insist(cluster.nodes[0], "SET", "end", 1)
            await_output(changes, '"end"')
            wrong = [line for line in lines_of(changes) if [0, "RPUSH", "names", "foreign"] in line["commands"]]
    expect(all([0, "RPUSH", "names", ""] in line["commands"] for line in wrong), "it was replaced later")


@open_bug("Readers see a wrong value until an import has fetched a hash whose field expired before a write arrived")
def test_an_import_shows_no_field_that_the_source_never_had(make_cluster, tmp_path, monkeypatch):
    if not (valkey := ROOT / "build/valkey/bin/valkey-server").exists():
        pytest.skip("`make valkey-test` installs Valkey")
    monkeypatch.setenv("REDIS_SERVER", str(valkey))
    cluster = make_cluster(logs=1, nodes=1)
    with (
        RedisServer(tmp_path) as server,
        feed(cluster, tmp_path, "feed") as changes,
        start_following(server, cluster, tmp_path) as importer,
    ):
        await_output(changes, "printing")
        await_output(importer, "following")
        source, field = server.client(), ("FIELDS", 1, "gold")
        source.pipeline([("HSET", "bag", "gold", 100, "gems", 5), ("HPEXPIRE", "bag", 1500, *field), ("WAIT", 1, 500)])
        importer.pause()
        assert source.pipeline(transaction([("HPERSIST", "bag", *field), ("HSET", "bag", "gems", 6)]))[-1][1] == [1]
        wait_until(lambda: not insist(cluster.nodes[0], "HEXISTS", "bag", "gold"))
        importer.resume()
        cut_over(importer)
        await_output(changes, '"gems","6"')
        late = next(line for line in changes.output().splitlines() if '"gems","6"' in line)
    expect('"gold","100"' in late, late)


@open_bug("Readers see a wrong value until an import has fetched a key that expired while a write was on its way")
def test_nor_a_value_if_its_key_expires_just_before_the_write_arrives(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    gate = Gate(cluster.nodes[0].port)

    def delay_past_the_deadline(requests):
        if b"INCR" in requests:
            wait_until(lambda: not insist(cluster.nodes[0], "EXISTS", "gold"))
        return PASS

    gate.judge = delay_past_the_deadline
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", gate.address, "--follow"]
    with (
        feed(cluster, tmp_path, "feed") as changes,
        Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer,
    ):
        await_output(changes, "printing")
        await_output(importer, "following")
        source("SET", "gold", 100, "PX", 2000)
        wait_until(lambda: insist(cluster.nodes[0], "EXISTS", "gold"))
        assert source.pipeline([("INCR", "gold"), ("PERSIST", "gold")]) == [101, 1]
        cut_over(importer)
        await_output(changes, '"101"')
        values = [[c[3] for c in line["commands"] if c[1:3] == ["SET", "gold"]][-1:] for line in lines_of(changes)]
    expect(["1"] not in values, values)


@open_bug("An import that shares its cluster applies a flush as batches of deletions", steady=True)
def test_a_sources_flush_is_one_write_also_with_a_name(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    source("MSET", *range(6000))
    with start_following(redis_server, cluster, tmp_path, "--name", "shop") as importer:
        await_output(importer, "following")
        with feed(cluster, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            source("FLUSHALL")
            cut_over(importer)
            cluster.client()("SET", "end", 1)
            await_output(changes, '"end"')
    assert cluster.client()("DBSIZE") == 1
    writes = [line for line in lines_of(changes) if not line.get("more")]
    expect(len(writes) == 2, f"{len(writes) - 1} writes")


@open_bug("Readers see a wrong value if a transaction writes to an expired key, and an import cannot hold it back")
def test_nor_what_a_transaction_builds_on_an_expired_key(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        source.pipeline([("SET", "gold", 100, "PX", 2000), ("WAIT", 1, 500)])
        importer.pause()
        assert source.pipeline([("MULTI",), ("INCR", "gold"), ("PERSIST", "gold"), ("EXEC",)])[-1] == [101, 1]
        source("SET", "more than is held back", "x" * 300_000)
        wait_until(lambda: not insist(cluster.nodes[0], "EXISTS", "gold"))
        time.sleep(0.5)  # so that the import knows of the expiry
        importer.resume()
        cut_over(importer)
        await_output(changes, '"101"')
        values = [[c[3] for c in line["commands"] if c[1:3] == ["SET", "gold"]][-1:] for line in lines_of(changes)]
    expect(["1"] not in values, values)
