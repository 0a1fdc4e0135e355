"""Members as processes: which directory they run on, and which replicas they call."""

import time

from harness import lockstep, wait_until
from harness.clocks import WrongClocks
from harness.cluster import Member
from harness.ports import free_port


def test_a_dropped_node_finds_the_log_where_it_has_moved(make_cluster):
    cluster = make_cluster(logs=1, nodes=3)
    old, port = cluster.logs[0], free_port()
    cluster.admin_flags[1] += f",127.0.0.1:{port}"
    new = Member(cluster, "log", "moved", port, ["--drop-absent-after-s", 5])
    cluster.logs.append(new)
    new.start()
    lockstep("replica", "add", new.address, *cluster.admin_flags, check=True)
    lockstep("replica", "remove", old.address, *cluster.admin_flags, check=True)
    old.kill()
    away = cluster.nodes[2]
    away.wait_for("serving")
    away.pause()
    wait_until(lambda: len(cluster.status()["nodes"]) == 2, "the node to be dropped")
    away.resume()
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, "the node to join again")
    away.wait_for("serving")


def test_with_a_replica_down_the_only_node_restarts_but_a_copy_of_it_waits(make_cluster):
    cluster = make_cluster(nodes=1)
    node, down = cluster.nodes[0], next(log for log in cluster.logs if log is not cluster.leader())
    wait_until(lambda: all(log["state"] != "recovering" for log in cluster.status()["logs"]), "all replicas to vote")
    down.kill()
    node.kill()
    node.start()
    node.wait_for("serving")
    node.kill()
    copy = node.copy_disk()
    node.directory.rename(node.directory.with_name("original"))
    copy.rename(node.directory)
    node.start()
    wait_until(lambda: "waiting to be admitted" in " ".join(cluster.status()["problems"]), "the copy to register")
    down.start()
    node.wait_for("serving")


def test_replicas_that_were_killed_lead_with_one_node_of_three_but_not_from_old_disks(cluster, make_cluster, tmp_path):
    bystander, clocks = make_cluster(form=False, logs=1, nodes=0).logs[0], WrongClocks(tmp_path)
    bystander.command[:0] = clocks.wrapper(bystander.directory)
    clocks.set_error(bystander.directory, 3600)

    def restart_replicas(disks=()):
        wait_until(lambda: all(log["state"] in ("leader", "follower") for log in cluster.status()["logs"]), "voters")
        for log in cluster.logs:
            log.kill()
        bystander.start()  # it must not take the others' mementos for expired
        wait_until(lambda: "is empty" in bystander.output(), "the bystander to start")
        bystander.kill()
        copies = [log.copy_disk() for log in cluster.logs]
        for log, disk in zip(cluster.logs, disks):
            log.roll_back(disk)
        for log in cluster.logs:
            log.start()
        return copies

    for node in cluster.nodes[1:]:
        node.kill()
    old = restart_replicas()
    cluster.leader()
    cluster.nodes[0].kill()
    restart_replicas(old)
    time.sleep(2)
    assert cluster.status()["leader"] is None
