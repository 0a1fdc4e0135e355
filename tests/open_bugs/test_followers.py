"""The change feed and exports resume where they can, and show nothing wrong."""

import time
from pathlib import Path

from exporting import await_output, exporter, feed, lines_of, trim_past
from harness import wait_until

from . import expect, open_bug
from .clients import ask, insist, settle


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


@open_bug("A follower with less memory than the nodes passes its --memory while it applies a large job")
def test_a_feed_keeps_to_its_memory(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--memory", "2gb"])
    job = "for i = 1, 400000 do redis.call('SET', i, string.rep('x', 100)) end redis.call('SET', 'last', 1)"
    with feed(cluster, tmp_path, "feed", "--memory", "64mb") as changes:
        await_output(changes, "printing")
        settle(cluster.nodes[0], "ONCE", "job", 1, "EVAL", job, 0)
        await_output(changes, '"last"')
        peak_kb = int(Path(f"/proc/{changes.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        expect(peak_kb <= 64 << 10, f"{peak_kb} kB")
