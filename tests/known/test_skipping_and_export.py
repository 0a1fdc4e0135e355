"""Known faults of --skip and of what it costs, and of exports."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error, Process, RedisServer, lockstep, wait_until


@pytest.mark.xfail(reason="its reply waits for a notice, and only 1 MB may wait for over 400 ms", strict=False)
def test_a_large_transaction_that_watches_a_missing_key_outlasts_a_short_stall(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    cluster.client()("SET", "blob", "x" * 2_000_000)
    end = time.monotonic() + 5

    def meets_doubt():
        client = cluster.client()
        while time.monotonic() < end:
            reply = client.pipeline([("WATCH", "lock"), ["MULTI"], ("GET", "blob"), ("INCR", "gold"), ["EXEC"]])[-1]
            if isinstance(reply, Error) and reply.prefix == "INDOUBT":
                return True
        return False

    with ThreadPoolExecutor(4) as pool:
        doubts = [pool.submit(meets_doubt) for _ in range(4)]
        while time.monotonic() < end:
            time.sleep(0.25)
            cluster.logs[0].signal(signal.SIGSTOP)
            time.sleep(0.6)
            cluster.logs[0].signal(signal.SIGCONT)
    assert not any(doubt.result() for doubt in doubts)


@pytest.mark.xfail(reason="the definition of `server` is one local too many", strict=False)
def test_redis_loads_an_export_with_a_library_that_uses_server_hides_redis_and_has_200_locals(cluster, tmp_path):
    variables = "local redis " + " ".join(f"local v{number}" for number in range(199))
    cluster.client()("FUNCTION", "LOAD", f"#!lua name=l\n{variables} server.register_function('f', function() end)")
    (tmp_path / "redis").mkdir()
    lockstep("export", *cluster.admin_flags, "--to", tmp_path / "redis/dump.rdb", check=True)
    with Process(RedisServer(tmp_path / "redis").command, tmp_path / "redis.log") as redis:
        wait_until(lambda: "DB loaded" in redis.output() or not redis.running)
        assert "DB loaded" in redis.output()


@pytest.mark.xfail(reason="only the variable is renamed", strict=False)
def test_redis_runs_an_exported_function_that_finds_server_in_the_globals(cluster, tmp_path):
    library = "#!lua name=l\nredis.register_function('f', function() return _G.server.call('PING') end)"
    cluster.client()("FUNCTION", "LOAD", library)
    (tmp_path / "redis").mkdir()
    lockstep("export", *cluster.admin_flags, "--to", tmp_path / "redis/dump.rdb", check=True)
    with RedisServer(tmp_path / "redis") as redis:
        assert redis.client().ask("FCALL", "f", 0) == "PONG"
