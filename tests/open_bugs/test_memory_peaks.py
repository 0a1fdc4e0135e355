"""Each use of a node's memory has a bound of its own, and together they must fit too."""

import contextlib
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from . import expect, open_bug
from .clients import insist

SCRIPTS = [
    "local t = {} for i = 1, 1e9 do t[i] = string.rep('x', 100000) .. i end",
    "for i = 1, 1e9 do redis.call('SET', 'key' .. i, 1, 'EX', 1000) end",
]


@open_bug("A node passes --memory if every use of it peaks at once", rare=True)
def test_a_node_keeps_to_its_memory_when_every_use_peaks(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "128mb"]).nodes
    value = os.urandom(10 << 20)
    for name in range(20):
        insist(node, "SET", name, value)
    for _ in range(30):
        insist(node, "RPUSH", "list", *[os.urandom(1000) for _ in range(1000)])
    ends_at = time.monotonic() + 30

    def repeat(*command: object) -> Callable[[], None]:
        def loop() -> None:
            while time.monotonic() < ends_at:
                with contextlib.suppress(OSError), node.client() as client:
                    client.ask(*command)

        return loop

    loops = [repeat("SET", name, value) for name in range(6)] + [repeat("GET", name) for name in range(8, 20)]
    loops += [repeat(verb, script, 0) for verb in ("EVAL", "EVAL_RO") for script in SCRIPTS]
    loops += [repeat("MGET", 6, 7, 8), repeat("LRANGE", "list", 0, -1), repeat("LOCKSTEP", "DIGEST")]
    loops += [repeat("PUBLISH", "channel", value[: 1 << 20])]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(loops)) as pool:
        for _ in range(100):
            stack.enter_context(node.client()).send("LRANGE", "list", 0, -1)  # and never read
            stack.enter_context(node.client()).send("SUBSCRIBE", "channel")
        for number in range(600):
            stack.enter_context(node.client()).send("BLPOP", *[f"queue:{number}:{key}" for key in range(100)], 0)
        for future in [pool.submit(loop) for loop in loops]:
            future.result()
    expect(node.peak_mb() <= 128, f"{node.peak_mb()} MB")
