"""Forming the log, changing its members under load, and rebuilding it."""

import random

import pytest

from harness import lockstep, wait_until
from harness.counting import Counting
from harness.releases import PREVIOUS, release, set_program


def states(cluster, kind):
    return sorted(member["state"] for member in cluster.status()[kind])


def test_init_needs_every_replica_and_works_once(make_cluster):
    cluster = make_cluster(nodes=0, form=False)
    for replica in cluster.logs[:2]:
        replica.start()
    refused = lockstep("init", *cluster.admin_flags)
    assert refused.returncode == 1 and f"{cluster.logs[2].address} does not answer" in refused.stderr
    assert lockstep("status", *cluster.admin_flags).returncode == 1
    assert cluster.status()["leader"] is None
    assert states(cluster, "logs") == ["recovering", "recovering", "unreachable"]

    cluster.logs[2].start()
    lockstep("init", *cluster.admin_flags, check=True)
    assert "is not empty" in lockstep("init", *cluster.admin_flags).stderr
    wait_until(lambda: states(cluster, "logs") == ["follower", "follower", "leader"], "all replicas to vote")


def test_three_replicas_become_five_and_the_first_three_leave(cluster):
    with Counting(lambda thread: cluster.client(thread % 3)) as load:
        for _ in range(2):
            cluster.add_replica()
        assert states(cluster, "logs") == ["follower"] * 4 + ["leader"]
        cluster.add_replica()
        for replica in cluster.logs[:3]:
            lockstep("replica", "remove", replica.address, *cluster.admin_flags, check=True)
            replica.stop()
            load.wait_for_progress()
        cluster.leader().kill()
        load.wait_for_progress()
    assert load.errors == [] and load.lost_connections == 0
    load.check(cluster.client())
    cluster.agreed_digest()


def test_a_node_is_removed_only_out_of_service_and_the_last_two_copies_are_kept(cluster):
    first, second, _ = cluster.nodes
    wait_until(lambda: states(cluster, "nodes") == ["serving"] * 3, "all to report")
    with Counting(lambda thread: first.client()) as load:
        for flags in ([], ["--force"]):
            refusal = lockstep("remove-node", first.peer_address, *flags, *cluster.admin_flags)
            assert refusal.returncode == 1 and "is serving clients: stop it" in refusal.stderr
        load.wait_for_progress()
    assert load.errors == [] and load.lost_connections == 0
    first.pause()
    lockstep("remove-node", first.peer_address, *cluster.admin_flags, check=True)
    first.resume()
    assert first.wait() == 3 and "an operator has removed this node" in first.output()
    assert len(cluster.status()["nodes"]) == 2
    assert second.stop() == 0
    assert "at least 2" in lockstep("remove-node", second.peer_address, *cluster.admin_flags).stderr
    assert "no member" in lockstep("remove-node", first.peer_address, *cluster.admin_flags).stderr


@pytest.mark.parametrize("survivors", [0, 1])
def test_a_rebuild_keeps_all_that_the_nodes_have(cluster, survivors):
    with Counting(lambda thread: cluster.client(thread % 3)) as load:
        behind = next(replica for replica in cluster.logs if replica is not cluster.leader())
        behind.kill()
        load.wait_for_progress()
        for replica in cluster.logs:
            replica.kill()
    for replica in cluster.logs:
        if not (survivors and replica is behind):
            replica.wipe()
        replica.start()

    dry = lockstep("rebuild", *cluster.admin_flags)
    assert dry.returncode == 1 and "The data of the node" in dry.stdout and "nothing was changed" in dry.stderr
    assert "lockstep rebuild" in lockstep("status", *cluster.admin_flags).stdout
    lockstep("rebuild", "--yes", *cluster.admin_flags, check=True)
    wait_until(lambda: states(cluster, "nodes") == ["serving"] * 3, "the nodes to join again")
    cluster.wait_until_serving()
    load.check(cluster.client())
    assert cluster.client(1)("SET", "after", 1) == "OK"
    cluster.agreed_digest()


