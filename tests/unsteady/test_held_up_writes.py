"""One client's work, or one node's pause, must not hold up everybody's writes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import encode
from harness.faulty_machine import give_faults
from open_bugs import expect
from open_bugs.clients import PASSING_ERRORS, ask, bystanders, insist, prefix, repeating, takes_writes, within

pytestmark = pytest.mark.unsteady


def test_a_paused_sender_harms_no_other_node(make_cluster):
    cluster = make_cluster(form=False)
    sender, healthy, _ = cluster.nodes
    give_faults(sender, send_mb_per_s=125)  # or few pauses would fall within a message
    cluster.form()
    value = random.randbytes(9_000_000)
    with repeating(*[lambda: prefix(ask(sender, "SET", "large", value)) and time.sleep(0.05)] * 2):
        for _ in range(40):
            sender.wait_for()
            time.sleep(random.uniform(0.3, 0.4))
            sender.pause()
            time.sleep(0.1)
            reply = ask(healthy, "SET", "other", bytes(3_000_000))
            sender.resume()
            expect(reply == "OK", reply)


def test_an_endless_script_ends_soon_beside_many_databases(make_cluster):
    cluster = make_cluster(logs=1, nodes=2)
    client = cluster.client()
    client("CONFIG", "SET", "databases", 256)
    for database in range(256):
        client("SELECT", database)
        client("SET", "session", 1, "EX", 3600)
    script = "while true do redis.call('FLUSHALL') end"
    assert any(prefix(ask(cluster.nodes[0], "EVAL", script, 0)) != "TRYAGAIN" for _ in range(10))
    answered = time.monotonic()
    within(10, lambda: takes_writes(cluster))
    waited = time.monotonic() - answered
    expect(waited < 3, f"no write for {waited:.1f} s")


def test_scans_among_absent_keys_disturb_nobody(make_cluster):
    cluster = make_cluster(logs=1, nodes=2)
    insist(cluster.nodes[0], "MSET", "a", 1, "b", 1, "c", 1)
    for first in range(0, 1_000_000, 2000):
        insist(cluster.nodes[0], "DEL", *(f"page:{page}" for page in range(first, first + 2000)))
    script = "for user = 1, 300 do redis.call('KEYS', 'user:' .. user .. ':*') end"
    with bystanders(cluster.nodes) as others:
        once = ("ONCE", "cleaner", 1, "EVAL", script, 0)
        assert within(
            120, lambda: not others.is_undisturbed or prefix(ask(cluster.nodes[0], *once)) not in PASSING_ERRORS
        )
    expect(others.is_undisturbed, others)


def test_reruns_of_reads_disturb_nobody(make_cluster):
    cluster = make_cluster(nodes=1)
    publisher, readers = cluster.client(), [cluster.client(timeout=120) for _ in range(8)]
    publisher("ZADD", "next", *(word for player in range(3000) for word in (player, f"player:{player}")))
    reads = [encode("ZINTERCARD", 2, "today", "today", "LIMIT", limit) for limit in (400, 500, 600, 0)]
    requests = b"".join([encode("INCR", "views"), *reads]) * 1000

    def read(client):
        client.socket.sendall(requests)
        return [client.read() for _ in range(5000)]

    with bystanders(cluster.nodes) as others, ThreadPoolExecutor(len(readers)) as pool:
        slow_rename = "for i = 1, 15000000 do end return redis.call('RENAME', KEYS[1], KEYS[2])"
        publisher.send("EVAL", slow_rename, 2, "next", "today")
        time.sleep(0.002)
        list(pool.map(read, readers))
    expect(others.is_undisturbed, others)


def test_a_slow_match_disturbs_nobody(make_cluster):
    cluster = make_cluster(nodes=1)
    insist(cluster.nodes[0], "SADD", "texts", *("a" * 30_000 + str(number) for number in range(40)))
    scanners = [cluster.client() for _ in range(4)]
    with bystanders(cluster.nodes) as others:
        for scanner in scanners:
            scanner.socket.sendall(encode("SSCAN", "texts", 0, "MATCH", f"*{'a' * 8000}b*", "COUNT", 100) * 3)
        time.sleep(10)
    expect(not others.errors and others.longest_wait_s < 1, others)
