"""A command that an import cannot repeat leaves readers only states that the source had, whatever its size."""

import itertools
import random
import threading
import time
from contextlib import contextmanager

import pytest

from datasets import FAR, contents
from exporting import await_output, feed, lines_of
from harness import PROGRAM, Process, wait_until
from importing import cut_over, held, start_following
from test_export_faults import Gate
from test_following import run


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(logs=1, nodes=1)


@pytest.fixture
def source(redis_server):
    return redis_server.client()


@pytest.fixture
def following(redis_server, cluster, source, tmp_path):
    """Gives a list that has the commands of each of the cluster's writes once the block has ended."""

    @contextmanager
    def follow(*flags, compares=True):
        writes = []
        with start_following(redis_server, cluster, tmp_path, *flags) as importer:
            await_output(importer, "following")
            with feed(cluster, tmp_path, "feed") as changes:
                await_output(changes, "printing")
                yield writes
                cut_over(importer)
                cluster.client().pipeline([("SET", "the end", 1), ("DEL", "the end")])
                await_output(changes, '"the end"')
        writes += [[command[1:] for command in line["commands"]] for line in lines_of(changes)]
        assert not compares or held(cluster) == contents(source)

    return follow


def assert_written_together(writes, *keys):
    places = [{n for n, write in enumerate(writes) if any(key in command[1:3] for command in write)} for key in keys]
    assert len(places[0]) == 1 and all(each == places[0] for each in places), places


@pytest.mark.parametrize("pages", [0, 30], ids=["transaction", "staged"])
def test_a_command_that_the_cluster_refuses_shows_no_part_of_its_transaction(cluster, source, following, pages):
    source("SET", "gold", 1)
    with following() as writes:
        run(cluster.client(), "SET gold spoilt")
        filling = [("SET", f"page:{number}", "x" * 1_000_000) for number in range(pages)]
        source.pipeline(
            [("MULTI",), ("INCR", "gold"), ("COPY", "gold", "copy"), *filling, ("INCR", "sales"), ("EXEC",)]
        )
    assert writes[0] == [["SET", "gold", "spoilt"]]
    assert_written_together(writes[1:], "sales", "gold", "copy")


def test_nor_does_a_range_of_members_with_unequal_scores(source, following):
    chance = random.Random(1)
    source("ZADD", "mixed", *(word for name in range(60) for word in (chance.random(), f"player{name}")))
    source("ZADD", "level", *(word for name in range(60) for word in (0, f"player{name}")))
    with following() as writes:
        run(source, "MULTI; ZREMRANGEBYLEX mixed [player2 [player5; INCR sales; EXEC; WAIT 1 0")
        run(source, "ZREMRANGEBYLEX level [player2 [player5")
    assert_written_together(writes, "sales", "mixed")
    assert not any(command[:2] == ["ZADD", "level"] for write in writes for command in write)


def test_nor_does_a_claim_of_a_deleted_entry(cluster, source, following):
    """REDIS_SERVER may name a Redis 6, which keeps it pending."""
    run(source, "XADD jobs 1 a b; XGROUP CREATE jobs team 0; XREADGROUP GROUP team ann STREAMS jobs >; XDEL jobs 1")
    with following(compares=False) as writes:  # which would take commands of Redis 7
        run(source, "MULTI; XCLAIM jobs team bob 0 1; INCR sales; EXEC")
    assert_written_together(writes, "sales", "jobs")
    assert cluster.client()("XPENDING", "jobs", "team") == source("XPENDING", "jobs", "team")


