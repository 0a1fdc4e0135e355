"""An error must have a cause, and name it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import lockstep, wait_until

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


@open_bug("Removing a node that still serves puts its clients' writes in doubt", rare=True)
def test_a_node_that_is_removed_answers_its_writes_first(make_cluster):
    cluster = make_cluster(logs=1, nodes=3)
    node = cluster.nodes[2]

    def first_error(client):
        with suppress(OSError, EOFError):
            while not (error := prefix(client.ask("INCR", "visits"))):
                pass
            return error

    with ThreadPoolExecutor(16) as pool:
        errors = pool.map(first_error, [node.client() for _ in range(16)])
        wait_until(lambda: ask(node, "GET", "visits"), "the writes to begin")
        lockstep("remove-node", node.peer_address, *cluster.admin_flags, check=True)
        assert node.wait() == 3
        expect("INDOUBT" not in list(errors), "a write is in doubt")
