"""A node's --skip, which is honoured only for an operation that crashes every member."""

import os
import re
import signal
import subprocess

import pytest

from harness import PROGRAM, lockstep, wait_until
from harness.counting import Counting
from harness.poison import POISON, with_bug
from harness.releases import OUTDATED, PREVIOUS, form_with_outdated_nodes, release, set_program, upgrade_replicas

COUNT = "return #redis.call('ZRANGE', KEYS[1], 0, -1)"


class Afresh:
    """Makes each call on a new connection, since one that has been refused takes no more writes."""

    def __init__(self, target):
        self.target = target

    def __call__(self, *command):
        return self.target.client()(*command)

    def __getattr__(self, method):
        return getattr(self.target.client(), method)


class Incident:
    """Two nodes, with a sorted set that is too large to read within a small allowance, and their disks as of then."""

    def __init__(self, cluster, backup, copier=PROGRAM):
        self.cluster, self.backup = cluster, backup
        cluster.client()("ZADD", "board", *(word for i in range(5000) for word in (i, f"player:{i}")))
        subprocess.run([copier, "backup", *cluster.admin_flags, "--dir", backup], check=True, timeout=120)
        self.disks = {}
        for node in cluster.nodes:
            node.stop()
            self.disks[node] = node.copy_disk()
            node.start()
            node.wait_for("serving")

    def back_up(self):
        lockstep(
            "backup", *self.cluster.admin_flags, "--dir", self.backup, check=True, program=self.cluster.admin_program
        )

    def find(self, command):
        self.back_up()
        found = lockstep("restore", "--from", self.backup, "--find", command, check=True).stdout
        return ",".join(re.findall(r"^\d+\.\d+", found, re.M))

    def roll_back(self, *nodes):
        for node in nodes:
            node.kill()
            node.roll_back(self.disks[node])

    def plant_bug(self, *nodes):
        for node in nodes:
            node.stop()
            node.command[:0] = with_bug(self.backup.parent)
            node.start()
            node.wait_for("serving")

    def crash(self, *nodes):
        """Returns the operation that they name."""
        self.plant_bug(*nodes)
        self.cluster.client().send(*POISON)
        (spot,) = {named_by(node) for node in nodes}
        return spot

    def expect(self, *replies):
        self.cluster.wait_until_serving()
        for node in self.cluster.nodes:
            assert node.client(strict=True).pipeline([("ZCARD", "board"), ("GET", "gold")]) == list(replies)
        self.cluster.agreed_digest()


def incident_on(version, make_cluster, tmp_path, **options):
    cluster = make_cluster(form=False, logs=1, nodes=2, **options)
    if version not in (None, PREVIOUS):
        form_with_outdated_nodes(cluster, version)
        return Incident(cluster, tmp_path / "backup", release(version))
    if version:
        set_program(release(version), *cluster.nodes)
    cluster.form()
    return Incident(cluster, tmp_path / "backup")


@pytest.fixture
def incident(make_cluster, tmp_path):
    return incident_on(None, make_cluster, tmp_path)


def named_by(node):
    assert node.wait() == -signal.SIGABRT
    return re.findall(r"give --skip (\S+)", node.output())[-1]


def skip(spots, *nodes):
    for node in nodes:
        node.kill()
        node.command += ["--skip", spots]
    for node in nodes:
        node.start()


def take_flag_off(node):
    del node.command[node.command.index("--skip") :]


def mend_bug(node):
    del node.command[:3]


def set_effect(effect, *nodes):
    for node in nodes:
        node.command[2] = f"POISON_EFFECT={effect}"


def is_refused(node, cause):
    return node.wait() == 1 and cause in node.output().splitlines()[-1]


def leave_proof(client):
    """The fence of a write that bounces proves that its node has run all before."""
    bounces = client.info("lockstep")["bounced_writes"]
    while client.info("lockstep")["bounced_writes"] == bounces:
        client.ask("EVAL", "for i = 1, 100000 do redis.call('EXISTS', 'none') end", 0)
    wait_until(lambda: client("DEL", "none") == 0)