@pytest.mark.parametrize("flags", [[], ["--replace"]], ids=["alone", "shared"])
def test_readers_see_only_the_sources_states_while_commands_keep_failing(cluster, source, following, flags):
    """Each transaction moves a member from one of several sets, by a range, and counts what is left."""
    boards, chance, done, seen = [f"board{number}" for number in range(5)], random.Random(2), threading.Event(), set()
    count = "local n = 0 for _, key in ipairs(KEYS) do n = n + redis.call('ZCARD', key) end "
    change = "redis.call('ZADD', ARGV[1], ARGV[2], ARGV[3]) redis.call('ZREMRANGEBYLEX', ARGV[1], '[3', '[6') "

    def read():
        client = cluster.client()
        while not done.is_set():
            seen.add(tuple(client("EVAL_RO", count + "return {n, tonumber(redis.call('GET', 'n') or 0)}", 5, *boards)))

    with following(*flags):
        reader = threading.Thread(target=read)
        reader.start()
        try:
            for _ in range(5000):
                words = chance.choice(boards), chance.random(), chance.randrange(1000)
                source("EVAL", change + count + "redis.call('SET', 'n', n)", 5, *boards, *words)
            source("WAIT", 1, 0)
        finally:
            done.set()
            reader.join()
    assert len(seen) > 2 and all(members == counted for members, counted in seen), seen


def test_the_copy_goes_on_while_commands_fail_on_new_keys_in_every_round(cluster, redis_server, source, tmp_path):
    gate, client, keys = Gate(cluster.nodes[0].port), cluster.client(), itertools.count()
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", gate.address, "--follow"]
    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer:
        await_output(importer, "following")
        gate.delay, end = 0.05, time.monotonic() + 20
        while not client("EXISTS", 500):
            assert time.monotonic() < end, "the copy stands still"
            run(source, ";".join(f"ZADD {n} 1 a 2 b; ZREMRANGEBYLEX {n} [a [a" for n in itertools.islice(keys, 25)))
            time.sleep(0.02)


@pytest.mark.parametrize("rest", ["", f"PEXPIREAT union {FAR};"], ids=["lasting", "timed"])
def test_a_value_that_is_too_much_work_for_one_write_arrives_at_once(cluster, source, following, rest):
    cluster.client()("CONFIG", "SET", "work-limit-units", 10_000)
    source("ZADD", "board", *(word for number in range(20_000) for word in (number, number)))
    with following() as writes:
        run(source, f"MULTI; ZUNIONSTORE union 1 board; {rest} INCR sales; EXEC")
    assert_written_together(writes, "sales", "union")


def fill_beside_a_foreign_key(cluster, source, keys):
    cluster.client()("SET", "foreign", 1)
    source.pipeline([("MSET", *range(2 * first, 2 * first + 2000)) for first in range(0, keys, 1000)])


def test_a_large_flush_beside_other_keys_is_one_write(cluster, source, following):
    fill_beside_a_foreign_key(cluster, source, 60_000)
    with following("--replace", compares=False) as writes:
        run(source, "MULTI; SET early 1; FLUSHALL; SET late 1; EXEC")
    (write,) = (write for write in writes if any("the end" not in command for command in write))
    assert len(write) == 60_003
    assert sorted(cluster.client()("KEYS", "*")) == [b"foreign", b"late"]


@pytest.mark.parametrize(
    "keys, units, advice", [(10_000, 20_000, "Raise its work-limit-units"), (101_000, 0, "still has them")]
)
def test_or_ends_the_import_and_deletes_nothing(cluster, redis_server, source, tmp_path, keys, units, advice):
    client = cluster.client(strict=True)
    fill_beside_a_foreign_key(cluster, source, keys)
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        source("SET", "level", 1)
        wait_until(lambda: client.ask("EXISTS", "level") == 1, "the import to catch up")
        client("CONFIG", "SET", "work-limit-units", units)
        run(source, "MULTI; SET early 1; FLUSHALL; SET late 1; EXEC")
        assert importer.wait() == 1 and advice in importer.output()
    assert client("DBSIZE") == keys + 2 and client("EXISTS", "early", "late") == 0


def test_another_clients_writes_count_beside_the_sources(cluster, source, following):
    client = cluster.client(strict=True)
    source("SET", "gold", 100)
    with following(compares=False):
        assert client("INCRBY", "gold", 10) == 110
        source("INCRBY", "gold", 1)
    assert client("GET", "gold") == b"111"
