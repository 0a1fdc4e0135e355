"""Costly writes that are not paced, or that get the wrong answer."""

import time

import pytest

from harness import Error

SPIN = "local x = 0 for i = 1, ARGV[1] do x = x + i % 7 end "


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
