"""The change feed and exports resume where they can, and show nothing wrong."""

import time

from exporting import exporter, feed, lines_of, trim_past
from harness import wait_until

from . import expect, open_bug
from .clients import ask, insist


@open_bug("A standby lacks a key for a while if the write that extends its deadline arrives late")
def test_a_standby_keeps_a_key_that_never_expired(make_cluster, tmp_path):
    cluster, (standby,) = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1).nodes
    with exporter(cluster, standby.address, tmp_path) as export:
        wait_until(lambda: ask(cluster.nodes[0], "SET", "session", 1, "EX", 3) and ask(standby, "EXISTS", "session"))
        export.pause()
        assert insist(cluster.nodes[0], "PERSIST", "session")
        time.sleep(4)
        expect(insist(standby, "EXISTS", "session"), "it is gone")


@open_bug("`changes --from` refuses a position that the log still has, if its directory first ran later")
def test_a_feed_starts_before_the_first_run_of_its_directory(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "4mb"])
    trim_past(cluster, 1)
    position = insist(cluster.nodes[0], "LOCKSTEP", "POSITION")
    insist(cluster.nodes[0], "SET", "later", 1)
    assert cluster.status()["first"] < position
    with feed(cluster, tmp_path, "feed", "--from", position) as changes:
        wait_until(lambda: lines_of(changes) or not changes.running, "a change")
        assert changes.running or "position" in changes.output()
        expect(changes.running, changes.output()[-300:])
        assert lines_of(changes)[0]["commands"] == [[0, "SET", "later", "1"]]
