"""What INFO, CLIENT, MONITOR and tracking report of a real node's work."""

import re
import subprocess

import pytest

from harness import wait_until

READ_THEN_WRITE = "redis.call('get', 'read'); redis.call('get', 'both'); redis.call('set', 'both', 1); return 7"


def test_monitor_shows_a_scripts_commands_once_and_on_its_own_node(cluster):
    monitors = [cluster.client(node) for node in (0, 1)]
    for monitor in monitors:
        monitor("MONITOR")
    cluster.client(0)("EVAL", "redis.call('select', 3); redis.call('set', 'k', 'v')", 0)
    for node in (0, 1):
        cluster.client(node)("ECHO", "end")
    shown = [[line.split(" ", 1)[1] for line in lines_before_echo(monitor)] for monitor in monitors]
    assert shown[0][1:] == ['[0 lua] "select" "3"', '[3 lua] "set" "k" "v"']
    assert shown[1] == []


def lines_before_echo(monitor):
    while '"ECHO"' not in (line := monitor.read()):
        yield line


@pytest.mark.parametrize("command", ["EVAL", "EVAL_RO"])
def test_tracking_follows_keys_that_a_script_does_not_declare(cluster, command):
    reader = cluster.client(0, protocol=3)
    reader("CLIENT", "TRACKING", "ON")
    reader(command, "return redis.call('get', 'hidden')", 1, "declared")
    cluster.client(1)("MSET", "declared", 1, "hidden", 1)
    assert list(reader.read()) == [b"invalidate", [b"hidden"]]


def test_a_script_that_changes_what_it_read_is_told_so(cluster):
    reader = cluster.client(0, protocol=3)
    reader("CLIENT", "TRACKING", "ON")
    assert reader("EVAL", READ_THEN_WRITE, 0) == 7
    assert list(reader.read()) == [b"invalidate", [b"both"]]


def test_a_script_too_long_to_follow_empties_the_clients_cache(cluster):
    reader = cluster.client(0, protocol=3)
    reader("CLIENT", "TRACKING", "ON")
    reader("EVAL_RO", "for i = 1, 20000 do redis.call('get', i) end", 0)
    assert list(reader.read()) == [b"invalidate", None]


def test_info_counts_hits_misses_expiry_bytes_and_cpu(cluster):
    client = cluster.client(0)
    client("SET", "k", "v" * 10000)
    client("SET", "brief", 1, "PX", 1)
    client("MGET", "k", "k", "absent")
    wait_until(lambda: client.info("stats")["expired_keys"] == "1")
    stats = client.info("stats")
    assert (stats["keyspace_hits"], stats["keyspace_misses"]) == ("2", "1")
    assert int(stats["total_net_output_bytes"]) > 20000
    assert sum(map(float, client.info("cpu").values())) > 0


def test_pfcount_follows_each_change_to_a_sketch(cluster, redis_server):
    ours, theirs = cluster.client(0), redis_server.client()
    for batch in range(60):
        for command in (["PFADD", "h", *range(batch * 100, batch * 100 + 100)], ["PFCOUNT", "h"], ["PFCOUNT", "h"]):
            assert ours(*command) == theirs(*command)


def test_redis_cli_finds_the_hot_keys_of_one_node(cluster):
    client = cluster.client()
    client.pipeline([("SET", key, 1) for key in ["first", "second", "third", *range(10_000)]])
    for start in range(0, 10_000, 500):
        turns = [[("GET", "first")] * 8 + [("MGET", "absent", "second")] * 3 + [("INCR", "third")]] * 500
        client.pipeline(command for key, turn in enumerate(turns, start) for command in [*turn, ("GET", key)])
    cli = subprocess.run(["redis-cli", "-p", str(cluster.nodes[0].port), "--hotkeys"], capture_output=True)
    assert re.findall(rb'keyname: "?(\w+)', cli.stdout)[:3] == [b"first", b"second", b"third"]
    assert client("OBJECT", "FREQ", "absent") is None
    assert cluster.client(1, strict=True)("OBJECT", "FREQ", "first") == 0


def test_client_info_has_no_field_that_go_redis_refuses(cluster):
    client = cluster.client()
    assert client("CLIENT", "INFO").endswith(b" resp=2 lib-name= lib-ver=\n")
    assert b" tot-cmds=" in client("CLIENT", "LIST")


def test_info_has_the_fields_that_dashboards_read(client):
    info = {**client.info("server"), **client.info("memory")}
    assert info["os"].startswith("Linux") and float(info["mem_fragmentation_ratio"]) == 1
    assert int(info["used_memory_peak"]) >= int(info["used_memory"]) > 0


def test_every_nodes_slow_log_names_the_write_that_stalls(cluster):
    script = "for i = 1, 200000 do redis.call('INCR', 'spins') end"
    for node in cluster.nodes:
        node.client()("CONFIG", "SET", "slowlog-log-slower-than", 5000, "slowlog-max-len", 1024)
    culprit = cluster.client(0)
    culprit("CLIENT", "SETNAME", "culprit")
    culprit("EVAL", script, 0)
    for node in cluster.nodes:
        *_, entries = node.client().pipeline([("STRICT", "GET", "spins"), ("SLOWLOG", "GET", -1)])
        (entry,) = (entry for entry in entries if entry[3][:2] == [b"EVAL", script.encode()])
        assert entry[5] == b"culprit" if node is cluster.nodes[0] else entry[4] == cluster.nodes[0].address.encode()
