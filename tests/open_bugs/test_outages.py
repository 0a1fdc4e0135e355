"""A member must outlive a passing fault, and service must come back once a fault has ended."""

import time

from harness import wait_until
from harness.clocks import WrongClocks

from . import expect, open_bug
from .clients import ask, takes_writes, within


@open_bug("With one replica down, a jump of another's clock stops all writes until somebody acts")
def test_writes_go_on_after_a_clock_jumps_while_a_replica_is_away(make_cluster):
    cluster = make_cluster(form=False, nodes=1)
    clocks = WrongClocks(cluster.directory)
    for log in cluster.logs:
        log.command[:0] = clocks.wrapper(log.directory)
    cluster.form()
    leader = cluster.leader()
    away, wrong = (log for log in cluster.logs if log is not leader)
    away.kill()
    wait_until(lambda: takes_writes(cluster), "service")
    clocks.set_error(wrong.directory, 60)
    time.sleep(3)
    expect(within(15, lambda: takes_writes(cluster)), ask(cluster.nodes[0], "SET", "probe", 1))


@open_bug("A replica's restart just after a zone is lost needs `recover`")
def test_a_replica_may_restart_just_after_a_replica_and_a_node_are_lost(make_cluster):
    cluster = make_cluster()
    assert cluster.client(2)("SET", "before", 1) == "OK"
    for member in (cluster.logs[1], cluster.logs[2], cluster.nodes[2]):
        member.kill()
    cluster.logs[1].start()
    expect(within(15, lambda: takes_writes(cluster)), ask(cluster.nodes[0], "SET", "probe", 1))
