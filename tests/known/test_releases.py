"""What an upgrade still gets wrong."""

import os

import pytest

from harness import PROGRAM, lockstep, wait_until
from harness.releases import form_with_old_node_first, release


@pytest.mark.xfail(reason="a node looks for values that are too large for it only as it starts", strict=False)
def test_a_large_value_written_late_in_an_upgrade_from_0_2_0_stays_readable(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=3, node_flags=["--memory", "64mb"])
    old = cluster.nodes[2]
    old.command[old.command.index(PROGRAM)] = release("0.2.0")
    form_with_old_node_first(cluster, old)
    value = os.urandom(6 << 20)
    old.client()("HSET", "save", "blob", value)
    old.stop()
    lockstep("remove-node", old.peer_address, *cluster.admin_flags, check=True)
    client = cluster.client(strict=True)
    wait_until(lambda: client.info("lockstep")["behaviour_version"] != "1")
    is_whole = client.pipeline([("HGET", "save", "blob")]) == [value]
    assert is_whole
