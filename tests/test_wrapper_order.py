"""The wrappers in clients/ keep the order of writes, and tell a node's refusals from a script's own errors."""

import subprocess
import time

import pytest
import redis

from harness import ROOT
from libraries import installed
from lockstep_once import Lockstep
from test_wrapper_retries import run_node_js


def test_the_node_wrapper_keeps_the_order_of_refused_writes(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    command = [*installed.node(), ROOT / "tests/node/once_overtaken.js", str(cluster.nodes[0].port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
        try:
            assert script.stdout.readline() == b"ready\n"
            cluster.logs[0].pause()
            time.sleep(2.5)
            cluster.logs[0].resume()
            time.sleep(1.5)
            script.communicate(timeout=60)
        finally:
            script.kill()
    events = [int(event) for event in cluster.client()("LRANGE", "events", 0, -1)]
    assert script.returncode == 0 and sorted(events) == list(range(len(events)))
    assert events == sorted(events)


@pytest.mark.parametrize("code", ["TRYAGAIN", "LOADING", "INDOUBT"])
def test_a_scripts_own_error_is_not_retried(shared_cluster, client, code):
    node, script = (
        shared_cluster.nodes[0],
        f"redis.call('INCR', 'calls') return redis.error_reply('{code} shop closed')",
    )
    with pytest.raises(redis.RedisError, match="shop closed"):
        Lockstep([node.address]).eval(script, 0)
    assert run_node_js(node, f'db.eval("{script}", 0).catch((error) => error.message)') == f"{code} shop closed"
    assert client("STRICT", "GET", "calls") == b"2"