def wait_for_audit(node):
    audits = node.client().info("lockstep")["audits_agreed"]
    wait_until(lambda: node.client().info("lockstep")["audits_agreed"] != audits, "an audit")


def count_and_earn(client):
    """Returns the gold, which is what the cluster has even if it refused some writes as late."""
    client.pipeline([("EVAL", COUNT, 1, "board"), *[("INCR", "gold")] * 50])
    wait_until(lambda: client("INCR", "gold"))
    return client("STRICT", "GET", "gold")


def test_nodes_get_past_an_operation_that_crashes_them_all(incident):
    cluster = incident.cluster
    first, second = cluster.nodes
    with Counting(lambda thread: cluster.nodes[thread % 2].client()) as counting:
        spot = incident.crash(first, second)
        skip(spot, first, second)
        incident.cluster.wait_until_serving()
        counting.wait_for_progress()
    counting.check(first.client(strict=True))
    gold = count_and_earn(first.client())
    incident.expect(5000, gold)

    # What the nodes have agreed holds also for one that no longer has the bug, and for one that no longer has the flag.
    first.stop()
    first.wipe()
    mend_bug(first)
    first.start()
    incident.expect(5000, gold)
    second.stop()
    take_flag_off(second)
    second.start()
    first.restart()
    incident.expect(5000, gold)


@pytest.mark.parametrize("effect", ["kill", "spin"])
def test_an_operation_may_also_get_the_node_killed_or_hang_it(incident, effect):
    nodes = incident.cluster.nodes
    spot = incident.crash(*nodes)
    set_effect(effect, *nodes)
    skip(spot, *nodes)
    incident.expect(5000, None)


def test_a_trial_that_stands_still_counts_only_if_its_own_process_is_ended(incident):
    first, second = incident.cluster.nodes
    spot = incident.crash(first, second)
    set_effect("sleep", first, second)
    skip(spot, first, second)
    wait_until(lambda: first.output().count("poisoned") == second.output().count("poisoned") == 2)
    os.kill(int(re.findall(r"process (\d+) tries", first.output())[0]), signal.SIGABRT)
    wait_until(lambda: f"or are removed: {second.peer_address}" in first.output())

    second.kill()  # like a power loss, which proves nothing of the operation
    mend_bug(second)
    wait_until(lambda: second.start() or is_refused(second, "does not crash this node"), "its ports to be free")
    assert is_refused(first, "a node got past")


def test_an_operation_that_crashes_no_node_is_not_skipped(incident):
    """Had it been, the pop would have taken a player whom no client sees."""
    cluster = incident.cluster
    assert cluster.client().pipeline([("DEL", "board"), ("ZPOPMIN", "board"), ("INCR", "gold")]) == [1, [], 1]
    spots = incident.find("del")
    incident.roll_back(*cluster.nodes)
    skip(spots, *cluster.nodes)
    for node in cluster.nodes:
        assert is_refused(node, "use `lockstep restore --skip`")
    for node in cluster.nodes:
        take_flag_off(node)
        node.start()
    incident.expect(0, b"1")


def test_a_node_refuses_what_its_data_has_run_or_the_log_lacks(incident):
    node = incident.cluster.nodes[0]
    node.client().pipeline([("DEL", "board"), ("INCR", "gold")])
    for spots, cause in ((incident.find("del"), "which was not skipped"), ("1000000.0", "no operation 1000000.0")):
        node.stop()
        skip(spots, node)
        assert is_refused(node, cause)
        take_flag_off(node)
        node.start()
        incident.expect(0, b"1")


def test_a_node_that_crashes_alone_copies_the_one_that_survived(incident):
    survivor, victim = incident.cluster.nodes
    skip(incident.crash(victim), victim)
    gold = count_and_earn(survivor.client())
    assert is_refused(victim, "a node got past")
    take_flag_off(victim)
    victim.wipe()
    victim.directory.mkdir(exist_ok=True)
    (victim.directory / "node").touch()
    victim.start()
    incident.expect(0, gold)


def remove(node, cluster):
    lockstep("remove-node", node.peer_address, "--force", *cluster.admin_flags, check=True)


