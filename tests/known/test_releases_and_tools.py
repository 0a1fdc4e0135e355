"""Known faults beside an earlier release, and in what the tools write."""

import time

import pytest

from harness import Cluster, Process, RedisServer, lockstep, wait_until
from harness.releases import release


@pytest.mark.xfail(reason="behaviour 2 has to charge a scan as 0.3.0 does, which depends on the cache", strict=False)
def test_scans_past_a_low_work_limit_leave_copies_equal_during_an_upgrade(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.nodes[1].command[0] = release("0.3.0")
    try:
        cluster.form()
        client = cluster.client()
        client("MSET", *(word for number in range(2600) for word in (f"key{number}", "v")))
        client("CONFIG", "SET", "work-limit-units", 5000)
        cluster.nodes[2].stop()
        cluster.nodes[2].start()
        cluster.wait_until_serving()
        audits = client.info("lockstep")["audits_agreed"]
        wait_until(lambda: client.info("lockstep")["audits_agreed"] != audits, "an audit, so that none comes soon")
        end = time.monotonic() + 6
        while time.monotonic() < end:
            client.ask("EVAL", "return redis.call('KEYS', 'nothing')", 0)
        for writer in range(3):
            cluster.client(writer).ask("EVAL", "for i = 1, 200 do redis.call('INCR', KEYS[1]) end", 1, writer)
            assert len({repr(node.client(strict=True).ask("GET", writer)) for node in cluster.nodes}) == 1
    finally:
        cluster.close()


@pytest.mark.xfail(reason="Redis has no `server`, and refuses the whole file", strict=False)
def test_redis_loads_an_export_with_a_library_that_uses_server(cluster, tmp_path):
    client = cluster.client()
    client("FUNCTION", "LOAD", "#!lua name=shop\nserver.register_function('price', function() return 5 end)")
    client("SET", "gold", 7)
    (tmp_path / "redis").mkdir()
    lockstep("export", *cluster.admin_flags, "--to", tmp_path / "redis/dump.rdb", check=True)
    command = RedisServer(tmp_path / "redis").command  # which would itself wait a minute for an answer
    with Process(command, tmp_path / "redis.log") as redis:
        wait_until(lambda: "DB loaded" in redis.output() or not redis.running)
        assert "keys loaded: 1" in redis.output()
