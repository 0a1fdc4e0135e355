"""In a restore with --skip, a write that had come to nothing stays so, though it now meets other data."""

import hashlib
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PROGRAM, lockstep, wait_until
from harness.busy_machine import outcome
from harness.poison import POISON, with_bug
from harness.releases import OUTDATED
from test_skipping import incident_on, wait_for_audit
from test_skipping_and_room import EARN, start_restored

POLL = "redis.call('INCR', 'polls') return redis.call('LPOP', 'jobs') or redis.call('ZPOPMIN', 'board')[1]"
CLAIM = "if redis.call('EXISTS', 'lock') == 1 then return redis.call('INCR', 'gold') end"


def restore_without(command, incident, make_cluster, defeated=0):
    restored = make_cluster(form=False, logs=1, nodes=1)
    directory, spots = restored.nodes[0].directory, incident.find(command)
    result = lockstep("restore", "--from", incident.backup, "--dir", directory, "--skip", spots, check=not defeated)
    assert not defeated or (result.returncode == 1 and f": {defeated}, starting with" in result.stderr)
    return start_restored(restored)


@pytest.mark.parametrize("version", [None, OUTDATED])
def test_what_found_nothing_takes_nothing(make_cluster, tmp_path, version):
    incident = incident_on(version, make_cluster, tmp_path)
    client, watcher = incident.cluster.client(), incident.cluster.client()
    client.pipeline([("RPUSH", "jobs", *"abcdefgh"), ("MSET", "lock", 1, "session", 1, "token", 1, "gold", "text")])
    client("UNLINK", "jobs", "board", "lock", "session", "token")
    client("DEL", "gold")
    idle = [
        ("LPOP", "jobs"),
        ("RPOP", "jobs", 2),
        ("ZPOPMIN", "board"),
        ("LMOVE", "jobs", "done", "LEFT", "LEFT"),
        ("BLPOP", "jobs", 0.05),
        ("ONCE", "worker", 1, "BLPOP", "jobs", 0.05),
        ("ONCE", "worker", 2, "LPOP", "jobs"),
        ("GETDEL", "lock"),
        ("LINSERT", "jobs", "BEFORE", "a", "z"),
        ("SET", "lock", 2, "XX"),
        ("EVAL", CLAIM, 0),
        ("EVAL", POLL, 0),
    ]
    assert not any(client(*command) for command in idle)
    assert "no such key" in str(client.ask("RENAME", "jobs", "done"))
    assert client.pipeline([["MULTI"], ("LPOP", "jobs"), ("INCR", "polls"), ["EXEC"]])[-1] == [None, 2]
    assert client("DEL", "session") == 0  # which promises that it is gone
    client("SET", "token", 2, "PXAT", 1)  # and so does this
    watcher("WATCH", "lock")
    assert client("ZREM", "board", "player:7") == 0
    watcher("WATCH", "board")
    assert client("ZREM", "board", "player:8") == 0
    assert watcher.pipeline([["MULTI"], ("INCR", "polls"), ["EXEC"]])[-1] == [3]

    restored = restore_without("unlink", incident, make_cluster)
    assert restored.pipeline([("LLEN", "jobs"), ("ZCARD", "board"), ("EXISTS", "done")]) == [8, 4998, 0]
    assert restored("MGET", "lock", "session", "token", "gold", "polls") == [b"1", None, None, None, b"3"]
    assert restored("ONCE", "worker", 2, "LPOP", "jobs") is None


