"""Costly writes that are not paced, or that get the wrong answer."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error

SPIN = "local x = 0 for i = 1, ARGV[1] do x = x + i % 7 end "


def load_library(client, name, prices):
    """25,000 prices take about 4 MB compiled, and the cache of compiled programs holds 6 MB."""
    source = f"""#!lua name={name}
    local prices = {{}} for i = 1, {prices} do prices[i] = {{i, 'item:' .. i}} end
    redis.register_function('{name}', function() return #prices end)"""
    client("FUNCTION", "LOAD", source)


def seconds_to_write(client):
    start = time.monotonic()
    client.ask("SET", "bystander", 1)
    return time.monotonic() - start


@pytest.mark.xfail(reason="compiling is not charged once a call's allowance reaches the work limit", strict=False)
def test_calls_of_libraries_that_do_not_fit_the_cache_are_paced_under_a_low_work_limit(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    caller, bystander = cluster.client(), cluster.client()
    for name in ("shop", "forge"):
        load_library(caller, name, 25_000)
    caller("CONFIG", "SET", "work-limit-units", 131_072)
    with ThreadPoolExecutor(1) as pool:
        start = time.monotonic()
        calls = pool.submit(caller.pipeline, [("FCALL", "shop", 0), ("FCALL", "forge", 0)] * 30)
        longest_wait = 0
        while not calls.done():
            longest_wait = max(longest_wait, seconds_to_write(bystander))
            time.sleep(0.01)
        took = time.monotonic() - start
    assert calls.result()[0] == 25_000
    assert longest_wait < took / 3  # it waits for a few of the calls, not for all


@pytest.mark.xfail(reason="an operation is forgiven the compiling of only one stored program", strict=False)
def test_a_transaction_within_the_work_limit_runs_when_its_libraries_must_be_compiled_again(make_cluster):
    client = make_cluster(nodes=1, logs=1).client()
    for name in ("shop", "forge"):
        load_library(client, name, 15_000)
    client("CONFIG", "SET", "work-limit-units", 100_000)

    def transaction(steps):
        calls = [("FCALL", "shop", 0), ("FCALL", "forge", 0), ("EVAL", SPIN + "return 1", 0, steps)]
        return client.pipeline([("MULTI",), *calls, ("EXEC",)])[-1]

    replies = [15_000, 15_000, 1]
    steps = 5_000_000
    while "too much work" in str(transaction(steps)):
        steps = steps * 9 // 10
    assert transaction(steps) == replies
    load_library(client, "other", 25_000)  # pushes both out
    assert transaction(steps) == replies


@pytest.mark.xfail(
    reason="a write that is not refused by its deadline is in doubt, even if it never runs", strict=False
)
def test_writes_of_a_costly_crowd_that_never_ran_are_refused(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    for attempt in range(4):  # about every second one shows it
        crowd = [cluster.client() for _ in range(200)]
        keys = [f"{attempt}:{number}" for number in range(len(crowd))]
        for client, key in zip(crowd, keys):
            client.send("EVAL", SPIN + "return redis.call('INCR', KEYS[1])", 1, key, 10_000_000)
            time.sleep(0.005)  # so that their deadlines pass at different moments of the turns
        replies = [client.read() for client in crowd]
        for client in crowd:
            client.close()
        runs = cluster.client(strict=True)("MGET", *keys)
        never_ran = [reply for reply, ran in zip(replies, runs) if ran is None]
        assert all(isinstance(reply, Error) for reply in never_ran)
        assert {reply.prefix for reply in never_ran} <= {"TRYAGAIN", "NOTRUN"}
