"""Real client libraries, at their defaults, lose no update while the node that they use fails.

libraries/README.md says how to run more of this, and how to run the same against Valkey.
"""

from contextlib import closing

import pytest

from libraries.installed import libraries
from libraries.servers import Lockstep
from libraries.trial import Trial, rows

# In cluster mode these stay with a dead primary of Valkey's too, or hang once it is back.
SLOW_TO_LEAVE = {"node-redis-4", "node-redis-5", "redis-py-4.3", "redis-py-7.4-asyncio"}
ONE_NODE = ["restart", "disconnect", "crash"]
FAILOVER = ["kill", "return", *ONE_NODE]


@pytest.fixture
def run(tmp_path):
    """Gives a function that names the libraries and events for which a field of the tally is not zero or empty."""

    def run(way, events, chosen=lambda name: True, **options):
        with closing(Lockstep(tmp_path, way)) as servers:
            trial = Trial(servers, [library for library in libraries() if chosen(library.name)], **options)
            results = trial.run(events)
        for library, event, tally in rows(results):
            print(library, event, tally)
        assert all(tallies["calm"].pipelines and not tallies["calm"].stuck for tallies in results.values())
        return lambda field: [(library, event) for library, event, tally in rows(results) if getattr(tally, field)]

    return run


@pytest.mark.parametrize("way, events", [("strict", ONE_NODE), ("sentinel", FAILOVER)])
def test_every_library_goes_on_and_loses_nothing(run, way, events):
    where = run(way, events)
    assert where("unguarded") == where("vanished") == where("wrong_scans") == []
    # With Valkey too, ioredis forgets its commands if a dying process takes its new connection and then drops it.
    assert set(where("stuck")) <= {("ioredis-5", "crash"), ("ioredis-6", "crash")}


def test_cluster_clients_go_on_and_lose_nothing(run):
    where = run("cluster", FAILOVER, lambda name: name not in SLOW_TO_LEAVE)
    assert where("unguarded") == where("vanished") == where("stuck") == []
    assert [library for library, event in where("wrong_scans") if event == "calm"] == []


def test_cluster_clients_that_are_slow_to_leave_lose_nothing_either(run):
    where = run("cluster", ONE_NODE, lambda name: name in SLOW_TO_LEAVE, patience_s=5)
    assert where("unguarded") == where("vanished") == []


def test_a_clean_restart_makes_no_library_repeat_a_write(run):
    where = run("plain", ["restart", "restart"])
    assert where("doubled_pipelines") == where("doubled_swaps") == where("vanished") == where("stuck") == []
