"""A node's --skip, for an operation that some node has got past."""

import re
import time

import pytest

from harness import PROGRAM, lockstep, wait_until
from harness.counting import Counting
from harness.releases import VERSIONS, release

COUNT = "return #redis.call('ZRANGE', KEYS[1], 0, -1)"


class Incident:
    """Two nodes, with a sorted set that is too large to read within a small allowance, and their disks as of then."""

    def __init__(self, cluster, backup):
        self.cluster, self.backup = cluster, backup
        cluster.client()("ZADD", "board", *(word for i in range(5000) for word in (i, f"player:{i}")))
        self.back_up()
        self.disks = {}
        for node in cluster.nodes:
            node.stop()
            self.disks[node] = node.copy_disk()
            node.start()
            node.wait_for("serving")

    def back_up(self):
        lockstep("backup", *self.cluster.admin_flags, "--dir", self.backup, check=True)

    def find(self, command):
        self.back_up()
        found = lockstep("restore", "--from", self.backup, "--find", command, check=True).stdout
        return ",".join(re.findall(r"^\d+\.\d+", found, re.M))

    def skip(self, spots, *nodes):
        for node in nodes:
            node.kill()
            node.roll_back(self.disks[node])
            node.command += ["--skip", spots]
        for node in nodes:
            node.start()

    def expect(self, *replies):
        self.cluster.wait_until_serving()
        for node in self.cluster.nodes:
            assert node.client(strict=True).pipeline([("ZCARD", "board"), ("GET", "gold")]) == list(replies)
        self.cluster.agreed_digest()


@pytest.fixture
def incident(make_cluster, tmp_path):
    return Incident(make_cluster(logs=1, nodes=2), tmp_path / "backup")


def count_and_earn(client, key):
    """Returns the gold, which is what the cluster has even if it refused some writes as late."""
    client.pipeline([("EVAL", COUNT, 1, key), *[("INCR", "gold")] * 50])
    wait_until(lambda: client("INCR", "gold"))
    return client("STRICT", "GET", "gold")


@pytest.mark.parametrize(
    "mistake, counted",
    [(("DEL", "board"), "board"), (("RENAME", "board", "archive"), "archive")],
    ids=["lost", "doubled"],
)
def test_each_later_write_is_applied_once(incident, mistake, counted):
    cluster = incident.cluster
    cluster.client()(*mistake)
    count_and_earn(cluster.client(), counted)
    for node in cluster.nodes:  # so that processes which joined after it have got past too
        node.restart()
        node.wait_for("serving")
    gold = count_and_earn(cluster.client(1), counted)
    incident.skip(incident.find(mistake[0]), *cluster.nodes)
    incident.expect(5000, gold)

    # Bounces are decided as usual again, also by a node that has no data, and by one that no longer has the flag.
    wait_until(lambda: cluster.client()("EVAL", COUNT, 1, "board"))
    assert int(cluster.client().info("lockstep")["bounced_writes"]) > 0
    gold = count_and_earn(cluster.client(), "board")
    first, second = cluster.nodes
    first.stop()
    first.wipe()
    first.start()
    incident.expect(5000, gold)
    second.stop()
    del second.command[-2:]
    second.start()
    first.restart()
    incident.expect(5000, gold)


def test_a_node_waits_while_another_serves_without_the_flag(incident):
    first, second = incident.cluster.nodes
    second.client()("DEL", "board")
    spots = incident.find("del")
    incident.skip(spots, first)
    wait_until(lambda: f"or are removed: {second.peer_address}" in first.output())
    with Counting(lambda _: second.client()) as counting:
        gold = count_and_earn(second.client(), "board")
        counting.wait_for_progress()
    assert first.state() == "catching_up"
    incident.skip(spots, second)
    incident.expect(5000, gold)
    counting.check(first.client(strict=True))


def test_a_node_goes_on_once_a_dead_member_is_removed(incident):
    cluster = incident.cluster
    first, dead = cluster.nodes
    first.client()("DEL", "board")
    gold = count_and_earn(first.client(), "board")
    dead.kill()
    incident.skip(incident.find("del"), first)
    wait_until(lambda: f"or are removed: {dead.peer_address}" in first.output())
    lockstep("remove-node", dead.peer_address, "--force", *cluster.admin_flags, check=True)
    first.wait_for("serving")
    assert first.client().pipeline([("ZCARD", "board"), ("GET", "gold")]) == [5000, gold]


def test_a_second_operation_may_be_skipped_later(incident):
    cluster = incident.cluster
    cluster.client()("DEL", "board")
    count_and_earn(cluster.client(), "board")
    incident.skip(incident.find("del"), *cluster.nodes)
    cluster.wait_until_serving()
    cluster.client()("UNLINK", "board")
    gold = count_and_earn(cluster.client(), "board")
    incident.skip(incident.find("unlink"), *cluster.nodes)
    incident.expect(5000, gold)


def test_a_node_refuses_what_its_data_has_run_or_the_log_lacks(incident):
    node = incident.cluster.nodes[0]
    node.client().pipeline([("DEL", "board"), ("INCR", "gold")])
    for spots, cause in ((incident.find("del"), "which was not skipped"), ("1000000.0", "no operation 1000000.0")):
        node.stop()
        node.command += ["--skip", spots]
        node.start()
        assert node.wait() == 1 and cause in node.output()
        del node.command[-2:]
        node.start()
        incident.expect(0, b"1")


def incident_on(version, make_cluster, tmp_path, **options):
    cluster = make_cluster(form=False, logs=1, nodes=2, **options)
    for node in cluster.nodes if version else []:
        node.command[0] = release(version)
    cluster.form()
    return Incident(cluster, tmp_path / "backup")


