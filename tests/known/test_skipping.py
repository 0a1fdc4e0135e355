"""What is still wrong with a node's --skip."""

import re

import pytest

from harness import lockstep


@pytest.mark.xfail(reason="a node cannot look ahead for fences, so it decides bounces anew", strict=False)
def test_skipping_what_the_nodes_had_got_past_keeps_later_writes(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    (node,), backup = cluster.nodes, ["backup", *cluster.admin_flags, "--dir", tmp_path / "backup"]
    node.client()("ZADD", "board", *(word for i in range(5000) for word in (i, f"player:{i}")))
    lockstep(*backup, check=True)
    node.stop()
    earlier = node.copy_disk()
    node.start()
    node.wait_for("serving")
    node.client()("DEL", "board")
    node.client().pipeline([("EVAL", "return #redis.call('ZRANGE', 'board', 0, -1)", 0), ("INCR", "gold")])
    lockstep(*backup, check=True)
    found = lockstep("restore", "--from", tmp_path / "backup", "--find", "del").stdout
    node.kill()
    node.roll_back(earlier)
    node.command += ["--skip", re.search(r"^\d+\.\d+", found, re.M)[0]]
    node.start()
    node.wait_for("serving")
    assert node.client().pipeline([("ZCARD", "board"), ("GET", "gold")]) == [5000, b"1"]
