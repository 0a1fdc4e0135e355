"""A member must outlive a passing fault, and service must come back once a fault has ended."""

from . import expect, open_bug
from .clients import ask, takes_writes, within


@open_bug("A replica's restart just after a zone is lost needs `recover`")
def test_a_replica_may_restart_just_after_a_replica_and_a_node_are_lost(make_cluster):
    cluster = make_cluster()
    assert cluster.client(2)("SET", "before", 1) == "OK"
    for member in (cluster.logs[1], cluster.logs[2], cluster.nodes[2]):
        member.kill()
    cluster.logs[1].start()
    expect(within(15, lambda: takes_writes(cluster)), ask(cluster.nodes[0], "SET", "probe", 1))
