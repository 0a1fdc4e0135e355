"""What a node has promised a recovery, across its restarts. src/log/replica/promise_test.cc has the deposed leaders."""

import time

from harness import wait_until


def test_a_restart_needs_admission_only_if_the_directory_has_lost_its_promise(make_cluster):
    cluster = make_cluster(nodes=1)
    node, lost = cluster.nodes[0], cluster.leader()
    assert node.client()("SET", "key", 1) == "OK"
    lost.kill()
    next(log for log in cluster.logs if log is not lost).restart()
    promise = node.directory / "promise"
    wait_until(promise.exists, "the node to be called as a witness")
    wait_until(lambda: node.client().ask("SET", "key", 2) == "OK", "the recovery")

    node.restart()
    node.wait_for("serving")

    node.kill()
    promise.unlink()
    node.start()
    time.sleep(2)
    assert node.state() != "serving"
    lost.start()
    node.wait_for("serving")
    assert node.client()("GET", "key") == b"2"
