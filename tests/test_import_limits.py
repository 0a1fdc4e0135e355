"""An import finds what the cluster would refuse before it changes anything."""

import os

import pytest

from datasets import contents
from harness import PROGRAM, Process, lockstep, wait_until
from importing import addresses, held


@pytest.fixture
def importing(make_cluster, redis_server):
    """Gives a small cluster that has one key, and a function that imports the Redis into it with --flush."""

    def make(*node_flags):
        cluster = make_cluster(logs=1, nodes=1, node_flags=node_flags)
        wait_until(lambda: cluster.client()("SET", "mine", 1))

        def run(*flags):
            redis_server.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
            return lockstep("import", "--from", redis_server.address, "--to", addresses(cluster), "--flush", *flags)

        return cluster, run

    return make


def test_a_key_that_passes_the_work_limit_is_named_first(importing, redis_server):
    cluster, run = importing("--memory", "64mb")
    wait_until(lambda: cluster.client()("CONFIG", "SET", "work-limit-bytes", "8mb"))
    redis_server.client().pipeline([("ZADD", "board", 1, os.urandom(4_760_000)), ("SET", "other", 1)])
    refused = run()
    assert refused.returncode == 1 and "board" in refused.stderr and "too much work" in refused.stderr
    assert cluster.client()("KEYS", "*") == [b"mine"]
    assert run("--skip-unsupported").returncode == 0
    assert cluster.client()("KEYS", "*") == [b"other"]


def test_pieces_keep_to_a_lowered_work_limit(importing, redis_server):
    cluster, run = importing()
    source, client = redis_server.client(), cluster.client()
    words = [os.urandom(8) for _ in range(6000)]
    source("ZADD", "board", *(word for pair in enumerate(words) for word in pair))
    source.pipeline([(command, command, *words) for command in ("SADD", "HSET", "RPUSH")])
    source.pipeline([("XADD", "events", "*", "field", word) for word in words[:1000]])
    source.pipeline(
        [("XGROUP", "CREATE", "events", "g", 0), ("XREADGROUP", "GROUP", "g", "c", "STREAMS", "events", ">")]
    )
    source("SET", "long", os.urandom(2_000_000))
    wait_until(lambda: client("CONFIG", "SET", "work-limit-units", 1000, "work-limit-bytes", "1mb"))
    result = run()
    assert result.returncode == 0, result.stderr
    wait_until(lambda: client("CONFIG", "SET", "work-limit-units", 1_000_000, "work-limit-bytes", "48mb"))
    assert held(cluster) == contents(source)


def test_a_source_that_the_cluster_cannot_hold_changes_nothing(importing, redis_server):
    cluster, run = importing("--disk", "64mb")
    source = redis_server.client()
    source.pipeline([("SETRANGE", key, 0, b"x" * 1_000_000) for key in range(36)])
    refused = run()
    assert refused.returncode == 1 and "Raise --disk" in refused.stderr
    assert cluster.client()("KEYS", "*") == [b"mine"]
    source("DEL", *range(4))
    assert run().returncode == 0
    assert cluster.client()("DBSIZE") == 32


def test_a_library_that_the_cluster_cannot_hold_changes_nothing(importing, redis_server):
    cluster, run = importing("--disk", "64mb")
    source = "#!lua name=large\nredis.register_function('f', function() end) --" + "x" * 3_000_000
    redis_server.client()("FUNCTION", "LOAD", source)
    refused = run()
    assert refused.returncode == 1 and "name=large" in refused.stderr
    assert cluster.client()("KEYS", "*") == [b"mine"]


def test_an_import_that_others_leave_no_room_says_so_and_can_be_finished(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"]), redis_server.client()
    others = {f"other:{number}": os.urandom(1_000_000) for number in range(20)}
    for key in range(20):
        source("RPUSH", key, *(os.urandom(10_000) for _ in range(100)))
    source("CONFIG", "SET", "repl-diskless-sync-delay", 600)
    command = ("import", "--from", redis_server.address, "--to", addresses(cluster), "--replace")
    with Process([PROGRAM, *command], tmp_path / "import.log") as stopped:
        wait_until(lambda: b"wait_bgsave" in source("INFO", "replication"))  # it has seen how much room there is
        for key, value in others.items():
            wait_until(lambda: cluster.client()("SET", key, value))
        source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        assert stopped.wait() == 1 and "imported" not in stopped.output()
    assert all(words in stopped.output() for words in ("OOM", "incomplete", "again with --replace"))
    for key, value in others.items():
        assert wait_until(lambda: cluster.client()("STRICT", "GET", key)) == value
    wait_until(lambda: cluster.client()("DEL", *others) >= 0)
    lockstep(*command, check=True)
    assert held(cluster) == contents(source)


def test_one_that_they_have_left_none_beforehand_is_refused_and_can_be_run_again(make_cluster, redis_server):
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"]), redis_server.client()
    others = {f"other:{number}": os.urandom(1_000_000) for number in range(20)}
    for key, value in others.items():
        wait_until(lambda: cluster.client()("SET", key, value))
    for key in range(20):
        source("RPUSH", key, *(os.urandom(10_000) for _ in range(100)))
    source("SAVE")
    command = ("import", "--from", redis_server.directory / "dump.rdb", "--to", addresses(cluster), "--replace")
    refused = lockstep(*command)
    assert refused.returncode == 1 and "imported" not in refused.stdout and "nothing was imported" in refused.stderr
    for key, value in others.items():
        assert wait_until(lambda: cluster.client()("STRICT", "GET", key)) == value
    wait_until(lambda: cluster.client()("DEL", *others) >= 0)
    lockstep(*command, check=True)
    assert held(cluster) == contents(source)


def test_with_replace_the_keys_that_stay_need_room_too(make_cluster, redis_server):
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=["--disk", "256mb"]), redis_server.client()

    def imported(prefix):
        source.pipeline([("FLUSHALL",), *(("SET", f"{prefix}{key}", os.urandom(100_000)) for key in range(800))])
        source("SAVE")
        return lockstep(
            "import", "--from", redis_server.directory / "dump.rdb", "--to", addresses(cluster), "--replace"
        )

    assert [imported("first").returncode for _ in range(2)] == [0, 0]
    assert "nothing was imported" in imported("second").stderr and cluster.client()("DBSIZE") == 800
