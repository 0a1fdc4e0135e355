"""A write gets its reply or an error within 2 s, and any other command within 5."""

import os
import random
import time
from functools import partial

from harness.faulty_machine import give_faults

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
