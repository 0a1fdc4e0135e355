"""A node that has missed little fetches little."""

import time

from . import expect, open_bug
from .clients import figure, fill, insist


@open_bug("A returning node also fetches the older runs that its donors have merged with what it missed", rare=True)
def test_a_node_fetches_only_what_it_missed_soon_after_a_fill(make_cluster):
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
    expect(megabytes < 50, megabytes)
