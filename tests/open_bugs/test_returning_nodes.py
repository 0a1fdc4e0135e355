"""A node that comes back fetches only what it missed, and is soon as warm as it was."""

import time

from . import expect, open_bug
from .clients import figure, fill, insist


@open_bug("A node that crashes forgets which keys were hot, and comes back cold")
def test_a_crashed_node_comes_back_warm(make_cluster):
    cluster = make_cluster(logs=1)
    node = cluster.nodes[2]

    def disk_reads_for_hot_keys():
        with node.client() as client:
            before = figure(client, "disk_reads")
            for first in range(0, 20_000, 100):
                client("MGET", *(f"fill:{key}" for key in range(first, first + 100)))
            return figure(client, "disk_reads") - before

    fill(cluster.nodes[0], 60)
    insist(node, "STRICT", "DBSIZE")
    for _ in range(70):
        disk_reads_for_hot_keys()
        time.sleep(1)
    node.restart()
    node.wait_for()
    time.sleep(5)
    reads = disk_reads_for_hot_keys()
    expect(reads < 2000, f"{reads} disk reads")


@open_bug("A node that missed a few writes copies all the data if the only other node of its zone is new")
def test_a_node_fetches_only_what_it_missed_beside_a_new_neighbour(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=0, log_flags=["--retain", "4mb"], node_flags=["--memory", "64mb"])
    writer, _, neighbour, returning = (cluster.add_node(["--zone", zone]) for zone in "aabb")
    cluster.form()
    fill(writer, 150)
    time.sleep(8)  # for the merges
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
    expect(megabytes < 50, f"it fetched {megabytes} MB of 150")
