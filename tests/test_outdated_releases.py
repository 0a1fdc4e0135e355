"""Releases before the previous one are refused, and their clusters are upgraded with a stop or by way of 0.6.0."""

import os

import pytest

from datasets import contents, fill
from harness import PROGRAM, lockstep, wait_until
from harness.counting import Counting
from harness.releases import PREVIOUS, form_with_outdated_nodes, release, set_program
from samples.make import await_newest_behaviour

ADVICE = "upgrade every member to 0.6.0 first"

each_release = pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0"])


def switch(program, *members):
    for member in members:
        member.kill()
    set_program(program, *members)
    for member in members:
        member.start()


def cluster_of(version, make_cluster, **options):
    cluster = make_cluster(form=False, **options)
    cluster.admin_program = release(version)
    set_program(release(version), *cluster.members)
    cluster.form()
    return cluster


def is_refused(*arguments, program=PROGRAM):
    result = lockstep(*arguments, program=program)
    return result.returncode != 0 and ADVICE in result.stdout + result.stderr


@each_release
def test_their_cluster_is_not_joined_and_not_harmed(make_cluster, tmp_path, version):
    cluster = cluster_of(version, make_cluster)
    assert is_refused("status", *cluster.admin_flags)
    assert is_refused("backup", *cluster.admin_flags, "--dir", tmp_path / "backup")

    replica, node = next(log for log in cluster.logs if log is not cluster.leader()), cluster.nodes[2]
    with Counting(lambda thread: cluster.client(thread % 2)) as counting:
        switch(PROGRAM, node)
        assert node.wait() != 0 and ADVICE in node.output()
        switch(PROGRAM, replica)
        wait_until(lambda: ADVICE in replica.output())
        counting.wait_for_progress()
        switch(release(version), node, replica)
        node.wait_for("serving")
        counting.wait_for_progress()
    counting.check(node.client())
    wait_until(lambda: {log["state"] for log in cluster.status()["logs"]} == {"leader", "follower"})
    cluster.agreed_digest()


@each_release
def test_their_members_and_commands_are_refused_with_advice(make_cluster, tmp_path, version):
    cluster = make_cluster(nodes=1)
    node = cluster.add_node()
    switch(release(version), node)
    assert node.wait() != 0 and ADVICE in node.output()
    assert len(cluster.status()["nodes"]) == 1
    assert is_refused("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", program=release(version))

    leader = cluster.leader()
    replica = next(log for log in cluster.logs if log is not leader)
    replica.kill()
    replica.wipe()
    switch(release(version), replica)
    wait_until(lambda: ADVICE in lockstep("status", *cluster.admin_flags).stdout)
    wait_until(lambda: ADVICE in leader.output())
    assert cluster.client()("INCR", "gold") == 1


def leave_far_behind(cluster, node):
    """Returns once the log has trimmed what that node lacks."""
    assert node.stop() == 0
    position = cluster.status()["commit"]

    def is_trimmed():
        cluster.client().ask("SET", "filler", os.urandom(500_000))
        return cluster.status()["first"] > position + 100

    wait_until(is_trimmed)


@each_release
def test_their_cluster_is_upgraded_with_a_stop_though_a_node_is_far_behind(make_cluster, version):
    cluster = cluster_of(version, make_cluster, log_flags=["--retain", "4mb"])
    fill(cluster.client(), large=1500)
    behind = cluster.nodes[2]
    leave_far_behind(cluster, behind)
    cluster.client().pipeline([("DEL", "hash:1500"), ("LPOP", "list:1500", 700)])
    before = contents(cluster.client(strict=True))
    for member in (*cluster.nodes[:2], *cluster.logs):
        assert member.stop() == 0

    cluster.admin_program = PROGRAM
    switch(PROGRAM, *cluster.members)
    cluster.wait_until_serving()
    await_newest_behaviour(behind.client())
    assert behind.client().info("lockstep")["snapshots_installed"] != "0"
    assert contents(behind.client(strict=True)) == before
    cluster.agreed_digest()


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_data_is_copied_while_a_stopped_node_keeps_their_behaviour_in_force(make_cluster, tmp_path, version):
    """That node can be removed only once there is a second copy."""
    cluster = cluster_of(version, make_cluster, logs=1, log_flags=["--retain", "4mb"])
    donor, gone, behind = cluster.nodes
    cluster.client()("MSET", "gold", 1, "hat", 1)
    leave_far_behind(cluster, behind)
    cluster.client().pipeline([("INCR", "gold"), ("DEL", "hat")])
    for member in (donor, gone, *cluster.logs):
        assert member.stop() == 0

    cluster.admin_program = PROGRAM
    switch(PROGRAM, *cluster.logs, donor, behind)
    wait_until(lambda: "fetched" in behind.output(), "its copy")
    wait_until(lambda: f"{gone.peer_address}. If they are stopped" in behind.output(), "advice")
    assert behind.client().ask("GET", "gold").prefix == "LOADING"
    cluster.nodes.remove(gone)
    wait_until(lambda: lockstep("remove-node", gone.peer_address, *cluster.admin_flags).returncode == 0)
    cluster.wait_until_serving()
    assert behind.client()("MGET", "gold", "hat") == [b"2", None]
    cluster.agreed_digest()


def test_an_empty_node_replaces_one_that_is_gone_for_good(make_cluster):
    cluster = cluster_of("0.3.0", make_cluster, logs=1, nodes=2)
    cluster.client()("SET", "gold", 7)
    kept, gone = cluster.nodes
    gone.kill()
    cluster.admin_program = PROGRAM
    switch(PROGRAM, *cluster.logs, kept)
    wait_until(lambda: f"{gone.peer_address}. If they are stopped" in kept.output())
    gone.wipe()
    switch(PROGRAM, gone)
    cluster.wait_until_serving()
    assert [node.client()("GET", "gold") for node in cluster.nodes] == [b"7"] * 2


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0"])
def test_a_node_waits_under_replicas_of_0_6_0_until_no_older_node_is_a_member(make_cluster, version):
    cluster = make_cluster(form=False)
    form_with_outdated_nodes(cluster, version)
    first, *others = cluster.nodes
    with Counting(lambda thread: others[thread % 2].client()) as counting:
        switch(PROGRAM, first)
        wait_until(lambda: ADVICE in first.output())
        counting.wait_for_progress()
        assert first.client().ask("GET", "count:0").prefix == "LOADING"
    assert not counting.errors
    switch(release(PREVIOUS), *others)
    cluster.wait_until_serving()
    counting.check(first.client(), exactly=True)
    cluster.agreed_digest()
