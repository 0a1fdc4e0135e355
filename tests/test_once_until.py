"""ONCE UNTIL on real nodes, and through both wrappers."""

import time

import pytest
import redis

from harness import Error, wait_until
from lockstep_once import Lockstep
from test_wrapper_retries import run_node_js


@pytest.fixture
def upgraded(cluster):
    for node in cluster.nodes:
        wait_until(lambda: node.client().info("lockstep")["behaviour_version"] == "6")
    return cluster


def in_ms(seconds):
    return int((time.time() + seconds) * 1000)


def test_a_purchase_runs_once_through_restarts_and_then_leaves_nothing(upgraded):
    until = in_ms(3600)
    script = ("ONCE", "until", until, "purchase:1", 1, "EVAL", "return redis.call('INCRBY', 'gold', 5)", 0)
    transaction = [("MULTI",), ("INCR", "gold"), ("ONCE", "UNTIL", until, "purchase:2", 1, "EXEC")]
    for node in upgraded.nodes:
        assert (node.client()(*script), node.client().pipeline(transaction)[-1]) == (5, [6])
        node.stop()
        node.start()
        node.wait_for()

    client = upgraded.client()
    kept = int(client.info("lockstep")["stored_bytes"])
    brief = [("ONCE", "UNTIL", in_ms(4), f"brief:{number}", 1, "INCR", "gold") for number in range(2000)]
    assert client.pipeline(brief) == list(range(7, 2007))
    wait_until(lambda: int(client.info("lockstep")["stored_bytes"]) < kept + 1000, "their room to come back")
    assert client.ask(*brief[0]) == Error("STALESEQ the time of this ONCE UNTIL has passed; it was not run again")
    assert (client(*script), client("GET", "gold")) == (5, b"2006")
    upgraded.agreed_digest()


def test_a_node_that_has_no_copy_yet_refuses_it_only_for_now(upgraded):
    for replica in upgraded.logs:
        replica.kill()
    node = upgraded.nodes[0]
    node.kill()
    node.wipe()
    node.start()
    node.wait_for("catching_up")
    once = ("ONCE", "UNTIL", in_ms(60), "purchase", 1)
    for requests in [(*once, "INCR", "gold")], [("MULTI",), ("INCR", "gold"), (*once, "EXEC")]:
        assert node.client().pipeline(requests)[-1].prefix == "LOADING"


def test_wrong_words_are_refused_and_end_a_transaction(upgraded):
    client = upgraded.client()
    for words in ["UNTIL 1 INCR n", "UNTIL soon id 1 INCR n", f"UNTIL {2**62} id 1 INCR n", "UNTIL 1 id 0 INCR n"]:
        assert client.ask("ONCE", *words.split()).prefix == "ERR"
    client.pipeline([("MULTI",), ("INCR", "n"), ("ONCE", "UNTIL", "soon", "id", 1, "EXEC")])
    assert client("GET", "n") is None


def test_both_wrappers_take_a_key(upgraded):
    node, until = upgraded.nodes[0], in_ms(3600)
    db = Lockstep([node.address])
    for _ in range(2):
        assert db.once("first", until).incrby("gold", 5) == 5
        assert run_node_js(node, f"db.once('second', {until}).incrby('gold', 5)") == 10
        assert db.once("third", until).pipeline().incr("gold").execute() == [11]
        assert run_node_js(node, f"db.once('fourth', {until}).multi().incr('gold').exec()") == [[None, 12]]
    assert db.incr("gold") == 13


def test_neither_loading_a_script_nor_a_watch_uses_up_a_key(upgraded):
    db = Lockstep([upgraded.nodes[0].address])
    keyed, buy = db.once("purchase", in_ms(3600)), db.register_script("return redis.call('INCR', KEYS[1])")
    with pytest.raises(redis.DataError):
        keyed.transaction(lambda transaction: transaction.multi(), "gold")
    assert [buy(keys=["gold"], client=keyed) for _ in range(2)] == [1, 1]
