"""Real client libraries, at their defaults, lose no update while the node that they use fails.

libraries/README.md says how to run more of this, and how to run the same against Valkey.
"""

import pytest

from libraries.trial import ONE_NODE, failures_in_trial

# In cluster mode these stay with a dead primary of Valkey's too, or hang once it is back.
SLOW_TO_LEAVE = {"node-redis-4", "node-redis-5", "redis-py-4.3", "redis-py-7.4-asyncio"}
FAILOVER = ["kill", "return", *ONE_NODE]


@pytest.mark.parametrize("way, events", [("strict", ONE_NODE), ("sentinel", FAILOVER)])
def test_every_library_goes_on_and_loses_nothing(tmp_path, way, events):
    where = failures_in_trial(tmp_path, way, events)
    assert where("unguarded") == where("vanished") == where("wrong_scans") == []
    # With Valkey too, ioredis forgets its commands if a dying process takes its new connection and then drops it.
    assert set(where("stuck")) <= {("ioredis-5", "crash"), ("ioredis-6", "crash")}


def test_cluster_clients_go_on_and_lose_nothing(tmp_path):
    where = failures_in_trial(tmp_path, "cluster", FAILOVER, lambda name: name not in SLOW_TO_LEAVE)
    assert where("unguarded") == where("vanished") == where("stuck") == []
    assert [library for library, event in where("wrong_scans") if event == "calm"] == []


@pytest.mark.parametrize("way", ["sentinel", "cluster"])
def test_with_local_reads_every_library_sees_its_own_writes_through_a_failover(tmp_path, way):
    def leaves_a_dead_node(name):
        return way != "cluster" or name not in SLOW_TO_LEAVE

    where = failures_in_trial(tmp_path, way, ["kill"], leaves_a_dead_node, local_reads=True)
    assert where("stale_reads") == where("unguarded") == where("vanished") == where("stuck") == []


def test_cluster_clients_that_are_slow_to_leave_lose_nothing_either(tmp_path):
    where = failures_in_trial(tmp_path, "cluster", ONE_NODE, lambda name: name in SLOW_TO_LEAVE, patience_s=5)
    assert where("unguarded") == where("vanished") == []


def test_a_clean_restart_makes_no_library_repeat_a_write(tmp_path):
    where = failures_in_trial(tmp_path, "plain", ["restart", "restart"])
    assert where("doubled_pipelines") == where("doubled_swaps") == where("vanished") == where("stuck") == []
