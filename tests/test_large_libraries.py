"""Libraries that do not fit in a node's cache of compiled programs together."""

import random
import time
from concurrent.futures import ThreadPoolExecutor


def load_library(client, name, prices):
    """25,000 prices take about 4 MB compiled, and the cache holds 6 MB."""
    source = f"""#!lua name={name}
    local prices = {{}} for i = 1, {prices} do prices[i] = {{i, 'item:' .. i}} end
    redis.register_function('{name}', function() return redis.call('INCR', 'calls') end)"""
    client("FUNCTION", "LOAD", source)


def test_calls_by_turns_let_other_writes_in_between_under_a_low_work_limit(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    caller, bystander = cluster.client(), cluster.client()
    for name in ("shop", "forge"):
        load_library(caller, name, 25_000)
    caller("CONFIG", "SET", "work-limit-units", 131_072)
    seen = [0]
    with ThreadPoolExecutor(1) as pool:
        calls = pool.submit(caller.pipeline, [("FCALL", "shop", 0), ("FCALL", "forge", 0)] * 30)
        while not calls.done():
            count = bystander.ask("INCRBY", "calls", 0)
            seen += [count] if isinstance(count, int) else []
            time.sleep(0.001)
    seen.append(cluster.client(strict=True)("INCRBY", "calls", 0))
    assert calls.result()[0] == 1
    assert max(after - before for before, after in zip(seen, seen[1:])) < 30


def test_many_callers_leave_the_smallest_node_within_its_memory(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, node_flags=["--memory", "64mb"], cgroup_bytes=64 << 20)
    client = cluster.client()
    client("MSET", *(word for key in range(5000) for word in (key, "v" * 100)))
    for name in "abc":
        source = f"""#!lua name={name}
        local prices = {{}} for i = 1, 25000 do prices[i] = {{i, 'item:' .. i}} end
        redis.register_function{{function_name='{name}', flags={{'no-writes'}}, callback=function(keys, args)
          local made = {{}} for i = 1, args[1] do made[i] = {{}} redis.call('GET', i % 5000) end return #prices end}}"""
        client("FUNCTION", "LOAD", source)
    end = time.monotonic() + 6

    def call(number):
        draw, answers = random.Random(number), 0
        while time.monotonic() < end:
            caller = cluster.client()
            command = draw.choice(["FCALL", "FCALL_RO"]), draw.choice("abc"), 0, draw.choice([0, 10_000, 50_000])
            answers += caller.ask(*command, number) == 25_000
            caller.close()
        return answers

    with ThreadPoolExecutor(20) as pool:
        assert sum(pool.map(call, range(20))) > 0
    assert cluster.nodes[0].running
