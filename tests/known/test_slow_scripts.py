"""Scripts that can still hold up other writes."""

import time

import pytest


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
