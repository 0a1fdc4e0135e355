"""An import that follows its source while it lags, shares the cluster with other keys, or is read from."""

import os
import random
import re
import time
from contextlib import ExitStack, contextmanager

import pytest

from datasets import FAR, contents
from exporting import await_output, feed, lines_of
from harness import PROGRAM, Process, RedisServer, free_port, lockstep, wait_until
from importing import addresses, cut_over, field_deadlines, held, start_following
from test_export_faults import PASS, Gate

FIRST, LAST = map(int, os.environ.get("FOLLOWING_SEEDS", "0-3").split("-"))
SOON_MS = 1000


@pytest.fixture
def following(shared_cluster, client, tmp_path):
    """The block runs once the snapshot is in."""

    @contextmanager
    def follow(server, *flags):
        scratch = tmp_path / f"import-{len(list(tmp_path.iterdir()))}"
        scratch.mkdir()
        with start_following(server, shared_cluster, scratch, *flags) as importer:
            wait_until(lambda: "following" in importer.output() or not importer.running)
            assert importer.running, importer.output()
            yield importer

    client("FUNCTION", "FLUSH")
    return follow


def run(source, commands):
    source.pipeline([command.split() for command in commands.split(";")])


def arrive_late(importer, source, early, late):
    """`early` sets deadlines soon. The source runs `late` at once, and the cluster after those have passed."""
    run(source, early)
    source("WAIT", 1, SOON_MS // 2)
    importer.pause()
    run(source, late)
    time.sleep(SOON_MS / 1000 + 0.5)
    importer.resume()


def needs_deadlines_on_fields(source):
    if source("COMMAND", "INFO", "HSETEX") == [None]:
        pytest.skip("REDIS_SERVER must name Valkey 9 or Redis 8")


@pytest.mark.parametrize(
    "late",
    [
        f"SET a paid XX; SET b paid XX PXAT {FAR}",
        "RPUSH todo b; LMOVE todo done LEFT RIGHT; PERSIST todo;"
        "ZINCRBY z 5 m; ZREMRANGEBYSCORE z 100 +inf; ZADD z 1 n",
        "MOVE a 1; SWAPDB 0 1; RENAME a renamed; APPEND renamed !; PERSIST renamed; SWAPDB 0 1",
    ],
    ids=["conditional", "derived", "moved"],
)
def test_late_writes_that_depend_on_a_key_with_a_deadline(redis_server, shared_cluster, following, late):
    source = redis_server.client()
    early = "SET a trial; SET b trial; RPUSH todo a; ZADD z 100 m;"
    early += ";".join(f"PEXPIRE {key} {SOON_MS}" for key in ("a", "b", "todo", "z"))
    with following(redis_server) as importer:
        arrive_late(importer, source, early, late)
        cut_over(importer)
    assert held(shared_cluster) == contents(source)


def test_writes_that_redis_may_order_as_it_likes_leave_what_the_source_has(redis_server, shared_cluster, following):
    source, chance = redis_server.client(), random.Random(1)
    names = [f"player{chance.randrange(10**6)}" for _ in range(500)]
    source("GEOADD", "places", *(word for name in names for word in (13.4, 52.5, name)))
    source("ZADD", "mixed", *(word for name in names for word in (chance.randrange(100), name)))
    source("ZADD", "level", *(word for name in names for word in (0, name)))
    source.pipeline(
        [("ZADD", f"mixed{n}", *(w for name in names[:60] for w in (chance.random(), name))) for n in range(10)]
    )
    with following(redis_server) as importer:
        run(
            source,
            "GEOSEARCHSTORE a places FROMLONLAT 13 52 BYRADIUS 500 km ASC COUNT 10;"
            "GEORADIUS places 13 52 500 km COUNT 10 STORE b; ZRANGESTORE c mixed [player3 [player7 BYLEX;"
            "ZREMRANGEBYLEX mixed [player3 [player7; ZREMRANGEBYLEX level [player3 [player7;"
            + ";".join(f"ZREMRANGEBYLEX mixed{n} [player2 [player9" for n in range(10)),
        )
        cut_over(importer)
    assert held(shared_cluster) == contents(source)


def test_a_hash_keeps_its_own_deadline_past_deadlines_on_fields(redis_server, shared_cluster, following):
    source = redis_server.client()
    needs_deadlines_on_fields(source)
    with following(redis_server) as importer:
        early = f"HSETEX session PX {SOON_MS} FIELDS 1 code 1234; PEXPIREAT session {FAR}"
        arrive_late(importer, source, early, "HSET session user ann")
        wait_until(lambda: source("HLEN", "session") == 1)
        cut_over(importer)
    assert held(shared_cluster) == contents(source)


def test_a_copy_of_a_hash_that_deadlines_on_fields_have_emptied(redis_server, shared_cluster, following):
    source = redis_server.client()
    needs_deadlines_on_fields(source)

    def has_copied_an_empty_hash():
        source("HSETEX", "offers", "PX", 5, "FIELDS", 1, "sword", 100)
        time.sleep(0.007)
        source("COPY", "offers", "staged", "REPLACE")
        return source("EXISTS", "staged") == 1 and source("HLEN", "staged") == 0

    source("SET", "live", "old")
    with following(redis_server) as importer:
        if not any(has_copied_an_empty_hash() for _ in range(50)):
            pytest.skip("this server makes no empty hashes")
        time.sleep(0.5)  # for the import to fetch that key
        source("COPY", "staged", "live", "REPLACE")
        cut_over(importer)
    assert shared_cluster.client(strict=True)("EXISTS", "live") == 0


# A letter in angle brackets stands for one of a few keys of a type, and <n> for a small number.
WRITES = (
    f"SET <s> <n>; SET <s> <n> XX; SET <s> <n> NX; SET <s> <n> KEEPTTL; SET <s> <n> PX {SOON_MS}; INCR <s>;"
    "APPEND <s> <n>; MSETNX <s> 1 <s> 2; MSET <s> 1 <s> 2; GETEX <s> PERSIST; BITOP OR <s> <s> <s>; RENAME <s> <s>;"
    "RPUSH <l> <n> <n>; LPUSHX <l> <n>; LPOP <l>; LMOVE <l> <l> LEFT RIGHT; SORT <l> STORE <l>; RENAMENX <l> <l>;"
    "SADD <u> <n> <n>; SMOVE <u> <u> <n>; SPOP <u>; SUNIONSTORE <u> <u> <u>; SDIFFSTORE <u> <u> <u>; COPY <u> <u>;"
    "ZINCRBY <z> <n> <n>; ZREMRANGEBYSCORE <z> 9 +inf; ZUNIONSTORE <z> 2 <z> <u>; COPY <z> <z> DB 1 REPLACE;"
    f"HINCRBY <h> <n> 1; HDEL <h> <n>; HSET <h> <n> 1; RENAME <h> <h>; PEXPIRE <*> {SOON_MS}; PEXPIRE <*> {SOON_MS};"
    f"PEXPIRE <*> {SOON_MS}; PERSIST <*>; PERSIST <*>; PEXPIREAT <*> {FAR} XX; DEL <*> <*>; MOVE <*> 1; SELECT 0"
).split(";")
WRITES_TO_FIELDS = (
    f"HSETEX <h> PX {SOON_MS} FIELDS 1 <n> 1; HPEXPIRE <h> {SOON_MS} FIELDS 2 <n> <n>; HPERSIST <h> FIELDS 2 <n> <n>;"
    f"HSETEX <h> FXX FIELDS 1 <n> 7; HSETEX <h> KEEPTTL FIELDS 1 <n> 2; HPEXPIREAT <h> {FAR} FIELDS 1 <n>"
).split(";")


def random_writes(chance, templates, count):
    def fill(match):
        kind = chance.choice("sluzh") if match[1] == "*" else match[1]
        return str(chance.randrange(4)) if kind == "n" else f"{kind}{chance.randrange(12)}"

    return ";".join(re.sub("<(.)>", fill, chance.choice(templates)) for _ in range(count))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
@pytest.mark.parametrize("mix", ["keys", "failures", "deadlines_on_fields"])
def test_random_writes_arrive_late_beside_stale_keys(redis_server, shared_cluster, client, following, mix, seed):
    source, chance = redis_server.client(), random.Random(seed)
    templates = [*WRITES, "SELECT 1"]
    if mix == "failures":
        templates += 3 * [
            "ZADD <z> 1 0 2 1 3 2; ZREMRANGEBYLEX <z> [0 [1",
            "MULTI; INCR n; ZREMRANGEBYLEX <z> - [1; EXEC",
        ]
    if mix == "deadlines_on_fields":
        needs_deadlines_on_fields(source)
        templates += 3 * WRITES_TO_FIELDS
    replacing = seed % 2 == 1
    if replacing:
        run(client, random_writes(chance, [write for write in WRITES if "PX" not in write and "EXP" not in write], 500))
    else:
        templates.append("SWAPDB 0 1")
    stale = held(shared_cluster)
    run(source, random_writes(chance, templates, 100))
    with following(redis_server, *(["--replace"] if replacing else [])) as importer:
        arrive_late(importer, source, random_writes(chance, templates, 300), random_writes(chance, templates, 500))
        cut_over(importer)

    def agree():
        """A hash whose last field has expired may take a while to go."""
        wanted, got = contents(source), held(shared_cluster)
        return {key: value for key, value in got.items() if key in wanted or stale.get(key) != value} == wanted

    wait_until(agree, "the cluster to have the source's keys", 30)
    for key in source("KEYS", "h*") if mix == "deadlines_on_fields" else []:
        assert field_deadlines(shared_cluster.client(strict=True), key) == field_deadlines(source, key)


def test_with_replace_the_source_neither_builds_on_other_keys_nor_removes_them(redis_server, client, following):
    source = redis_server.client()
    run(client, "CONSISTENCY STRICT; RPUSH jobs pay-ann; SET gold 100; SADD mine a; SET kept 1")
    source("SET", "flushed", 1)
    with following(redis_server, "--replace") as importer:
        run(source, "FLUSHALL; RPUSH jobs pay-bob; INCR gold; SADD theirs b; SUNIONSTORE both mine theirs")
        run(source, "SET brief 1; DEL brief kept")
        assert source("WAIT", 1, 60_000) == 1
        assert sorted(client("KEYS", "*")) == b"both gold jobs kept mine theirs".split()
        asked = [("LRANGE", "jobs", 0, -1), ("GET", "gold"), ("SMEMBERS", "both")]
        assert client.pipeline(asked) == source.pipeline(asked)
        source("SWAPDB", 0, 1)
        assert importer.wait() == 1 and "not from it" in importer.output()
    assert client("EXISTS", "mine") == 1


def test_readers_see_the_sources_transactions_whole(redis_server, client, following):
    source = redis_server.client()
    source("MSET", "ann", 0, "bob", 0)
    transfer = "for i = 1, ARGV[1] do redis.call('DECR', 'ann') end redis.call('INCRBY', 'bob', ARGV[1])"
    sizes = [37] * 2000 + [10_000] * 3
    with following(redis_server) as importer:
        importer.pause()
        source.pipeline([("EVAL", transfer, 0, size) for size in sizes])
        importer.resume()
        deadline, bob = time.monotonic() + 120, 0
        while bob < sum(sizes):
            assert time.monotonic() < deadline, importer.output()
            if isinstance(reply := client.ask("MGET", "ann", "bob"), list):
                ann, bob = map(int, reply)
                assert ann + bob == 0
        cut_over(importer)


def test_a_fetched_value_arrives_with_its_transaction(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    run(cluster.client(), "SET name:1 foreign")
    run(source, "RPUSH list 1")
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        with feed(cluster, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            run(source, "MULTI; SET first 1; SORT list GET name:* STORE names; EXEC")
            cut_over(importer)
            cluster.client()("SET", "end", 1)
            await_output(changes, '"end"')
    write, _ = (line["commands"] for line in lines_of(changes))
    assert [0, "SET", "first", "1"] in write and [0, "RPUSH", "names", ""] in write[-2:]


@pytest.mark.parametrize("early", ["SET gold 100 PX 1500", "SET old 100; PEXPIRE old 1500; RENAME old gold", None])
def test_an_import_shows_no_value_that_the_source_never_had(make_cluster, redis_server, tmp_path, early):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with feed(cluster, tmp_path, "feed") as changes:
        await_output(changes, "printing")
        source("SET", "gold", 100, "PX", 3000)  # for the snapshot
        with start_following(redis_server, cluster, tmp_path) as importer:
            await_output(importer, "following")
            run(source, f"{early or 'PING'}; SET begun 1; WAIT 1 500")
            importer.pause()
            if source.pipeline([("INCR", "gold"), ("PERSIST", "gold")]) != [101, 1]:
                pytest.skip("the machine is too slow: the key has expired in the source too")
            wait_until(lambda: not cluster.client()("EXISTS", "gold"))
            importer.resume()
            cut_over(importer)
        await_output(changes, '"101"')
    for line in lines_of(changes):
        values = [command[3] for command in line["commands"] if command[1:3] == ["SET", "gold"]]
        assert values[-1:] != ["1"], line


@pytest.mark.parametrize("removal", ["ZREM scores a", "ZREMRANGEBYLEX scores [a [a"])
def test_nor_a_part_of_a_collection_that_has_expired_here(make_cluster, redis_server, tmp_path, removal):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        run(source, f"ZADD scores 0 a 0 old; PEXPIRE scores 1500; {removal}; WAIT 1 500")
        importer.pause()
        if source.pipeline([("ZADD", "scores", 0, "new"), ("PERSIST", "scores")]) != [1, 1]:
            pytest.skip("the machine is too slow: the key has expired in the source too")
        source("SET", "filler", "x" * 300_000)
        wait_until(lambda: not cluster.client()("EXISTS", "scores"))
        importer.resume()
        cut_over(importer)
        cluster.client()("SET", "end", 1)
        await_output(changes, '"end"')
    assert cluster.client()("ZRANGE", "scores", 0, -1) == [b"new", b"old"]
    members = set()
    for line in lines_of(changes):
        for _, name, key, *words in line["commands"]:
            if key == "scores":
                changed = {"DEL": set(), "ZADD": members | set(words)}
                members = members - set(words) if name == "ZREM" else changed.get(name, members)
        assert "new" not in members or "old" in members
    assert "new" in members


def writes_until_now(changes, cluster):
    cluster.client()("SET", "end", 1)
    await_output(changes, '"end"')
    return [line["commands"] for line in lines_of(changes)][:-1]


def values_of_gold(writes):
    return [value for write in writes for value in [c[3] for c in write if c[1:3] == ["SET", "gold"]][-1:]]


def test_nor_a_value_if_its_key_expires_just_before_the_write_arrives(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    gate = Gate(cluster.nodes[0].port)

    def delay_past_the_deadline(requests):
        if b"INCR" in requests:
            wait_until(lambda: not cluster.client()("EXISTS", "gold"))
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
        wait_until(lambda: source("SET", "flows", 1) and source("WAIT", 1, 500))
        source("SET", "gold", 100, "PX", 2000)
        wait_until(lambda: cluster.client()("EXISTS", "gold"))
        assert source.pipeline([("INCR", "gold"), ("PERSIST", "gold")]) == [101, 1]
        cut_over(importer)
        assert set(values_of_gold(writes_until_now(changes, cluster))) == {"100", "101"}


def test_nor_what_a_transaction_builds_on_an_expired_key(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        wait_until(lambda: source("SET", "flows", 1) and source("WAIT", 1, 500))
        source.pipeline([("SET", "gold", 100, "PX", 2000), ("WAIT", 1, 500)])
        importer.pause()
        assert source.pipeline([("MULTI",), ("INCR", "gold"), ("PERSIST", "gold"), ("EXEC",)])[-1] == [101, 1]
        source("SET", "filler", "x" * 300_000)
        wait_until(lambda: not cluster.client()("EXISTS", "gold"))
        importer.resume()
        cut_over(importer)
        assert set(values_of_gold(writes_until_now(changes, cluster))) <= {"100", "101"}
    assert cluster.client()("GET", "gold") == b"101"


def test_nor_a_hash_that_has_lost_to_deadlines_on_fields(make_cluster, redis_server, tmp_path):
    cluster, source, field = make_cluster(logs=1, nodes=1), redis_server.client(), "FIELDS 1 gold"
    needs_deadlines_on_fields(source)
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        wait_until(lambda: source("SET", "flows", 1) and source("WAIT", 1, 500))
        run(source, f"HSET bag gold 100 gems 5; HPEXPIRE bag 1500 {field}; WAIT 1 500")
        importer.pause()
        run(source, f"MULTI; HPERSIST bag {field}; HSET bag gems 6; EXEC")
        wait_until(lambda: not cluster.client()("HEXISTS", "bag", "gold"))
        importer.resume()
        cut_over(importer)
        writes = writes_until_now(changes, cluster)
    assert cluster.client()("HMGET", "bag", "gold", "gems") == [b"100", b"6"]
    assert not [command for write in writes for command in write if command[1] in ("HDEL", "DEL")]


def test_nor_what_it_has_sorted_itself_when_it_is_far_behind(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    run(cluster.client(), "SET name:1 foreign")
    run(source, "RPUSH list 1")
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        with feed(cluster, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            importer.pause()
            run(source, "MULTI; SET first 1; SORT list GET name:* STORE names; EXEC; COPY names copy")
            source.pipeline([("SET", number, 1) for number in range(10_000)])
            importer.resume()
            cut_over(importer)
            writes = writes_until_now(changes, cluster)
    assert not [command for write in writes for command in write if "foreign" in command]
    (write,) = (write for write in writes if [0, "SET", "first", "1"] in write)
    assert [0, "RPUSH", "names", ""] in write and [0, "RPUSH", "copy", ""] in write


def test_with_replace_a_sources_flush_is_one_write(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    source("MSET", *range(6000))
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        with feed(cluster, tmp_path, "feed") as changes:
            await_output(changes, "printing")
            source("FLUSHALL")
            cut_over(importer)
            writes_until_now(changes, cluster)
    assert cluster.client()("DBSIZE") == 1
    assert len([line for line in lines_of(changes) if not line.get("more")]) == 2


def test_the_keys_of_a_command_that_fails_here_are_fetched(redis_server, shared_cluster, client, following):
    source = redis_server.client()
    source("SET", "gold", 1)
    with following(redis_server) as importer:
        run(client, "DEL gold; RPUSH gold spoilt")
        run(source, "MULTI; INCR gold; COPY gold copy; SWAPDB 0 1; EXEC")
        cut_over(importer)
    assert held(shared_cluster) == contents(source)


def test_a_deadline_that_arrives_after_it_has_passed_loses_no_key(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    source("SET", "gold", 100)
    with start_following(redis_server, cluster, tmp_path, "--replace") as importer:
        await_output(importer, "following")
        wait_until(lambda: source("WAIT", 1, 500))
        importer.pause()
        # So much lies between them that the first is answered before the second is read.
        filler = [("SET", "filler", "x" * 300_000)] * 4
        source("PEXPIRE", "gold", 1500)
        if source.pipeline([*filler, ("PERSIST", "gold")])[-1] != 1:
            pytest.skip("the machine is too slow: the key has expired in the source too")
        time.sleep(1.6)
        importer.resume()
        cut_over(importer)
    assert cluster.client()("GET", "gold") == b"100"


def test_a_transaction_stays_whole_that_fills_a_key_which_once_had_a_deadline(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with feed(cluster, tmp_path, "feed") as changes, start_following(redis_server, cluster, tmp_path) as importer:
        await_output(changes, "printing")
        await_output(importer, "following")
        run(source, "MULTI; HSET cart shield 1; PEXPIRE cart 100; HDEL cart shield; EXEC; WAIT 1 500")
        time.sleep(0.5)
        importer.pause()
        run(source, "MULTI; DECR gold; HSET cart sword 1; EXEC")
        source("SET", "filler", "x" * 300_000)
        importer.resume()
        cut_over(importer)
        cluster.client()("SET", "end", 1)
        await_output(changes, '"end"')
    (purchase,) = [write for line in lines_of(changes) if "'gold'" in (write := str(line["commands"]))]
    assert "'sword'" in purchase


def test_a_name_is_emptied_that_only_the_source_could_rename(redis_server, client, following):
    source = redis_server.client()
    run(client, "SADD foreign 1")
    run(source, "RPUSH list 1; SADD taken 1")
    with following(redis_server, "--replace") as importer:
        run(source, "MULTI; SUNIONSTORE taken foreign; SORT list STORE sorted; RENAMENX sorted taken; EXEC")
        cut_over(importer)
    assert sorted(client("STRICT", "KEYS", "*")) == [b"foreign", b"list", b"taken"]


def test_keys_in_doubt_are_fetched_behind_a_source_that_never_pauses(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    gate = Gate(cluster.nodes[0].port)
    run(cluster.client(), "SET name:1 foreign")
    run(source, "RPUSH list 1; CONFIG SET repl-diskless-sync-delay 0")
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", gate.address, "--follow", "--replace"]
    filler = ("SET", "filler", "x" * 200_000)

    def keep_busy(transaction):
        redis_server.client().pipeline([filler] * transaction.count(b"filler"))
        return PASS

    with Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer:
        await_output(importer, "following")
        gate.delay, gate.judge = 0.01, keep_busy
        source.pipeline([*[filler] * 20, "SORT list GET name:* STORE names".split(), *[filler] * 20])
        wait_until(lambda: cluster.client()("LRANGE", "names", 0, -1) == [b""], "the source's value", 20)


def test_a_claim_keeps_a_deleted_entry_pending_if_the_source_does(redis_server, client, following):
    """REDIS_SERVER may name a Redis 6.2, which does."""
    source = redis_server.client()
    run(source, "XADD jobs 1 a b; XGROUP CREATE jobs team 0; XREADGROUP GROUP team ann STREAMS jobs >; XDEL jobs 1")
    with following(redis_server) as importer:
        run(source, "XCLAIM jobs team bob 0 1")
        cut_over(importer)
    assert client("STRICT", "XPENDING", "jobs", "team") == source("XPENDING", "jobs", "team")


def test_a_source_that_has_restarted_is_not_asked_where_its_writes_end(redis_server, following):
    with following(redis_server) as importer:
        assert redis_server.client().pipeline([("INCR", "gold"), ("WAIT", 1, 60_000)]) == [1, 1]
        importer.pause()
        redis_server.client()("INCR", "gold")
        redis_server.restart()
        assert importer.stop() == 1, importer.output()


def test_a_replica_that_has_lost_its_primary_is_no_success(redis_server, following, tmp_path):
    primary = redis_server.client()
    primary("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    with RedisServer(tmp_path / "replica", ["--replicaof", "127.0.0.1", redis_server.port]) as replica:

        def link():
            return replica.client().info("replication")["master_link_status"]

        wait_until(lambda: link() == "up")
        with following(replica) as importer:
            run(primary, "CONFIG SET requirepass changed; CLIENT KILL TYPE replica; SET gold 1")
            wait_until(lambda: link() == "down")
            assert importer.stop() == 1 and "lost its primary" in importer.output()


def test_a_key_that_a_lagging_replica_hides_as_expired_is_not_lost(redis_server, shared_cluster, following, tmp_path):
    primary = redis_server.client()
    primary("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    with RedisServer(tmp_path / "replica", ["--replicaof", "127.0.0.1", redis_server.port]) as replica:
        wait_until(lambda: replica.client().info("replication")["master_link_status"] == "up")
        with following(replica) as importer:
            primary("SET", "flows", 1)  # a primary sends nothing until its replica's first report, within a second
            wait_until(lambda: shared_cluster.client()("EXISTS", "flows"))
            importer.pause()
            run(primary, f"SET a trial PX {SOON_MS}; APPEND a !; WAIT 1 {SOON_MS // 2}")
            run(primary, "CONFIG SET requirepass changed; CLIENT KILL TYPE replica; PERSIST a")
            time.sleep(SOON_MS / 1000 + 0.5)
            importer.resume()
            time.sleep(1)  # for its fetch
            # A try that has had its PSYNC refused must end too, or it goes on with SYNC, and the replica starts afresh.
            run(primary, "MULTI; ACL SETUSER default nopass; CLIENT KILL TYPE normal; EXEC; SET done 1")
            wait_until(lambda: replica.client()("EXISTS", "done"))
            cut_over(importer)
    assert held(shared_cluster) == contents(primary)


@pytest.fixture
def shards(tmp_path):
    """Two halves of the slots, with 200 keys between them. They need not know of each other."""
    with ExitStack() as stack:
        servers = []
        for half in range(2):
            flags = ["--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-require-full-coverage", "no"]
            servers.append(stack.enter_context(RedisServer(tmp_path / f"shard{half}", flags)))
            servers[half].client()("CLUSTER", "ADDSLOTSRANGE", 8192 * half, 8192 * half + 8191)
        for server in servers:
            wait_until(lambda: b"cluster_state:ok" in server.client()("CLUSTER", "INFO"))
            server.client().pipeline([("SET", key, 1) for key in range(200)])
        yield servers


def keys_of(*servers):
    return {key for server in servers for key in server.client()("KEYS", "*")}


def test_a_shard_flushes_only_its_own_keys(shards, shared_cluster, client, following):
    for shard in shards:
        shard.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        lockstep("import", "--from", shard.address, "--to", addresses(shared_cluster), check=True)
    assert (
        "of this shard's slots" in lockstep("import", "--from", shard.address, "--to", addresses(shared_cluster)).stderr
    )
    source = shards[1].client()
    source("DEL", min(keys_of(shards[1])))
    with following(shards[1], "--flush") as importer:
        assert set(client("STRICT", "KEYS", "*")) == keys_of(*shards)
        source("FLUSHALL")
        cut_over(importer)
    assert set(client("STRICT", "KEYS", "*")) == keys_of(shards[0])


def test_shards_are_followed_side_by_side(shards, client, following):
    with following(shards[0]) as first, following(shards[1]) as second:
        for shard, importer in zip(shards, (first, second)):
            shard.client()("DEL", min(keys_of(shard)))
            assert client.info("lockstep")["import_mode"] == "1"
            cut_over(importer)
        assert client("STRICT", "DBSIZE") and client.info("lockstep")["import_mode"] == "0"
        assert "slots 0-8191" in first.output() and "slots 8192-16383" in second.output()
    assert set(client("STRICT", "KEYS", "*")) == keys_of(*shards)


def test_a_shards_file_does_not_end_the_follower_of_another(shards, shared_cluster, client, following):
    shards[0].client()("SAVE")
    with following(shards[1]) as follower:
        file = shards[0].directory / "dump.rdb"
        lockstep("import", "--from", file, "--to", addresses(shared_cluster), "--replace", check=True)
        shards[1].client()("DEL", min(keys_of(shards[1])))
        cut_over(follower)
    assert set(client("STRICT", "KEYS", "*")) == keys_of(*shards)


def test_a_shard_whose_slots_have_changed_is_no_success(shards, following):
    with following(shards[0], "--replace", "--skip-unsupported") as importer:
        shards[0].client()("CLUSTER", "ADDSLOTS", 16000)
        assert importer.stop() == 1 and "moving slots" in importer.output()


@pytest.mark.parametrize(
    "steps",
    [
        "SET a part; SET new 1; FLUSHDB; MSET a {0} b {0}",
        "SET a {0}; SELECT 1; DEL gone; SET there 1; SWAPDB 1 2; SET gone 1; SELECT 0; SET b {0}",
        "SET new 1; SWAPDB 0 1; SELECT 1; FLUSHDB; SELECT 0; MSET a {0} b {0}",
    ],
)
def test_with_replace_a_transaction_that_flushes_or_swaps_is_seen_whole(redis_server, client, following, steps):
    source = redis_server.client()
    source("MSET", "a", 0, "b", 0, "old", 0)
    with following(redis_server, "--replace") as importer:
        for number in range(1, 31):
            run(source, f"MULTI; {steps.format(number)}; EXEC")

            def has_arrived():
                a, b = client("MGET", "a", "b")
                assert a == b and a is not None
                return a == b"%d" % number

            end = time.monotonic() + 60
            while not has_arrived():
                assert time.monotonic() < end, importer.output()
        cut_over(importer)
    assert contents(client) == contents(source)
