"""The wrappers in clients/ keep the order of writes."""

import subprocess
import time

from harness import ROOT
from libraries import installed

from . import expect, open_bug
from .clients import insist


@open_bug("A write of the Node.js wrapper that was on its way overtakes those that a node has refused")
def test_the_node_wrapper_keeps_the_order_of_refused_writes(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    command = [*installed.node(), ROOT / "tests/node/once_overtaken.js", str(cluster.nodes[0].port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
        try:
            assert script.stdout.readline() == b"ready\n"
            cluster.logs[0].pause()
            time.sleep(2.5)
            cluster.logs[0].resume()
            time.sleep(1.5)
            script.communicate(timeout=60)
        finally:
            script.kill()
    events = [int(event) for event in insist(cluster.nodes[0], "LRANGE", "events", 0, -1)]
    assert script.returncode == 0 and sorted(events) == list(range(len(events)))
    expect(events == sorted(events), "the list goes backward")