def test_removing_a_survivor_does_not_let_the_others_skip_what_it_has_answered(incident):
    survivor, victim = incident.cluster.nodes
    spot = incident.crash(victim)
    leave_proof(Afresh(survivor))
    survivor.kill()
    remove(survivor, incident.cluster)
    wait_until(lambda: len(incident.cluster.status()["nodes"]) == 1)
    skip(spot, victim)
    assert is_refused(victim, "a node got past")


def test_nor_if_it_had_no_time_to_leave_proof(incident):
    survivor, victim = incident.cluster.nodes
    spot = incident.crash(victim)
    wait_until(lambda: Afresh(survivor).ask("INCR", "gold") == 1)
    survivor.kill()
    remove(survivor, incident.cluster)
    skip(spot, victim)
    wait_until(lambda: not victim.running or victim.state() == "serving")
    assert not victim.running, "it serves without an operation that the survivor had run"
    assert is_refused(victim, "add --give-up") or is_refused(victim, "a node got past")  # if an audit came by

    survivor.start()
    survivor.wait_for("serving")
    assert survivor.client()("STRICT", "GET", "gold") == b"1"


def positions_to_give_up(node):
    assert is_refused(node, "add --give-up")
    return re.findall(r"--give-up (\S+)", node.output())[-1]


def give_up(positions, node):
    node.command += ["--give-up", positions]
    node.start()


def test_a_node_goes_on_once_a_dead_member_is_removed_and_its_positions_are_given_up(incident):
    """If that one returns and does not crash, it is stopped before it serves other data than the first."""
    first, dead = incident.cluster.nodes
    spot = incident.crash(first, dead)
    skip(spot, first)
    wait_until(lambda: f"or are removed: {dead.peer_address}" in first.output())
    assert first.state() == "catching_up"
    remove(dead, incident.cluster)
    positions = positions_to_give_up(first)
    assert positions.startswith(spot.split(".")[0] + "-") and f"a start of {dead.peer_address} left" in first.output()
    give_up("1-1000000", first)  # which names nothing
    assert positions_to_give_up(first) == positions
    give_up(positions, first)
    first.wait_for("serving")
    gold = count_and_earn(first.client())

    mend_bug(dead)
    dead.start()
    assert is_refused(dead, f"with --skip {spot} on an empty directory")
    dead.wipe()
    skip(spot, dead)
    incident.expect(5000, gold)


@pytest.mark.parametrize("directory", ["kept", "emptied"])
def test_a_survivor_that_crashes_at_its_next_start_does_not_consent_for_the_first(incident, directory):
    nodes = survivor, victim = incident.cluster.nodes
    incident.plant_bug(victim)
    wait_for_audit(survivor)  # so that the next, which would leave proof, is far off
    survivor.client()(*POISON)
    spot = named_by(victim)
    assert Afresh(survivor)("INCR", "gold") == 1
    answered = survivor.client()("LOCKSTEP", "POSITION")
    survivor.kill()
    if directory == "emptied":
        survivor.wipe()
    survivor.command[:0] = with_bug(incident.backup.parent)
    survivor.start()
    assert named_by(survivor) == spot
    skip(spot, *nodes)
    wait_until(lambda: not victim.running or victim.state() == "serving")
    assert not victim.running, "it serves without an operation that the survivor had run"
    (positions,) = {positions_to_give_up(node) for node in nodes}
    assert f"a start of {survivor.peer_address} left" in victim.output()
    first, last = map(int, positions.split("-"))
    assert first == int(spot.split(".")[0]) and last >= answered
    for node in nodes:
        give_up(positions, node)
    incident.expect(5000, b"1")


def test_every_start_that_has_crashed_consents_though_its_record_follows_a_torn_one(incident):
    nodes = incident.cluster.nodes
    spot = incident.crash(*nodes)
    for node in nodes:
        with open(node.directory / "crashes", "ab") as record:
            record.write(b"torn")
        node.start()
        assert named_by(node) == spot
    skip(spot, *nodes)
    incident.expect(5000, None)


