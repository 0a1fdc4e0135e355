"""Costly work from one client or a hundred takes turns: it costs no lease, and other clients get no error."""

import itertools
import os
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest

from harness import Client, Cluster, Error, encode
from harness.busy_machine import Starvation, outcome, outcome_in_time
from harness.slow_disk import slow_disk

# Spins for ARGV[1] steps, then notes its number. A million steps are about 25,000 units.
SPIN = "local x = 0 for i = 1, ARGV[1] do x = x + i % 7 end "
NOTE = SPIN + "return redis.call('RPUSH', KEYS[1], ARGV[2])"
LOADS = [(1, 30, 10_000_000), (100, 1, 10_000_000), (100, 50, 500_000), (30, 2000, 5000)]  # clients, depth, steps
REFUSALS = {"TRYAGAIN", "NOTRUN"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path_factory.mktemp("cluster"), nodes=3)) as made:
        made.form()
        yield made


def leases_lost(cluster: Cluster) -> list[str]:
    return [node.client().info("lockstep")["leases_lost"] for node in cluster.nodes]


def refusals(starvation: Starvation) -> set[str]:
    """A node that is not let run cannot apply in time what it has logged."""
    return {*REFUSALS, *(["INDOUBT"] if starvation.seen else [])}


def replies_to(client: Client, commands: Sequence[Any]) -> list[Any]:
    """Some may be missing: a connection that is refused before its first write is closed at the next."""
    replies = []
    try:
        client.socket.sendall(b"".join(encode(*command) for command in commands))
        for _ in commands:
            replies.append(client.read())
    except ConnectionError:
        assert replies and all(isinstance(reply, Error) and reply.prefix == "TRYAGAIN" for reply in replies)
    return replies


def beside_bystanders(cluster: Cluster, pipelines: Sequence[Sequence[Any]]) -> list[list[Any]]:
    """Sends each pipeline on a connection of its own, and returns their replies."""
    before = leases_lost(cluster)
    bystanders = [node.client() for node in cluster.nodes]
    clients = [cluster.client(number % 3) for number in range(len(pipelines))]
    with ThreadPoolExecutor(len(pipelines)) as pool:
        loads = [pool.submit(replies_to, client, commands) for client, commands in zip(clients, pipelines)]
        for bystander in itertools.cycle(bystanders):
            bystander("INCR", "bystander")  # raises at any error
            if all(load.done() for load in loads):
                break
            time.sleep(0.01)
    cluster.agreed_digest()
    assert leases_lost(cluster) == before
    return [load.result() for load in loads]


def run_pipelines(
    cluster: Cluster, clients: int, depth: int, steps: int, may_starve: bool = True
) -> tuple[int, set[str], Starvation]:
    """Checks their order. Returns how many writes were acknowledged, the others' errors, and how the machine ran."""
    pipelines = [[("EVAL", NOTE, 1, f"ran:{c}", steps, n) for n in range(depth)] for c in range(clients)]
    acknowledged, all_errors = 0, set()
    with Starvation(cluster) as starvation:
        answers = beside_bystanders(cluster, pipelines)
    for number, replies in enumerate(answers):
        done = {n: reply for n, reply in enumerate(replies) if not isinstance(reply, Error)}
        errors = {n: reply.prefix for n, reply in enumerate(replies) if isinstance(reply, Error)}
        ran = [int(n) for n in cluster.client(strict=True)("LRANGE", f"ran:{number}", 0, -1)]
        assert ran == sorted(set(ran))
        assert done == {n: place for place, n in enumerate(ran, 1) if errors.get(n) != "INDOUBT"}
        assert all(n > max(ran, default=-1) for n, prefix in errors.items() if prefix == "TRYAGAIN")
        # A starved node may refuse the head of a pipeline before the rest has arrived, and that may then run.
        assert (may_starve and starvation.seen) or (ran == list(range(len(ran))) and len(replies) == depth)
        acknowledged += len(done)
        all_errors.update(errors.values())
    return acknowledged, all_errors, starvation


@pytest.mark.parametrize(
    "clients, depth, steps", [*LOADS, pytest.param(1, 300, 10_000_000, marks=pytest.mark.unsteady)]
)
def test_each_pipeline_runs_in_order_as_far_as_it_was_acknowledged(cluster, clients, depth, steps):
    cluster.client()("FLUSHALL")
    acknowledged, errors, starvation = run_pipelines(cluster, clients, depth, steps)
    assert errors <= refusals(starvation)
    if acknowledged == 0:  # a starved node may need all of a crowd's time for one, but it must take that one alone
        assert starvation.seen
        assert outcome(cluster.client(), "EVAL", NOTE, 1, "alone", steps, 0) == 1


