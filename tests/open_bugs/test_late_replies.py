"""A write gets its reply or an error within 2 s, and any other command within 5."""

import os
import random
import time
from functools import partial

from harness.faulty_machine import give_faults
from contextlib import suppress

from harness import PROGRAM, Process, encode, lockstep

from . import expect, open_bug
from .clients import insist, repeating, within


@open_bug("A crowd of large MGETs of cold values gets some replies after more than 7 s", rare=True)
def test_a_crowd_of_large_reads_is_answered_in_time(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, log_flags=["--retain", "512mb"])
    (node,), keys, value, waits = cluster.nodes, range(10_000), random.randbytes(60_000), [0]
    give_faults(node, access_us=200)
    node.command[:0] = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))]
    cluster.form()
    for first in keys[::10]:
        insist(node, "MSET", *(word for key in keys[first : first + 10] for word in (key, value)))

    def fetch(client):
        sent = time.monotonic()
        client.ask("MGET", *random.sample(keys, 20))
        waits.append(time.monotonic() - sent)

    limit = 5 + 2  # for this test's own threads
    with repeating(*(partial(fetch, node.client(timeout=120)) for _ in range(200))):
        within(90, lambda: max(waits) > limit)
    expect(max(waits) <= limit, f"the longest wait was {max(waits):.1f} s")


@open_bug("Under overload on busy cores, the last of some pipelined large writes is answered late", rare=True)
def test_a_pipeline_of_large_writes_is_answered_in_time(make_cluster, tmp_path):
    (node,) = make_cluster(logs=1, nodes=1, log_flags=["--retain", "512mb"]).nodes
    bench = ["bench", "run", "--nodes", node.address, "--only", "custom", "--threads", 1]
    lockstep(*bench, "--operations", 1000, "--connections", 4, "--write", "SET save:{next} {bytes:450000}", check=True)
    mix = ["--read", "GET save:{any:1000}", "--write", "SET save:{any:1000} {bytes:450000}", "--write-share", 0.4]
    crowd = [PROGRAM, *bench, *mix, "--connections", 300, "--pipeline", 4, "--seconds", 30]
    waits = []

    def write():
        with suppress(ConnectionError), node.client() as client:  # it may be closed after a refusal
            client.socket.sendall(encode("SET", "own", bytes(450_000)) * 6)
            headway = time.monotonic()
            for _ in range(6):
                reply = client.read()
                waits.append(time.monotonic() - headway)
                if reply == "OK":
                    headway = time.monotonic()
        time.sleep(0.1)

    with Process(crowd, tmp_path / "crowd.log"), repeating(*[write] * 8):
        time.sleep(15)
    expect(max(waits) < 2.5, f"the longest wait was {max(waits):.1f} s")
