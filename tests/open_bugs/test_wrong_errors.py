"""An error must have a cause, and name it."""

import time

from . import expect, open_bug
from .clients import ask, insist, prefix


@open_bug("A transaction that watches an absent key is discarded when many other keys are flushed", steady=True)
def test_flushing_other_keys_does_not_touch_a_watched_one(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1).nodes
    watcher = node.client()
    watcher("WATCH", "absent")
    insist(node, "MSET", *range(1000))
    insist(node, "FLUSHALL")
    reply = watcher.pipeline([("MULTI",), ("SET", "absent", 1), ("EXEC",)])[-1]
    expect(reply is not None, "it was discarded")
    assert reply == ["OK"]


@open_bug("In a mass expiry, DBSIZE in a script gets TRYAGAIN or is too much work")
def test_a_script_counts_the_keys_in_a_mass_expiry(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "64mb", "--read-delay-ms", 1]).nodes
    deadline = int(time.time()) + 30
    offers = "for i = 1, 5000 do redis.call('SET', ARGV[1] .. ':' .. i, 1, 'EXAT', ARGV[2]) end"
    for batch in range(200):
        insist(node, "EVAL", offers, 0, batch, deadline)
    time.sleep(deadline + 0.1 - time.time())
    reply = ask(node, "EVAL", "return redis.call('DBSIZE')", 0)
    expect(not prefix(reply), reply)
    assert reply == 0