@pytest.mark.parametrize("copied", [True, False])
def test_a_node_at_a_new_address_is_a_new_member(make_cluster, copied):
    cluster = make_cluster(logs=1, nodes=2)
    old, new = cluster.nodes[1], cluster.add_node()
    assert old.stop() == 0
    (old.copy_disk() if copied else old.directory).rename(new.directory)
    new.start()
    new.wait_for("serving")
    advice = f"`lockstep remove-node {old.peer_address}`"
    wait_until(lambda: advice in new.output(), "the node to name its former address")
    wait_until(lambda: advice in " ".join(cluster.status()["problems"]), "the status to name it")
    assert len(cluster.status()["nodes"]) == 3
    lockstep("remove-node", old.peer_address, *cluster.admin_flags, check=True)
    wait_until(lambda: cluster.status()["problems"] == [], "all to be well")


def test_stopped_nodes_count_until_they_are_removed(make_cluster):
    cluster = make_cluster(logs=1, nodes=7, log_flags=["--retain", "4mb"])
    for node in cluster.nodes[3:]:
        assert node.stop() == 0
    lacked = cluster.status()["commit"] + 1
    wait_until(lambda: states(cluster, "nodes").count("unreachable") == 4)
    for number in range(12):
        assert cluster.client()("SET", number % 4, random.Random(number).randbytes(1 << 20)) == "OK"
    status = cluster.status()
    assert len(status["nodes"]) == 7 and status["first"] <= lacked

    for node in status["nodes"]:
        if node["state"] == "unreachable":
            lockstep("remove-node", node["address"], *cluster.admin_flags, check=True)
    for number in range(60):  # more than the log can hold
        value = random.Random(number).randbytes(1 << 20)
        wait_until(lambda: cluster.client().ask("SET", number % 4, value) == "OK", "room in the log")
    assert len(cluster.status()["nodes"]) == 3
    for node in cluster.nodes[3:]:
        node.start()
    cluster.wait_until_serving()
    cluster.agreed_digest()
    assert cluster.client(6)("GET", 3) == value


def lose_zone_and_restart_a_replica(cluster):
    """The last replica and node stay down."""
    for member in (cluster.logs[1], cluster.logs[2], cluster.nodes[-1]):
        member.kill()
    cluster.logs[1].start()


def test_recover_ends_the_wait_for_a_replica_and_a_node_that_are_lost(make_cluster):
    cluster = make_cluster()
    wait_until(lambda: states(cluster, "logs") == ["follower", "follower", "leader"])
    assert "has a leader" in lockstep("recover", "--yes", *cluster.admin_flags).stderr
    assert cluster.client(2)("SET", "before", 1) == "OK"
    lose_zone_and_restart_a_replica(cluster)

    wait_until(lambda: "run `lockstep recover`" in lockstep("status", *cluster.admin_flags).stdout)
    dry = lockstep("recover", *cluster.admin_flags)
    assert dry.returncode == 1 and "Nothing is lost if" in dry.stdout and "nothing was changed" in dry.stderr
    assert cluster.status()["leader"] is None
    lockstep("recover", "--yes", *cluster.admin_flags, check=True)
    wait_until(lambda: states(cluster, "nodes").count("serving") == 2)
    wait_until(lambda: cluster.client(0)("STRICT", "EXISTS", "before") == 1)