def test_a_read_of_several_streams_consumes_nothing_of_one_that_it_had_found_empty(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    for stream in "ab":
        client.pipeline([("XADD", stream, number, "job", number) for number in range(1, 7)])
        client("XGROUP", "CREATE", stream, "workers", 0)
    client("XTRIM", "a", "MAXLEN", 0)
    read = ("XREADGROUP", "GROUP", "workers", "ann", "COUNT", 1)
    assert len(client(*read, "NOACK", "STREAMS", "a", "b", ">", ">")) == 1
    assert len(client(*read, "BLOCK", 50, "STREAMS", "b", "a", ">", ">")) == 1
    assert len(client(*read, "STREAMS", "a", "b", ">", 0)) == 1
    assert client("EVAL", "while redis.call(unpack(ARGV)) do end return 1", 0, *read, "STREAMS", "a", "b", ">", ">")
    restored = restore_without("xtrim", incident, make_cluster)
    ((stream, entries),) = restored("XREADGROUP", "GROUP", "workers", "bob", "STREAMS", "a", "b", ">", ">")
    assert (stream, len(entries), restored("XPENDING", "b", "workers")[0]) == (b"a", 6, 5)


def test_a_pop_passes_over_the_keys_that_it_had_found_empty(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("RPUSH", "urgent", *"abc"), ("RPUSH", "jobs", *"defghijk"), ("SET", "text", 1)])
    client("ZADD", "scores", 1, "a", 2, "b", 3, "c", 4, "d")
    client("UNLINK", "urgent", "board", "text")
    client("RPUSH", "text", "a")
    pops = [
        ("BLPOP", "urgent", "jobs", 0),
        ("ONCE", "worker", 1, "BRPOP", "none", "urgent", "urgent", "jobs", 0),
        ("LMPOP", 2, "urgent", "jobs", "LEFT", "COUNT", 2),
        ("LMPOP", 2, "urgent", "text", "LEFT"),  # which fails in the restore
        ("BZPOPMIN", "board", "scores", 0),
        ("ZMPOP", 2, "board", "scores", "MAX"),
        ("EVAL", "return redis.call('LPOP', 'urgent') or redis.call('LPOP', 'jobs')", 0),
        ("EVAL", "while redis.call('LMPOP', 2, 'urgent', 'jobs', 'LEFT') do end return 1", 0),
    ]
    assert all(client(*pop) for pop in pops)
    waiter = incident.cluster.client()
    with ThreadPoolExecutor(1) as pool:
        taken = pool.submit(waiter, "BLPOP", "urgent", "jobs", 0)
        wait_until(
            lambda: any(int(node.client().info("clients")["blocked_clients"]) for node in incident.cluster.nodes)
        )
        client("RPUSH", "jobs", "l")
    assert taken.result() == [b"jobs", b"l"]
    restored = restore_without("unlink", incident, make_cluster, defeated=2)  # the push to `text`, and the pop from it
    sizes = [("LLEN", "urgent"), ("LLEN", "jobs"), ("ZCARD", "board"), ("ZCARD", "scores")]
    assert restored.pipeline(sizes) == [3, 0, 5000, 2]


def test_a_scripts_vain_pop_stays_so_whatever_its_other_arguments(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("SET", "lease", 100), ("RPUSH", "jobs", *"abc"), ("HSET", "gifts", "ann", 1, "bob", 2)])
    client.pipeline([("XADD", "news", 1, "job", 1), ("XGROUP", "CREATE", "news", "workers", 0)])
    client("UNLINK", "lease", "jobs", "gifts", "news")
    for pop in [
        "'LMOVE', 'jobs', 'working:' .. n, 'LEFT', 'RIGHT'",
        "'LPOP', 'jobs', n",
        "'HGETDEL', 'gifts', 'FIELDS', 2, 'ann', 'eve'",
        "'XREADGROUP', 'GROUP', 'workers', n, 'STREAMS', 'news', '>'",
    ]:
        client("EVAL", f"local n = redis.call('INCR', 'lease') redis.pcall({pop})", 0)
    assert client("HGETDEL", "gifts", "FIELDS", 1, "bob") == [None]
    restored = restore_without("unlink", incident, make_cluster)
    assert restored.pipeline([("GET", "lease"), ("LLEN", "jobs"), ("HLEN", "gifts")]) == [b"104", 3, 2]
    assert restored("XPENDING", "news", "workers")[0] == 0


def test_a_vain_spop_shifts_no_later_draw(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("SADD", key, *range(100)) for key in ("gold", "codes")])
    client("UNLINK", "gold")
    for _ in range(20):
        client("EVAL", "return redis.call('SPOP', 'gold') or redis.call('SPOP', 'codes')", 0)
    restored = restore_without("unlink", incident, make_cluster)
    assert (restored("SCARD", "gold"), set(restored("SMEMBERS", "codes"))) == (100, set(client("SMEMBERS", "codes")))


