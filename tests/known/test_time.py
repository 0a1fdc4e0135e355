"""Promises that rest on a node's own clock."""

import time

import pytest

from harness.clocks import WrongClocks


@pytest.mark.xfail(reason="a node that was frozen with its clocks takes its lease for current", strict=False)
def test_a_node_that_was_frozen_with_its_clocks_gives_no_stale_read(make_cluster, tmp_path):
    cluster, clocks = make_cluster(nodes=2, form=False), WrongClocks(tmp_path)
    frozen = cluster.nodes[0]
    frozen.command[:0] = clocks.wrapper(frozen.directory)
    cluster.form()
    reader, writer = cluster.client(0), cluster.client(1)
    for attempt in range(1, 4):  # the read races with the entries that have waited
        reader("SET", "key", "old")
        frozen.pause()
        paused = time.monotonic()
        writer("SET", "key", "new")
        time.sleep(max(2.1, paused + 3 - time.monotonic()))
        reader.send("GET", "key")
        clocks.set_error(frozen.directory, -3 * attempt)
        frozen.resume()
        assert reader.read() != b"old"
        frozen.wait_for("serving")
