"""Faults of replicas that need real threads, a real resolver or an earlier release."""

import random
import time
from contextlib import suppress
from functools import partial

from harness import PROGRAM, Member, wait_until
from harness.faulty_machine import give_faults
from harness.releases import PREVIOUS, release, set_program
from open_bugs.clients import ask, insist, prefix, repeating, takes_writes, within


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


def test_a_name_that_cannot_be_looked_up_delays_no_other(make_cluster):
    cluster = make_cluster(form=False, flags=["--no-auth"])
    init = Member(cluster, "init", "init", 0, [])
    init.command = [PROGRAM, "init", *cluster.admin_flags]
    for member in [*cluster.members, init]:
        for log in cluster.logs:
            member.command = [str(word).replace(log.address, f"{log.name}.test:{log.port}") for word in member.command]
        trigger = give_faults(member, lost_name="log0.test")
        member.start()
    assert init.wait() == 0, init.output()
    wait_until(lambda: takes_writes(cluster), "service")
    trigger.touch()
    cluster.logs[0].kill()
    for log in cluster.logs[1:] * 3:
        with repeating(lambda: (takes_writes(cluster), time.sleep(0.1))):
            time.sleep(8)
        log.restart()
        assert within(15, lambda: takes_writes(cluster)), f"after a restart of {log.name}"


def test_replicas_can_go_back_after_a_power_loss(make_cluster):
    def count_up(node, counts, key):
        with suppress(OSError):
            if not prefix(reply := ask(node, "INCR", key)):
                counts[key] = reply
        time.sleep(random.uniform(0, 0.02))

    for _ in range(6):
        cluster = make_cluster(form=False)
        set_program(release(PREVIOUS), *cluster.members)
        cluster.form()
        for log in cluster.logs:
            set_program(PROGRAM, log)
            trigger = give_faults(log, append_hangs=1)
            log.stop()
            log.start()
            time.sleep(1)
        wait_until(lambda: takes_writes(cluster), "service")
        counts = dict.fromkeys(range(40), 0)
        with repeating(*(partial(count_up, cluster.nodes[key % 3], counts, key) for key in counts)):
            time.sleep(1)
            trigger.touch()
            time.sleep(0.03)
            for member in cluster.members:
                member.kill()
        trigger.unlink()
        set_program(release(PREVIOUS), *cluster.logs)
        for member in cluster.members:
            member.start()
        wait_until(lambda: all(node.state() for node in cluster.nodes), "the nodes to listen")
        serves = within(30, lambda: takes_writes(cluster))
        assert serves, f"{sum('is damaged' in log.output() for log in cluster.logs)} logs pass for damaged"
        kept = insist(cluster.nodes[0], "STRICT", "MGET", *counts)
        assert all(int(value or 0) >= count for value, count in zip(kept, counts.values()))
        cluster.close()
