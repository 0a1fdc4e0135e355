"""What clients in cluster mode, and subscribers, learn of the other nodes."""

import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis

from harness import Client, Error, wait_until
from harness.faults import read_beside_a_write


def ports_in_maps(client: Client) -> list[set[int]]:
    shards = [dict(zip(shard[::2], shard[1::2])) for shard in client("CLUSTER", "SHARDS")]
    return [
        {entry[2][1] for entry in client("CLUSTER", "SLOTS")},
        {int(port) for port in re.findall(rb":(\d+)@", client("CLUSTER", "NODES"))},
        {node[node.index(b"port") + 1] for shard in shards for node in shard[b"nodes"]},
    ]


def with_all_nodes(library: redis.RedisCluster):
    return library if len(library.get_primaries()) == 3 else None


def test_a_strict_port_names_only_strict_ports(make_cluster):
    cluster = make_cluster(form=False)
    plain_only = cluster.nodes[2]
    flag = plain_only.command.index("--strict-listen")
    del plain_only.command[flag], plain_only.command[flag]
    cluster.form()
    plain, strict = cluster.client(), cluster.client(strict=True)
    wait_until(lambda: ports_in_maps(plain) == [{node.port for node in cluster.nodes}] * 3)
    wait_until(lambda: ports_in_maps(strict) == [{node.strict_port for node in cluster.nodes[:2]}] * 3)
    assert [slot for first, last, _ in strict("CLUSTER", "SLOTS") for slot in range(first, last + 1)] == [*range(16384)]


def test_a_client_that_takes_a_new_map_sees_what_it_wrote_by_the_old_one(make_cluster):
    cluster = make_cluster(nodes=1)
    old, new = cluster.client(), cluster.add_node()
    assert len(old("CLUSTER", "SLOTS")) == 1
    new.start()
    new.wait_for("serving")
    reader = new.client()
    for number in range(20):
        slots = wait_until(lambda: [entry for entry in old("CLUSTER", "SLOTS") if entry[2][1] == new.port])
        keys = (f"key:{number}:{i}" for i in range(1000))
        key = next(key for key in keys if slots[0][0] <= old("CLUSTER", "KEYSLOT", key) <= slots[0][1])
        assert read_beside_a_write(old, reader, new, key) == b"written"


def test_a_client_sees_its_writes_by_a_map_that_is_older_than_every_node(cluster):
    cluster.client()("CLUSTER", "SLOTS")
    for node in cluster.nodes:
        assert node.stop() == 0
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_serving()
    writer, reader = cluster.client(0), cluster.client(1)
    for number in range(20):
        assert read_beside_a_write(writer, reader, cluster.nodes[1], f"key:{number}") == b"written"


def test_redis_py_can_publish(cluster):
    library = redis.RedisCluster("127.0.0.1", cluster.nodes[0].port)
    assert library.publish("news", "x") == 0
    assert cluster.client()("COMMAND", "INFO", "spublish")[0][3:6] == [1, 1, 1]


def test_a_pipeline_of_redis_py_is_not_run_again_for_one_nodes_refusal(cluster):
    healthy, away = cluster.nodes[0], cluster.nodes[2]
    wait_until(lambda: len(ports_in_maps(healthy.client())[0]) == 3)
    library = wait_until(lambda: with_all_nodes(redis.RedisCluster("127.0.0.1", healthy.port)))
    keys = {library.get_node_from_key(key).port: key for key in map(str, range(100))}
    pipeline = library.pipeline().incr(keys[away.port]).incr(keys[healthy.port])
    away.pause()
    with ThreadPoolExecutor() as pool:
        done = pool.submit(pipeline.execute)
        try:
            wait_until(lambda: done.done() or healthy.client()("GET", keys[healthy.port]), "the healthy node's write")
            time.sleep(2.5)  # by when the other has lost its lease
        finally:
            away.resume()
        done.exception()  # an error is honest
    cluster.wait_until_serving()
    assert int(healthy.client()("STRICT", "GET", keys[healthy.port]) or 0) <= 1


