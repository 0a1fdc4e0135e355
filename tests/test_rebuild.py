"""Rebuilding the log when little is left."""

import os
import time

from harness import lockstep, wait_until


def test_a_backup_gets_the_last_writes_when_all_nodes_are_lost_and_the_log_has_no_leader(make_cluster, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1, log_flags=["--retain", "8mb"]), tmp_path / "backup"
    (log,), (lost,) = cluster.logs, cluster.nodes
    wait_until(lambda: lost.client().ask("SET", "filler", os.urandom(500_000)) and cluster.status()["first"] > 1)
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    wait_until(lambda: lost.client().ask("RENAME", "filler", "last") == "OK" or lost.client()("EXISTS", "last"))
    for member in cluster.members:
        member.kill()
    time.sleep(8)  # longer than a replica's memento lives
    log.start()
    cluster.add_node().start()

    assert "none will serve" in lockstep("rebuild", "--yes", *cluster.admin_flags, check=True).stdout
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    assert 'rename "filler" "last"' in lockstep("restore", "--from", backup, "--find", "rename", check=True).stdout


def test_a_lone_survivor_that_would_wait_for_the_others_is_not_rebuilt(make_cluster):
    cluster = make_cluster(nodes=1)
    survivor, node = cluster.logs[0], cluster.nodes[0]
    wait_until(lambda: node.client().ask("SET", "gold", 1) == "OK")
    assert node.stop() == 0
    for log in cluster.logs:
        log.kill()
    cluster.logs, cluster.admin_flags[1] = [survivor], survivor.address
    node.command[node.command.index("--log") + 1] = survivor.address
    for member in cluster.members:
        member.start()

    refused = lockstep("rebuild", "--yes", *cluster.admin_flags)
    assert refused.returncode == 1 and f"restarted with --log {survivor.address}" in refused.stderr
    survivor.command[survivor.command.index("--log") + 1] = survivor.address
    survivor.restart()
    lockstep("rebuild", "--yes", *cluster.admin_flags, check=True)
    cluster.wait_until_serving()
    assert node.client()("GET", "gold") == b"1"


def test_the_wait_after_a_rebuild_does_not_come_back(make_cluster):
    cluster = make_cluster(logs=1, nodes=3)
    (log,), last = cluster.logs, cluster.nodes[0]
    wait_until(lambda: last.client().ask("SET", "gold", 1) == "OK")
    log.kill()
    log.wipe()
    log.start()
    lockstep("rebuild", "--yes", *cluster.admin_flags, check=True)
    wait_until(lambda: last.client().ask("SET", "gold", 2) == "OK")
    for node in cluster.nodes[1:]:
        node.kill()
    log.restart()
    wait_until(lambda: last.client().ask("SET", "gold", 3) == "OK", "a write", 30)