def upgrade(*nodes):
    for node in nodes:
        node.command[0] = PROGRAM


@pytest.mark.parametrize("version", VERSIONS)
def test_skipping_what_old_nodes_had_got_past_keeps_later_writes(make_cluster, tmp_path, version):
    incident = incident_on(version, make_cluster, tmp_path)
    cluster = incident.cluster
    cluster.client()("DEL", "board")
    gold = count_and_earn(cluster.client(), "board")
    spots = incident.find("del")
    for node in cluster.nodes:
        node.kill()
    upgrade(*cluster.nodes)
    incident.skip(spots, *cluster.nodes)
    incident.expect(5000, gold)
    cluster.nodes[0].stop()
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()
    incident.expect(5000, gold)


def test_nodes_refuse_if_an_old_log_does_not_show_which_writes_ran(make_cluster, tmp_path):
    incident = incident_on("0.3.0", make_cluster, tmp_path)
    cluster = incident.cluster
    cluster.client()("RENAME", "board", "archive")
    gold = count_and_earn(cluster.client(), "archive")
    upgrade(*cluster.nodes)
    incident.skip(incident.find("rename"), *cluster.nodes)
    for node in cluster.nodes:
        assert node.wait() == 1 and "could lose or double" in node.output()
    for node in cluster.nodes:
        del node.command[-2:]
        node.start()
    incident.expect(0, gold)


@pytest.mark.parametrize("has_flag", [True, False], ids=["skips", "ran"])
def test_a_node_takes_the_data_of_an_old_one_that_is_past(make_cluster, tmp_path, has_flag):
    incident = incident_on("0.3.0", make_cluster, tmp_path)
    new, old = incident.cluster.nodes
    old.client()("DEL", "board")
    spots = incident.find("del")
    if has_flag:
        incident.skip(spots, new, old)
        incident.cluster.wait_until_serving()
    gold = count_and_earn(old.client(), "board")
    upgrade(new)
    incident.skip(spots, new)
    incident.expect(5000 if has_flag else 0, gold)

    # Now the upgraded node's is the only copy that is past, and what it announced before must not count.
    upgrade(old)
    incident.skip(spots, old)
    incident.expect(5000 if has_flag else 0, gold)


def test_a_node_goes_back_to_its_own_data_if_the_old_one_that_was_past_gives_none(make_cluster, tmp_path):
    incident = incident_on("0.3.0", make_cluster, tmp_path)
    new, old = incident.cluster.nodes
    old.client()("DEL", "board")
    gold = count_and_earn(old.client(), "board")
    spots = incident.find("del")
    upgrade(new)
    old.pause()
    incident.skip(spots, new)
    wait_until(lambda: f"or are removed: {old.peer_address}" in new.output())
    time.sleep(0.5)  # in which the log names it as a donor, unless it has been silent for long
    old.kill()
    lockstep("remove-node", old.peer_address, "--force", *incident.cluster.admin_flags, check=True)
    new.wait_for("serving")
    assert new.client().pipeline([("ZCARD", "board"), ("GET", "gold")]) == [5000, gold]


@pytest.mark.parametrize("version, has_flag", [("0.3.0", True), (None, False)])
def test_a_former_member_that_ran_it_does_not_serve(make_cluster, tmp_path, version, has_flag):
    incident = incident_on(version, make_cluster, tmp_path)
    first, former = incident.cluster.nodes
    former.client()("DEL", "board")
    gold = count_and_earn(former.client(), "board")
    spots = incident.find("del")
    former.stop()
    upgrade(first, former)
    incident.skip(spots, first)
    lockstep("remove-node", former.peer_address, "--force", *incident.cluster.admin_flags, check=True)
    first.wait_for("serving")
    wait_until(lambda: first.client()("SET", "later", 1))
    former.command += ["--skip", spots] * has_flag
    former.start()
    assert former.wait() == 1 and f"with --skip {spots} on an empty directory" in former.output()
    former.wipe()
    former.command += ["--skip", spots]
    former.start()
    incident.expect(5000, gold)


def test_a_restore_does_not_run_what_the_nodes_skipped(incident, tmp_path):
    cluster = incident.cluster
    cluster.client()("DEL", "board")
    count_and_earn(cluster.client(), "board")
    spots = incident.find("del")
    incident.skip(spots, *cluster.nodes)
    cluster.wait_until_serving()
    wait_until(lambda: cluster.client()("SET", "later", 1))
    incident.back_up()
    refused = lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "without")
    assert refused.returncode == 1 and f"give --skip {spots}" in refused.stderr
    lockstep("restore", "--from", incident.backup, "--dir", tmp_path / "with", "--skip", spots, check=True)


@pytest.mark.parametrize("version", VERSIONS)
def test_the_flag_may_stay_through_an_upgrade(make_cluster, version):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    program = cluster.nodes[0].command[0]
    for node in cluster.nodes:
        node.command[0] = release(version)
    cluster.form()
    spot = f"{cluster.client()('LOCKSTEP', 'POSITION')}.999"
    for number, node in enumerate(cluster.nodes * 2, 1):
        node.stop()
        if number == 1:
            node.wipe()
        node.command[0] = program
        node.command += ["--skip", spot]
        node.start()
        cluster.wait_until_serving()
        wait_until(lambda: node.client()("SET", number, 1))
        assert node.client(strict=True)("DBSIZE") == number
    assert int(cluster.client().info("lockstep")["behaviour_version"]) >= 3
    cluster.agreed_digest()
