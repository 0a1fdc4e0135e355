"""Nodes that join data which is already there."""

import shutil
import time

from harness import lockstep
from open_bugs.clients import ask, figure, fill, insist


def test_a_node_fetches_only_what_it_missed_beside_a_new_neighbour(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=0, log_flags=["--retain", "4mb"], node_flags=["--memory", "64mb"])
    writer, other, neighbour, returning = (cluster.add_node(["--zone", zone]) for zone in "aabb")
    cluster.form()
    fill(writer, 150)
    # A copy is one run, which small changes are not merged into. The fill's own runs might be merged with them.
    for node in (writer, other):
        insist(neighbour, "STRICT", "DBSIZE")
        node.kill()
        node.wipe()
        node.start()
        node.wait_for()
    insist(returning, "STRICT", "DBSIZE")
    returning.stop()
    for _ in range(60):  # more than the log retains
        insist(writer, "SET", "padding", b"x" * 250_000)
        time.sleep(0.02)
    time.sleep(1)
    neighbour.kill()
    neighbour.wipe()
    for node in (neighbour, returning):
        node.start()
        node.wait_for()
    megabytes = figure(returning.client(), "snapshot_bytes_received") >> 20
    assert megabytes < 5


def test_small_nodes_are_refused_after_a_restore(make_cluster):
    old, new = make_cluster(logs=1, nodes=1), make_cluster(form=False, logs=1, nodes=1)
    backup, (large,) = old.directory / "backup", new.nodes
    fill(old.nodes[0], 60)
    lockstep("backup", "--dir", backup, *old.admin_flags, check=True)
    lockstep("restore", "--from", backup, "--dir", large.directory, check=True)
    new.logs[0].start()
    lockstep("init", "--from", large.directory, *new.admin_flags, check=True)
    small = [new.add_node(["--disk", "100mb"]) for _ in range(2)]
    for node in small:
        shutil.copytree(large.directory, node.directory)
    for node in small:
        node.start()
    time.sleep(0.3)
    large.start()
    large.wait_for()
    for node in small:
        assert node.wait() == 1
        assert "--disk 100mb is too little" in node.output()
    assert ask(large, "SET", "probe", 1) == "OK"
