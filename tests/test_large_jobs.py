"""Jobs that Valkey does in about a second run at the default settings, on nodes that are held to their memory."""

import json
import re
import time
from contextlib import closing

import pytest

from harness import Cluster, Error, free_port, wait_until
from harness.busy_machine import outcome, outcome_in_time
from test_change_feed import await_output, exporter, feed, finish
from test_operations import fetch

JOB = "i .. string.rep('j', 1000)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with closing(Cluster(tmp_path_factory.mktemp("cluster"), logs=1, nodes=2, cgroup_bytes=256 << 20)) as made:
        made.form()
        yield made


@pytest.fixture
def run(cluster):
    client = cluster.client()
    assert outcome(client, "FLUSHALL") == "OK"
    yield lambda *command: outcome(client, *command)
    cluster.agreed_digest()
    for other_cause in ("copy of the data is wrong", "needs more memory than", "no longer counts this node"):
        assert not any(other_cause in node.output() for node in cluster.nodes)


def for_each(run, count, body, step):
    for first in range(1, count + 1, step):
        assert run("EVAL", f"for i = {first}, {first + step - 1} do redis.call({body}) end", 0) is None


def test_four_boards_are_merged_into_one_of_a_million(run):
    for_each(run, 1_000_000, "'ZADD', 'week' .. i % 4, i % 977, 'p' .. i", 100_000)
    assert run("ZUNIONSTORE", "season", 4, "week0", "week1", "week2", "week3") == 1_000_000
    assert run("ZSCORE", "season", "p978") == b"1"


def test_a_month_of_bitmaps_is_combined(run):
    for_each(run, 30, "'SET', 'day' .. i, string.rep(string.char(i), 6000000)", 5)
    assert run("BITOP", "OR", "day1", *(f"day{day}" for day in range(1, 31))) == 6_000_000
    assert run("BITCOUNT", "day1") == 5 * 6_000_000


def test_a_script_changes_more_of_a_filter_than_fits_in_memory(cluster, run):
    before = int(cluster.client().info("lockstep")["overflow_bytes_written"])
    for bit in range(2):
        for_each(run, 4000, f"'SETBIT', 'filter', i * 400009 + {bit}, 1", 4000)
    cluster.nodes[1].kill()
    assert run("BITCOUNT", "filter") == 8000
    assert int(cluster.client().info("lockstep")["overflow_bytes_written"]) > before
    cluster.nodes[1].start()
    cluster.wait_until_serving()


def test_a_script_rewrites_more_keys_than_fit_in_memory(run):
    for_each(run, 140_000, f"'SET', i, {JOB}", 20_000)
    for_each(run, 140_000, "'APPEND', i, 'x'", 140_000)
    assert run("STRLEN", 140_000) == 1007


def test_thirty_thousand_similar_jobs_fall_due_together(run):
    for_each(run, 30_000, f"'ZADD', 'later', 100, {JOB}", 3000)
    move = """local due = redis.call('ZRANGE', 'later', 0, 100, 'BYSCORE')
        redis.call('ZREMRANGEBYRANK', 'later', 0, #due - 1)
        for i = 1, #due, 100 do redis.call('RPUSH', 'ready', unpack(due, i, math.min(#due, i + 99))) end"""
    assert run("EVAL", move, 0) is None
    assert run("LLEN", "ready") == 30_000


def test_a_backlog_of_old_jobs_is_removed_with_keys_that_they_never_had(run):
    for_each(run, 100_000, "'HSET', 'job:' .. i, 'data', string.rep('d', 200)", 20_000)
    for_each(run, 100_000, "'DEL', " + ", ".join(f"'job:{part}' .. i" for part in ["", *"abcdefg"]), 100_000)
    assert run("DBSIZE") == 0


def test_a_consumer_with_a_long_backlog_is_removed(run):
    run("XGROUP", "CREATE", "orders", "g", 0, "MKSTREAM")
    for_each(run, 600_000, "'XADD', 'orders', i, 'n', 1", 100_000)
    for_each(run, 600, "'XREADGROUP', 'GROUP', 'g', tostring(i % 6 > 0), 'COUNT', 1000, 'STREAMS', 'orders', '>'", 50)
    assert run("XGROUP", "DELCONSUMER", "orders", "g", "true") == 500_000
    assert run("XPENDING", "orders", "g") == [100_000, b"5001-0", b"600000-0", [[b"false", b"100000"]]]
    assert run("XGROUP", "DELCONSUMER", "orders", "g", "false") == 100_000
    assert run("XPENDING", "orders", "g")[0] == 0


