"""A replica's threads race for the last room on its disk, which simulated time cannot show."""

import random
import time

from harness.faulty_machine import give_faults
from open_bugs.clients import insist, within


def test_a_replica_outlives_a_full_disk(make_cluster):
    cluster = make_cluster(form=False, log_flags=["--retain", "4mb"])
    small = cluster.logs[2]
    give_faults(small, disk_bytes=8 << 20, fsync_us=30_000)
    cluster.form()
    for _ in range(8):
        for node in cluster.nodes[1:]:
            node.pause()
        for _ in range(36):
            insist(cluster.nodes[0], "SET", "key", random.randbytes(250_000))
            time.sleep(0.05)
        time.sleep(1)
        for node in cluster.nodes[1:]:
            node.resume()
        assert not within(3, lambda: not small.running), small.output()
    assert "the disk is full" in small.output()
