"""A write gets its reply or an error within 2 s, and any other command within 5."""

import time

from contextlib import suppress

from harness import PROGRAM, Process, encode, lockstep
from harness.cgroup import need_memory

from . import expect, open_bug
from .clients import ask, insist, prefix, repeating, within


@open_bug(
    "On an overloaded node that gets a tenth of a core, the last of some pipelined large writes is answered late",
    rare=True,
)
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


@open_bug("The nodes pause as a write of millions of keys ends, so other writes are answered late", rare=True)
def test_a_write_is_answered_in_time_as_one_of_millions_of_keys_ends(make_cluster):
    need_memory(16 << 30)
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "16gb", "--disk", "16gb"]).nodes
    insist(node, "CONFIG", "SET", "work-limit-units", 10**9)
    waits = []

    def write():
        sent = time.monotonic()
        ask(node, "INCR", "n")
        waits.append(time.monotonic() - sent)
        time.sleep(0.05)

    with repeating(*[write] * 8):
        script = "for i = 1, 8e6 do redis.call('SET', i, 1) end"
        assert within(20, lambda: prefix(ask(node, "EVAL", script, 0)) == "INDOUBT")
        assert within(200, lambda: ask(node, "EXISTS", 1) == 1)
    expect(max(waits) < 2, f"the longest wait was {max(waits):.1f} s")