def test_a_pipeline_of_redis_py_runs_once_though_its_map_is_older_than_a_restart(cluster):
    first, third = cluster.nodes[0], cluster.nodes[2]
    wait_until(lambda: len(ports_in_maps(first.client())[0]) == 3)
    library = wait_until(lambda: with_all_nodes(redis.RedisCluster("127.0.0.1", first.port)))
    keys = [str(number) for number in range(300)]
    routed = {library.get_node_from_key(key).port: key for key in keys}
    for key in keys:
        library.get(key)
    cluster.add_node().start()
    for node in cluster.nodes[:3]:
        cluster.wait_until_serving()
        time.sleep(2)  # for the slots to be dealt
        node.stop()
        node.start()
    cluster.wait_until_serving()
    wait_until(lambda: all(len(ports_in_maps(node.client())[0]) == 4 for node in cluster.nodes))
    time.sleep(3)
    for key in keys:
        with suppress(redis.RedisError):
            library.get(key)
    for paused, other in [(first, third), (third, first)]:
        before = int(other.client()("STRICT", "GET", routed[other.port]) or 0)
        paused.pause()
        resuming = threading.Timer(3, paused.resume)
        resuming.start()
        with suppress(redis.RedisError):  # an error is honest
            library.pipeline().incr(routed[paused.port]).incr(routed[other.port]).execute()
        resuming.join()
        cluster.wait_until_serving()
        assert int(other.client()("STRICT", "GET", routed[other.port]) or 0) <= before + 1


def test_a_node_that_has_not_joined_yet_does_not_say_loading_to_redis_py(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    node = cluster.nodes[0]
    node.client()("CLUSTER", "SLOTS")
    assert node.stop() == 0
    cluster.logs[0].kill()
    node.start()
    client = wait_until(node.client)
    client("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    assert str(client.ask("INCR", "gold")).startswith("TRYAGAIN")


def test_functions_are_loaded_and_deleted_through_every_node_at_once(cluster):
    source = "#!lua name=shop\nredis.register_function('price', function() return {} end)".format
    library = redis.RedisCluster("127.0.0.1", cluster.nodes[0].port)
    for price in 5, 6:
        assert list(library.function_load(source(price)).values()) == [b"shop"] * 3
        assert library.fcall("price", 1, "sword") == price
        with pytest.raises(redis.ResponseError, match="already exists"):
            library.function_load(source(price))
        library.function_delete("shop")
        with pytest.raises(redis.ResponseError, match="not found"):
            library.function_delete("shop")
    cluster.client()("FUNCTION", "LOAD", source(7))
    assert [cluster.client(node).ask("FUNCTION", "LOAD", source(8)) for node in range(3)] == [
        Error("ERR Library 'shop' already exists")
    ] * 3


def test_a_copy_of_a_function_change_succeeds_only_if_its_code_is_stored(cluster):
    source = "#!lua name=shop\nredis.register_function('price', function() return {} end)".format
    first, second = cluster.client(0), cluster.client(1)
    redis.RedisCluster("127.0.0.1", cluster.nodes[0].port).close()
    first("FUNCTION", "LOAD", source(5))
    payload = first("FUNCTION", "DUMP")
    for change, success in (("LOAD", source(5)), b"shop"), (("RESTORE", payload), "OK"):
        first("FUNCTION", "FLUSH")
        assert [client("FUNCTION", *change) for client in (first, second)] == [success] * 2
        first("FUNCTION", "FLUSH")
        first("FUNCTION", *change)
        first("FUNCTION", "LOAD", "REPLACE", source(6))
        assert "already exists" in str(second.ask("FUNCTION", *change))
        assert second("FCALL", "price", 0) == 6


def test_subscribers_are_counted_as_nodes_join_restart_and_die(make_cluster):
    cluster = make_cluster(nodes=2)
    subscribers = [cluster.client(node) for node in (0, 0, 1)]
    for subscriber in subscribers:
        subscriber("SUBSCRIBE", "room")
    subscribers[0]("PSUBSCRIBE", "r*")
    assert cluster.client(1)("PUBSUB", "NUMSUB", "room") == [b"room", 3]

    late = cluster.add_node()
    late.start()
    late.wait_for("serving")
    asker = late.client()
    wait_until(lambda: asker("PUBLISH", "room", "hello") == 4)

    cluster.nodes[1].kill()
    cluster.nodes[1].start()
    cluster.nodes[1].wait_for("serving")
    for client in asker, cluster.client(1):
        wait_until(lambda: client("PUBLISH", "room", "hello") == 3)

    cluster.nodes[0].kill()
    wait_until(lambda: asker("PUBSUB", "CHANNELS") == [] and asker("PUBSUB", "NUMPAT") == 0)


def test_a_restarted_node_counts_subscribers_from_its_first_answer(make_cluster):
    """The node with the subscriber is paused, so that its list cannot win the race."""
    cluster = make_cluster(nodes=3)
    holder, restarted = cluster.nodes[:2]
    subscriber = holder.client()
    subscriber("SUBSCRIBE", "room")
    cluster.agreed_digest()
    restarted.stop()
    holder.pause()
    paused_at = time.monotonic()
    restarted.start()
    restarted.wait_for("serving")
    count = restarted.client()("PUBLISH", "room", "hello")
    silent_s = time.monotonic() - paused_at
    holder.resume()
    assert count == 1 or silent_s > 1  # a node that is silent for long no longer counts
