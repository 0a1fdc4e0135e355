"""Scripts that can still hold up other writes."""

import os
import time
from pathlib import Path

import pytest

SCATTERED_LOOKUPS = """local t = {} for i = 1, 5e5 do t[i + 0.5] = i end
local j = 1 while true do j = (j * 1103 + t[j + 0.5]) % 499979 + 1 end"""
ERRORS_IN_A_HUGE_FUNCTION = """local block = 'if a then ' .. ('a=a '):rep(130000) .. ' end '
local f = loadstring('local a ' .. block:rep(3) .. 'return a.b') while true do pcall(f) end"""


def processor_seconds(node):
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.xfail(reason="cache misses, and the search for an error's wording, have no price", strict=False)
@pytest.mark.parametrize("script", [SCATTERED_LOOKUPS, ERRORS_IN_A_HUGE_FUNCTION], ids=["lookups", "errors"])
def test_the_work_limit_ends_a_script_within_a_lease(make_cluster, script):
    cluster = make_cluster(nodes=1, logs=1)
    before = processor_seconds(cluster.nodes[0])
    assert "too much work" in str(cluster.client(timeout=120).ask("EVAL_RO", script, 0))  # priced as a write is
    assert processor_seconds(cluster.nodes[0]) - before < 1.6


@pytest.mark.xfail(reason="a script may spend what its declared keys were given on others", strict=False)
def test_a_script_that_declares_absent_keys_walks_no_cold_chain_in_apply(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--read-delay-ms", "5"])
    cluster.client()("MSET", *(word for link in range(800) for word in (link, link + 1)))
    cluster.client()("LOCKSTEP", "DIGEST")  # makes a checkpoint
    cluster.nodes[0].restart()
    cluster.wait_until_serving()
    walker, bystander = cluster.client(), cluster.client()
    absent = [f"absent:{number}" for number in range(900)]
    walker.send("EVAL", "local key = 0 while key do key = redis.call('GET', key) end", len(absent), *absent)
    time.sleep(0.2)
    assert bystander.ask("SET", "k", "v") in ("OK", b"OK")