def test_a_second_operation_may_be_skipped_later(incident):
    cluster = incident.cluster
    skip(incident.crash(*cluster.nodes), *cluster.nodes)
    cluster.wait_until_serving()
    gold = count_and_earn(cluster.client())
    cluster.client().send(*POISON)
    (spot,) = {named_by(node) for node in cluster.nodes}
    skip(spot, *cluster.nodes)
    incident.expect(5000, gold)


def test_two_operations_in_a_row_are_tried_one_after_the_other(incident):
    cluster = incident.cluster
    incident.plant_bug(*cluster.nodes)
    with pytest.raises(OSError):
        cluster.client().pipeline([POISON, POISON])
    (spot,) = {named_by(node) for node in cluster.nodes}
    position, index = map(int, spot.split("."))
    skip(f"{spot},{position}.{index + 1}", *cluster.nodes)
    incident.expect(5000, None)
    assert cluster.nodes[0].output().count("crashes or hangs this node") == 2


def test_a_restore_does_not_run_what_the_nodes_skipped(incident, tmp_path):
    cluster = incident.cluster
    spot = incident.crash(*cluster.nodes)
    skip(spot, *cluster.nodes)
    cluster.wait_until_serving()
    count_and_earn(cluster.client())
    incident.back_up()
    refused = lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "without")
    assert refused.returncode == 1 and f"give --skip {spot}" in refused.stderr
    lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "with", "--skip", spot, check=True)


def test_old_and_new_nodes_skip_together(make_cluster, tmp_path):
    incident = incident_on(PREVIOUS, make_cluster, tmp_path)
    old, new = incident.cluster.nodes
    set_program(PROGRAM, new)
    with Counting(lambda thread: incident.cluster.nodes[thread % 2].client()) as counting:
        skip(incident.crash(old, new), old, new)
        give_up(positions_to_give_up(new), new)  # the old one keeps no record of its crashes
        incident.cluster.wait_until_serving()
        counting.wait_for_progress()
    counting.check(new.client(strict=True))
    incident.expect(5000, None)
    wait_for_audit(new)


def test_an_old_node_waits_for_a_new_one_to_give_up_a_removed_member(make_cluster, tmp_path):
    cluster = make_cluster(form=False, logs=1, nodes=3)
    set_program(release(PREVIOUS), *cluster.nodes)
    cluster.form()
    old, new, dead = cluster.nodes
    set_program(PROGRAM, new)
    skip(Incident(cluster, tmp_path / "backup").crash(old, new, dead), old, new)
    wait_until(lambda: f"or are removed: {dead.peer_address}" in new.output())
    remove(dead, cluster)
    positions = positions_to_give_up(new)
    wait_until(lambda: f"or are removed: {new.peer_address}\n" in old.output())
    assert old.state() == "catching_up"
    give_up(positions, new)
    for node in (old, new):
        node.wait_for("serving")
    count_and_earn(old.client())
    wait_for_audit(new)


@pytest.mark.parametrize("positions", ["", "7", "7-", "-7", "9-7", "7-9-11", "7.0-9"])
def test_positions_to_give_up_are_a_first_and_a_last(positions):
    refused = lockstep("node", f"--give-up={positions}")
    assert refused.returncode == 2 and "--give-up" in refused.stderr


@pytest.mark.parametrize("version", [PREVIOUS, "0.4.0", OUTDATED])
def test_the_flag_may_stay_through_an_upgrade(make_cluster, tmp_path, version):
    incident = incident_on(version, make_cluster, tmp_path)
    cluster = incident.cluster
    skip(incident.crash(*cluster.nodes), *cluster.nodes)
    cluster.wait_until_serving()
    gold = count_and_earn(cluster.client())
    incident.expect(5000, gold)
    for node in cluster.nodes:
        assert node.stop() == 0
    emptied = cluster.nodes[0]
    emptied.wipe()
    upgrade_replicas(cluster)
    set_program(PROGRAM, *cluster.nodes)
    for node in cluster.nodes:
        node.start()
    if version == OUTDATED:  # whose log does not show the skip, so only a copy can get a node past it
        assert is_refused(emptied, "directories that hold only an empty file `node`")
        take_flag_off(emptied)
        emptied.wipe()
        emptied.directory.mkdir()
        (emptied.directory / "node").touch()
        emptied.start()
    incident.expect(5000, gold)
