"""Known faults of exports."""

import pytest

from harness import Process, RedisServer, lockstep, wait_until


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
