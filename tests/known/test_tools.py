"""What is still wrong with imports and restores. Each ends with an error that says so."""

import os

import pytest

from harness import lockstep
from importing import addresses
from test_skipping import Incident, fill_flush_and_write


@pytest.mark.xfail(reason="the check before an import does not know the work that a piece will take")
@pytest.mark.parametrize("memory, units, members, size", [("64mb", 10**6, 1, 4_760_000), ("256mb", 1000, 5000, 8)])
def test_an_import_that_passes_the_work_limit_changes_nothing(make_cluster, redis_server, memory, units, members, size):
    cluster, source = make_cluster(logs=1, nodes=1, node_flags=["--memory", memory]), redis_server.client()
    client = cluster.client()
    client.pipeline([("CONFIG", "SET", "work-limit-units", units), ("SET", "mine", 1)])
    source("ZADD", "board", *(word for score in range(members) for word in (score, os.urandom(size))))
    source("SAVE")
    result = lockstep("import", "--from", redis_server.directory / "dump.rdb", "--to", addresses(cluster), "--flush")
    assert result.returncode == 0 or client("EXISTS", "mine")


@pytest.mark.xfail(reason="a restore keeps to the old cluster's capacity, and the log does not say which writes met it")
def test_a_restore_that_skips_a_flush_has_room_for_later_writes(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"])
    incident = Incident(cluster, tmp_path / "backup")
    fill_flush_and_write(cluster.client())
    spots = incident.find("flushall")
    lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "node", "--skip", spots, check=True)