@pytest.mark.parametrize("old_replica_returns", [False, True])
def test_a_node_with_writes_that_recover_gave_up_is_refused_even_once_the_log_is_trimmed(
    make_cluster, old_replica_returns
):
    cluster = make_cluster(log_flags=["--retain", "4mb"])
    lost, kept = cluster.nodes[2], [*cluster.logs[:2], *cluster.nodes[:2]]
    for member in reversed(cluster.members):
        assert member.stop() == 0
    snapshots = [member.copy_disk() for member in kept]
    for member in cluster.members:
        member.start()
    cluster.wait_until_serving()
    wait_until(lambda: lost.client().ask("SET", "given up", 1) == "OK")
    for member in reversed(cluster.members):
        assert member.stop() == 0
    for member, snapshot in zip(kept, snapshots):
        member.roll_back(snapshot)
        member.start()

    def serves_after_an_order() -> bool:
        lockstep("recover", "--yes", *cluster.admin_flags)
        return states(cluster, "nodes").count("serving") == 2

    wait_until(serves_after_an_order)
    if old_replica_returns:
        set_program(release(PREVIOUS), cluster.logs[2])
        cluster.logs[2].start()
        wait_until(lambda: states(cluster, "logs").count("follower") == 2)
    past_the_lost_writes = cluster.status()["commit"] + 100
    value = random.Random(0).randbytes(100_000)
    while cluster.status()["first"] < past_the_lost_writes:
        wait_until(lambda: all(cluster.client().ask("SET", "filler", value) == "OK" for _ in range(20)))
    wait_until(
        lambda: all(cluster.client().ask("SET", "filler", value) == "OK" for _ in range(20))
    )  # followers trim too
    lost.start()
    assert lost.wait() == 3


def test_on_one_machine_recover_sees_for_itself_that_a_node_has_ended(make_cluster):
    cluster = make_cluster()
    assert cluster.client()("SET", "before", 1) == "OK"
    leader = cluster.leader()
    first, second = (log for log in cluster.logs if log is not leader)
    dropped, *others = cluster.nodes
    for member in (first, dropped):
        member.kill()
    wait_until(lambda: f"dropping the data node {dropped.peer_address}" in leader.output())
    wait_until(lambda: cluster.client(1).ask("SET", "after", 1) == "OK")
    for member in (second, *others):
        member.kill()
    wait_until(lambda: cluster.status()["leader"] is None)
    for member in (first, dropped):
        member.start()
    wait_until(lambda: "`lockstep recover`" in lockstep("status", *cluster.admin_flags).stdout)
    lockstep("recover", "--yes", *cluster.admin_flags, check=True)
    wait_until(lambda: cluster.client().ask("EXISTS", "before", "after") == 2)


def test_status_does_not_advise_removing_a_node_that_waits_for_a_leader(make_cluster):
    cluster = make_cluster(nodes=2)
    running, dead = cluster.nodes
    for member in cluster.members:
        member.kill()
    cluster.logs[0].start()
    running.start()

    def not_heard_from():
        return [problem for problem in cluster.status()["problems"] if "not heard from" in problem]

    wait_until(lambda: [problem.split(": ")[0] for problem in not_heard_from()] == [dead.peer_address])
    assert not any("remove-node" in problem for problem in cluster.status()["problems"])  # it needs a leader


def test_inspect_finds_damage_and_the_replica_repairs_it(cluster):
    client = cluster.client()
    for number in range(200):
        client("SET", number, "x" * 1000)
    replica = cluster.logs[0]
    assert lockstep("inspect", "--dir", replica.directory).returncode == 1  # it is in use
    replica.stop()
    assert (
        f"{cluster.nodes[0].peer_address} joins" in lockstep("inspect", "--dir", replica.directory, "--entries").stdout
    )

    first = next(path for path in sorted(replica.directory.glob("segment-*")) if path.stat().st_size > 0)
    with open(first, "r+b") as segment:
        segment.seek(60)
        segment.write(b"damage")
    damaged = lockstep("inspect", "--dir", replica.directory)
    assert damaged.returncode == 1 and "damaged" in damaged.stderr
    replica.start()
    wait_until(lambda: states(cluster, "logs") == ["follower", "follower", "leader"], "it to vote again")
    replica.stop()
    assert "all checksums match" in lockstep("inspect", "--dir", replica.directory, check=True).stdout