def test_a_read_that_waited_in_vain_makes_its_consumer(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("XADD", "news", 1, "job", 1), ("XGROUP", "CREATE", "news", "workers", 0)])
    client("XTRIM", "news", "MAXLEN", 0)
    assert client("XREADGROUP", "GROUP", "workers", "ann", "BLOCK", 50, "STREAMS", "news", ">") is None
    restored = restore_without("xtrim", incident, make_cluster)
    assert (len(restored("XINFO", "CONSUMERS", "news", "workers")), restored("XPENDING", "news", "workers")[0]) == (
        1,
        0,
    )


def test_a_script_that_sees_more_than_its_empty_pop_keeps_its_other_writes(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("RPUSH", "jobs", *"abcdefgh"), ("SET", "coupon", 1), ("SADD", "prizes", 1, 2)])
    client("UNLINK", "jobs", "board", "coupon", "prizes")
    scripts = [
        "local n = math.max(0, c('ZCARD', 'board') - 4998) local old = c('ZPOPMIN', 'board', n)"
        " for i = 1, n do c('DEL', 'item:' .. old[2 * i - 1]) end",
        "local n, job = c('LLEN', 'jobs'), c('LPOP', 'jobs') if n > 0 then job = 'job:' .. job end",
        "c('GETDEL', 'coupon') while c('LLEN', 'jobs') > 3 do c('RPOP', 'jobs') end",
        "redis.setresp(3) for _ in pairs(c('SPOP', 'prizes', 2).set) do end",
    ]
    for script in scripts:
        client("EVAL", f"local c = redis.call {script} {EARN}", 0)
    restored = restore_without("unlink", incident, make_cluster, defeated=3)  # which now take elements
    assert restored.pipeline([("MGET", "gold", "coupon"), ("SCARD", "prizes")]) == [[b"4", b"1"], 2]


def test_no_write_is_dropped_in_silence_for_work_that_the_skip_has_added(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client("CONFIG", "SET", "work-limit-units", 2000)
    transaction = [["MULTI"], *[("ZRANGE", "board", 0, -1)] * 20, ("INCR", "gold"), ["EXEC"]]
    assert "too much work" in str(client.pipeline(transaction)[-1])
    client("UNLINK", "board")
    assert client.pipeline(transaction)[-1][-1] == 1
    spots = incident.find("unlink")
    result = lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "node", "--skip", spots)
    assert result.returncode == 1 and "pass the work limit" in result.stderr


@pytest.mark.parametrize(
    "write",
    [
        ("HSET", "board", "a", 1),
        ("SETNX", "board", 1),
        ("EVAL", "redis.call('INCR', 'board')", 0),
        ("ZADD", "board", "NX", 1, "player:7"),
        ("ZADD", "board", "GT", 1, "player:7", 1, "newcomer"),
        ("GEOADD", "board", "NX", 1, 1, "player:7"),
        ("EVAL", "redis.call('INCR', 'gold') redis.call('SETNX', 'board', 1)", 0),
        ("EVAL", "redis.call('HINCRBY', 'ann', 'boards:' .. redis.call('EXISTS', 'board'), 1)", 0),
        ("EVAL", "local c = redis.call c('ZREM', 'board', c('ZRANGE', 'board', 0, 0)[1] or 'nobody')", 0),
        ("EVAL", "redis.call('INCR', 'gold') redis.call('INCR', 'board')", 0),
    ],
)
def test_a_write_that_the_kept_data_defeats_is_named(make_cluster, tmp_path, write):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client.pipeline([("UNLINK", "board"), ("INCR", "gold"), write, ("LPOP", "board")])
    spots = incident.find("unlink")
    result = lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "node", "--skip", spots)
    assert result.returncode == 1 and f": 1, starting with {incident.find(write[0]).split(',')[-1]}." in result.stderr