def errors_of_a_crowds_writes_that_never_ran(cluster: Cluster, attempt: int) -> tuple[set[str], Starvation]:
    crowd = [cluster.client() for _ in range(200)]
    keys = [f"{attempt}:{number}" for number in range(len(crowd))]
    with Starvation(cluster) as starvation:
        for client, key in zip(crowd, keys):
            client.send("EVAL", SPIN + "return redis.call('INCR', KEYS[1])", 1, key, 10_000_000)
            time.sleep(0.005)  # so that their deadlines pass at different moments of the turns
        replies = [client.read() for client in crowd]
    for client in crowd:
        client.close()
    runs = cluster.client(strict=True)("MGET", *keys)
    never_ran = [reply for reply, ran in zip(replies, runs) if ran is None]
    assert all(isinstance(reply, Error) for reply in never_ran)
    return {reply.prefix for reply in never_ran}, starvation


def test_writes_of_a_costly_crowd_that_never_ran_are_refused(make_cluster):
    cluster = make_cluster(nodes=1, logs=1)
    for attempt in range(4):  # about every second one showed the fault
        errors, starvation = errors_of_a_crowds_writes_that_never_ran(cluster, attempt)
        assert errors <= refusals(starvation)


def test_long_reads_from_many_clients_are_all_answered(cluster):
    unanswered = 60
    while unanswered > 0:  # one that has waited until its deadline is refused, and sent again
        pipelines = [[("EVAL_RO", SPIN + "return 1", 0, 10_000_000)] * 2] * ((unanswered + 1) // 2)
        start = time.monotonic()
        replies = list(itertools.chain(*beside_bystanders(cluster, pipelines)))
        assert 1 in replies
        assert replies.count(1) == len(replies) or time.monotonic() - start >= 4.5, "refused before its deadline"
        assert all(reply == 1 or reply.prefix == "TRYAGAIN" for reply in replies)
        unanswered -= replies.count(1)


def test_a_large_board_is_copied_and_trimmed_in_256_mb(make_cluster):
    cluster = make_cluster(nodes=1, logs=1, cgroup_bytes=256 << 20)
    client = cluster.client()
    for first in range(0, 600_000, 5000):
        client("ZADD", "board", *[word for rank in range(first, first + 5000) for word in (rank, f"player:{rank}")])
    assert outcome_in_time(cluster, client, "ZRANGESTORE", "top", "board", -400_000, -1) == 400_000
    assert outcome_in_time(cluster, client, "ZREMRANGEBYRANK", "board", 0, 299_999) == 300_000
    assert [client("ZRANK", key, "player:300000") for key in ("board", "top")] == [0, 100_000]


def test_many_small_copies_at_once_cost_no_lease(make_cluster, tmp_path):
    """The disk would need 16 s for these 330 MB. The test does not wait for them all."""
    cluster = make_cluster(form=False, nodes=1, logs=1)
    cluster.nodes[0].command[:0] = slow_disk(tmp_path)
    cluster.form()
    cluster.client()("SET", "source", os.urandom(28_000))
    clients = [cluster.client() for _ in range(60)]
    for number, client in enumerate(clients):
        client.socket.sendall(b"".join(encode("COPY", "source", f"copy:{number}:{each}") for each in range(200)))
    watcher, end = cluster.client(), time.monotonic() + 8
    while time.monotonic() < end:
        assert watcher.info("lockstep")["leases_lost"] == "0"
        time.sleep(0.1)


def test_batches_popped_off_a_cold_sorted_set_are_not_left_in_doubt(make_cluster):
    cluster = make_cluster(nodes=2, node_flags=["--read-delay-ms", "10"])
    client = cluster.client()
    for first in range(0, 120_000, 2000):
        client("ZADD", "jobs", *(word for job in range(first, first + 2000) for word in (job, f"{job:08}" + "j" * 97)))
    for node in cluster.nodes:
        node.stop()
        node.start()
        cluster.wait_until_serving()
    replies = cluster.client().pipeline([("ZPOPMIN", "jobs", 40)] * 1200)
    assert sum(isinstance(reply, Error) and reply.prefix == "INDOUBT" for reply in replies) == 0
    assert len(replies[0]) == 80