@pytest.mark.parametrize("others", [0, 200_000], ids=["alone", "beside a full cache"])
def test_a_transaction_is_larger_than_a_log_entry(cluster, run, others):
    for_each(run, others, f"'SET', 'other' .. i, {JOB}", 5000)
    commands = [("MULTI",), *(("SET", key, b"%1000d" % key) for key in range(22_000)), ("EXEC",)]

    def replies():
        with cluster.client() as client:
            reply = client.pipeline(commands)[-1]
        return None if isinstance(reply, Error) and reply.prefix in ("TRYAGAIN", "INDOUBT") else reply

    assert wait_until(replies) == ["OK"] * 22_000
    assert run("DBSIZE") == 22_000 + others


def test_followers_pass_on_a_write_that_is_larger_than_their_memory(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    client, target = cluster.client(), redis_server.client()
    small = ("--memory", "64mb")
    with exporter(cluster, redis_server.address, tmp_path, "export", *small) as export:
        with feed(cluster, tmp_path, "changes", *small) as changes:
            await_output(export, "following")
            await_output(changes, "printing")
            outcome(client, "EVAL", "for i = 1, 4000 do redis.call('SET', i, string.rep('v', 20000)) end", 0)
            sizes, end = {1}, time.monotonic() + 60
            while 4001 not in sizes and time.monotonic() < end:
                sizes.add(target("DBSIZE"))
                time.sleep(0.005)
            assert sizes == {1, 4001}  # with the bookmark
            await_output(changes, "]}\n")
            assert export.peak_mb() < 128 and changes.peak_mb() < 128
            finish(changes)
        finish(export)
    (line,) = (json.loads(line) for line in changes.output().split("\n") if line.startswith("{"))
    assert line["commands"] == [[0, "SET", str(key), "v" * 20_000] for key in range(1, 4001)]


DELETE_BY_PATTERN = "for _, key in ipairs(redis.call('KEYS', 'player:*[1-5]7')) do redis.call('DEL', key) end"


@pytest.mark.parametrize(
    "job, reply",
    [(("EVAL", DELETE_BY_PATTERN, 0), None), (("SORT", "players", "BY", "player:*", "ALPHA", "STORE", "all"), 300_000)],
    ids=["script", "sort"],
)
def test_a_restarted_node_serves_through_a_job_that_a_warm_one_takes(make_cluster, job, reply):
    cluster = make_cluster(logs=1, node_flags=["--read-delay-ms", 1])
    client, restarted = cluster.client(), cluster.nodes[2]
    for first in range(0, 300_000, 500):
        players = range(first, first + 500)
        client("MSET", *(word for player in players for word in (f"player:{player}", player)))
        client("SADD", "players", *players)
    cluster.agreed_digest()
    assert restarted.stop() == 0
    restarted.start()
    restarted.wait_for("serving")
    assert outcome(client, *job) == reply
    cluster.agreed_digest()
    assert restarted.client().info("lockstep")["leases_lost"] == "0"


def test_finished_jobs_are_pruned_at_the_first_try(make_cluster):
    """As BullMQ does it when removeOnComplete is lowered. It sends no script again."""
    prune = """
        for _, id in ipairs(redis.call('ZREVRANGE', KEYS[1], 100, -1)) do
          local job = 'mail:' .. id
          if not redis.call('HMGET', job, 'parentKey', 'deid')[1] then
            redis.call('DEL', job, job .. ':logs', job .. ':dependencies', job .. ':processed', job .. ':failed',
                       job .. ':unsuccessful')
          end
        end
        return redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -101)"""
    port = free_port()
    cluster = make_cluster(logs=1, log_flags=["--http-listen", f"127.0.0.1:{port}"])

    def logged_bytes():
        return int(re.search(r"^lockstep_log_bytes_written_total (\d+)", fetch(port, "/metrics")[1], re.M)[1])

    client = cluster.client()
    for body in ("'HSET', 'mail:' .. i, 'data', string.rep('d', 200), 'finishedOn', i", "'ZADD', 'completed', i, i"):
        for_each(lambda *command: outcome(client, *command), 35_000, body, 5000)
    cluster.agreed_digest()
    before = logged_bytes()
    assert outcome_in_time(cluster, client, "EVAL", prune, 1, "completed") == 34_900
    assert logged_bytes() - before < 100_000  # it has not run dry to its end, to list them all
    assert client("DBSIZE") == 101