def test_a_condition_that_was_unmet_at_first_or_loses_nothing_is_not_named(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    additions = [("ZADD", "board", "GT", score, "player:7") for score in (7, 9, 8)]
    incident.cluster.client().pipeline([("UNLINK", "board"), *additions])
    assert restore_without("unlink", incident, make_cluster)("ZSCORE", "board", "player:7") == b"9"


def test_the_databases_that_a_skipped_setting_added_stay(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client("CONFIG", "SET", "databases", 32, "notify-keyspace-events", "KEA")
    client.pipeline([["MULTI"], ("SELECT", 21), ["FLUSHDB"], ["EXEC"], ("SELECT", 20), ("SET", "order", "paid")])
    restored = restore_without("lockstep set", incident, make_cluster)
    assert restored.pipeline([("ZCARD", "board"), ("SELECT", 20), ("GET", "order")]) == [5000, "OK", b"paid"]
    assert restored("CONFIG", "GET", "notify-keyspace-events")[1] == b""


def test_a_request_in_parts_finds_the_script_that_the_skipped_command_loaded(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client = incident.cluster.client()
    client("EVAL", EARN, 0)
    saves = [("SET", "save", bytes(1 << 20))] * 18
    call = ("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0)
    transaction = [["MULTI"], *saves, call, ("ONCE", "saver", 1, "EXEC")]
    wait_until(lambda: isinstance(incident.cluster.client().pipeline(transaction)[-1], list))
    assert restore_without("eval", incident, make_cluster)("GET", "gold") == b"1"


def test_a_restore_before_an_operation_does_not_speak_of_skipping(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    incident.cluster.client()("UNLINK", "board")
    flags = ["--dir", tmp_path / "node", "--before", incident.find("unlink")]
    assert "skipping operation" not in lockstep("restore", "--from", incident.backup, *flags, check=True).stderr


def test_an_aborted_transaction_and_a_repeated_once_stay_without_effect(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    client, watcher = incident.cluster.client(), incident.cluster.client()
    watcher("WATCH", "board")
    client("ONCE", "admin", 1, "UNLINK", "board")
    assert watcher.pipeline([["MULTI"], ("INCR", "gold"), ["EXEC"]])[-1] is None
    first = incident.find("unlink")
    client("ONCE", "admin", 1, "UNLINK", "board")
    incident.back_up()
    incident.find = lambda command: first
    assert restore_without("unlink", incident, make_cluster).pipeline([("ZCARD", "board"), ("GET", "gold")]) == [
        5000,
        None,
    ]


def test_a_transaction_that_a_watch_left_behind_had_discarded_stays_without_effect(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    node = incident.cluster.nodes[0]
    with node.client(strict=True) as watcher:
        watcher("WATCH", "board")
        node.client()("UNLINK", "board")
    transaction = [["MULTI"], ("ZCARD", "board"), ("INCR", "gold"), ["EXEC"]]
    wait_until(lambda: "left behind" in str(node.client(strict=True).pipeline(transaction)[-1]))
    gold = node.client()("GET", "gold")
    assert restore_without("unlink", incident, make_cluster)("GET", "gold") == gold


def test_a_write_in_doubt_that_had_bounced_stays_without_effect(make_cluster, tmp_path):
    """Its node dies before it has seen the bounce, so the log has no fence for it."""
    incident = incident_on(None, make_cluster, tmp_path)
    cluster = incident.cluster
    client = cluster.client(0)
    client("FUNCTION", "LOAD", f"#!lua name=shop\nredis.register_function('pay', function() {EARN} end)")
    client("UNLINK", "board")
    heavy = ("EVAL", "for i = 1, 100000 do redis.call('EXISTS', 'none') end", 0)

    def is_logged_by_a_node_that_dies():
        doomed = cluster.client(1)
        cluster.logs[0].signal(signal.SIGSTOP)
        doomed.pipeline([["MULTI"], ("FUNCTION", "FLUSH"), heavy, ["EXEC"]])
        cluster.nodes[1].signal(signal.SIGSTOP)
        cluster.logs[0].signal(signal.SIGCONT)
        wait_until(lambda: cluster.client(0)("SET", "tick", 1))
        cluster.nodes[1].kill()
        cluster.nodes[1].start()
        cluster.wait_until_serving()
        return incident.find("function flush")

    wait_until(is_logged_by_a_node_that_dies)
    gold = wait_until(lambda: cluster.client(0)("FCALL", "pay", 0))
    assert restore_without("unlink", incident, make_cluster)("GET", "gold") == b"%d" % gold


def test_a_restore_gets_past_an_operation_that_crashes_it_and_says_what_it_cannot_know(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path)
    cluster, client = incident.cluster, incident.cluster.client()
    wait_for_audit(cluster.nodes[0])  # so that none comes soon
    client(*POISON)
    client("INCR", "gold")
    spots = incident.find("eval")
    cluster.close()

    restored = make_cluster(form=False, logs=1, nodes=1)
    command = [PROGRAM, "restore", "--from", incident.backup, "--dir", restored.nodes[0].directory, "--skip", spots]
    restore = subprocess.run([*with_bug(tmp_path), *command], capture_output=True, text=True)
    assert restore.returncode == 1 and "begins again" in restore.stderr and "is not known" in restore.stderr
    assert start_restored(restored).pipeline([("ZCARD", "board"), ("GET", "gold")]) == [5000, b"1"]


def any_write(rng):
    key, other, word = (f"k{rng.randrange(4)}" for _ in range(3))
    return rng.choice(
        [
            *[(name, key) for name in ("LPOP", "SPOP", "ZPOPMIN", "GETDEL", "INCR", "DEL", "DEL")],
            *[(name, key, word) for name in ("RPUSH", "RPUSHX", "SADD", "SETNX")],
            *[(name, key, other) for name in ("RPOPLPUSH", "RENAMENX", "COPY")],
            ("ZADD", key, 1, word),
            ("SET", key, 1, rng.choice(["NX", "XX", "GET"])),
            ("XGROUP", "CREATE", key, "workers", 0, "MKSTREAM"),
            ("XADD", key, "NOMKSTREAM", "*", "job", word),
            ("XREADGROUP", "GROUP", "workers", word, "STREAMS", key, ">"),
            ("EVAL", "redis.call('INCR', 'polls') return redis.pcall('LPOP', KEYS[1])", 1, key),
            ("EVAL", "return redis.call('SPOP', KEYS[1], 2)", 1, key),
        ]
    )


def any_write_of_two_keys(rng):
    key, other = (f"k{rng.randrange(4)}" for _ in range(2))
    rotate = "for i = 1, 2 do redis.pcall('LMPOP', 2, KEYS[1], KEYS[2], 'LEFT') redis.pcall('RPUSH', KEYS[i], i) end"
    pops = [
        ("LMPOP", 2, key, other, "LEFT"),
        ("ZMPOP", 2, key, other, "MIN"),
        ("XREADGROUP", "GROUP", "workers", "ann", "COUNT", 1, "STREAMS", key, other, ">", rng.choice([">", 0])),
        ("EVAL", "return redis.call('LPOP', KEYS[1]) or redis.call('LPOP', KEYS[2])", 2, key, other),
        ("EVAL", rotate, 2, key, other),
    ]
    return rng.choice(pops) if rng.random() < 0.3 else any_write(rng)


@pytest.mark.parametrize("any_write", [any_write, any_write_of_two_keys])
def test_skipping_what_made_no_difference_gives_the_clusters_data(make_cluster, tmp_path, any_write):
    incident = incident_on(None, make_cluster, tmp_path)
    client, rng = incident.cluster.client(), random.Random(1)
    client("UNLINK", "none")

    def send(*commands):
        nonlocal client
        if {getattr(reply, "prefix", "") for reply in client.pipeline(commands)} & {"TRYAGAIN", "NOTRUN", "INDOUBT"}:
            client = incident.cluster.client()  # a connection that has been refused takes no more writes

    for number in range(1, 3000):
        once = ("ONCE", "worker", number) if rng.random() < 0.3 else ()
        if rng.random() < 0.2:
            send(("WATCH", "k0"), any_write(rng), ["MULTI"], any_write(rng), any_write(rng), (*once, "EXEC"))
        else:
            send((*once, *any_write(rng)))
        if number % 20 == 0:  # keeps what the keys hold, and frees them for other types
            send(*[("RENAME", f"k{key}", f"kept:{number}:{key}") for key in range(4)])
    assert outcome(client, "SET", "last", 1) == "OK"  # behind any write in doubt
    restored = restore_without("unlink", incident, make_cluster)
    assert restored("LOCKSTEP", "DIGEST")[1] == client("LOCKSTEP", "DIGEST")[1]
