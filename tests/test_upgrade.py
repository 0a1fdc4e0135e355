"""A cluster of the previous release is upgraded member by member and under load."""

import itertools
import os
import secrets
import subprocess

import pytest

from datasets import contents, fill
from differential import TEMPLATES, Generator, has_one_reply
from harness import PROGRAM, Process, lockstep, wait_until
from harness.counting import FORMS, Counting
from harness.releases import PREVIOUS, PREVIOUS_BEHAVIOUR, form_with_old_node_first, release, set_program
from samples.make import await_newest_behaviour


@pytest.fixture
def old():
    return release(PREVIOUS)


def figures(node):
    with node.client() as client:
        return client.info("lockstep")


def restart_as(program, member, cluster):
    assert member.stop() == 0
    set_program(program, member)
    member.start()
    wait_until(lambda: {log["state"] for log in cluster.status()["logs"]} == {"leader", "follower"})
    cluster.wait_until_serving()


def use_connection_state(node):
    """For these a node logs more than the commands, and what it logs depends on its release."""
    with node.client(strict=True) as client, node.client(strict=True) as waiter:
        client("SELECT", 2)
        client.ask("CLUSTER", "SLOTS")
        for changes in (0, 1):
            client("WATCH", "watched", "missing")
            client.pipeline([("INCR", "watched")] * changes)
            assert (client.pipeline([("MULTI",), ("INCR", "watched"), ("EXEC",)])[-1] is None) == changes
        waiter.send("BLPOP", "jobs", 30)
        client.pipeline([("SELECT", 0), ("RPUSH", "jobs", "job"), ("SELECT", 2)])
        assert waiter.read() == [b"jobs", b"job"]
        client.ask("ONCE", secrets.token_hex(8), 1, "FCALL", "missing", 0)
        client("EVAL", "redis.call('SET', 'at', table.concat(redis.call('TIME')), 'PX', 500)", 0)


def write_until_all_agree(cluster, generator):
    """An audit compares every write that the nodes have applied."""
    before = [int(figures(node)["audits_agreed"]) for node in cluster.nodes]
    for node in itertools.cycle(cluster.nodes):
        use_connection_state(node)
        with node.client() as client:
            client("SELECT", 2)
            for _ in range(500):
                command = generator.command(generator.random.choice(list(TEMPLATES)))
                if has_one_reply(command):
                    client.ask(*(["EVAL", "return redis.pcall(unpack(ARGV))", 0] * (len(command) % 2)), *command)
            many = [f"many:{number}" for number in range(3000)]
            client("MSET", *itertools.chain.from_iterable(zip(many, many)))
            client("UNLINK", *many[::2])
        now = list(map(figures, cluster.nodes))
        assert {figure["repairs"] for figure in now} == {"0"}
        if all(int(figure["audits_agreed"]) > then for figure, then in zip(now, before)):
            return


@pytest.mark.parametrize("first", ["logs", "nodes"])
def test_a_rolling_upgrade_loses_nothing(make_cluster, tmp_path, old, first):
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    cluster = make_cluster(form=False, nodes=4, flags=["--secret-file", tmp_path / "secret"])
    set_program(old, *cluster.members)
    cluster.form()
    with cluster.client() as client:
        fill(client)
        client("SWAPDB", 0, 7)
        filled = contents(client)
    generator = Generator(seed=1, large=True)
    backup = [old, "backup", *cluster.admin_flags, "--dir", tmp_path / "backup", "--follow"]

    with Process(backup, tmp_path / "backup.log") as follower:
        with Counting(lambda thread: cluster.client(thread % 4), threads=16, forms=FORMS) as counting:
            for member in cluster.members if first == "logs" else reversed(cluster.members):
                restart_as(PROGRAM, member, cluster)
                # Going back is open until the last node is upgraded, and afterwards to a replica.
                if member in (cluster.nodes[1], cluster.logs[1]):
                    restart_as(old, member, cluster)
                    write_until_all_agree(cluster, generator)
                    if member is cluster.nodes[1]:
                        assert {int(figures(node)["behaviour_version"]) for node in cluster.nodes} == {
                            PREVIOUS_BEHAVIOUR
                        }
                    restart_as(PROGRAM, member, cluster)
                write_until_all_agree(cluster, generator)
                counting.wait_for_progress()
            await_newest_behaviour(cluster.client())
            write_until_all_agree(cluster, generator)
        assert follower.stop() == 0, follower.output()
    assert "INDOUBT" not in counting.errors
    counting.check(cluster.client(), exactly=True)
    cluster.agreed_digest()
    assert filled.items() <= contents(cluster.client(strict=True)).items()

    restored = make_cluster(form=False, logs=1, nodes=1)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", restored.nodes[0].directory, check=True)
    for member in restored.members:
        member.start()
    lockstep("init", *restored.admin_flags, "--from", restored.nodes[0].directory, check=True)
    restored.wait_until_serving()
    assert restored.agreed_digest() == cluster.agreed_digest()


@pytest.mark.parametrize("from_old", [True, False], ids=["from old", "from new"])
def test_either_release_copies_the_others_data(make_cluster, tmp_path, old, from_old):
    donor, receiver = (old, PROGRAM) if from_old else (PROGRAM, old)
    cluster = make_cluster(form=False, log_flags=["--retain", "4mb"])
    set_program(donor, *cluster.members)
    late = cluster.nodes[-1]
    set_program(receiver, late)
    form_with_old_node_first(cluster, cluster.nodes[0] if from_old else late)
    late.kill()
    late.wipe()
    client = cluster.client()
    fill(client)
    wait_until(lambda: client("SET", "filler", os.urandom(500_000)) and cluster.status()["first"] > 1)
    with Counting(lambda thread: cluster.client(thread % 2)) as counting:
        late.start()
        late.wait_for("serving")
    counting.check(late.client())
    assert figures(late)["snapshots_installed"] != "0"
    cluster.agreed_digest()
    subprocess.run([receiver, "backup", *cluster.admin_flags, "--dir", tmp_path / "backup"], check=True, timeout=120)


KEEP_REPLY = "redis.call('RPUSH', 'replies', cjson.encode({redis.pcall(unpack(ARGV))}))"


def test_a_script_gets_the_same_reply_to_any_command_from_both_releases(make_cluster, old):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    set_program(old, cluster.nodes[0])
    form_with_old_node_first(cluster, cluster.nodes[0])
    clients = [node.client(strict=True) for node in cluster.nodes]
    differing = []
    for name in sorted({name for client in clients for name in client("COMMAND", "LIST")}):
        calls = [("EVAL", KEEP_REPLY, 0, *name.split(b"|"), *[1] * count) for count in range(4)]
        clients[0].pipeline([("DEL", "replies"), *calls])
        replies = [client("LRANGE", "replies", 0, -1) for client in clients]
        assert replies[0]
        differing += [replies] if replies[0] != replies[1] else []
    assert differing == []


def command_table(client):
    """Each command's arity, flags, keys and categories, by which every node judges a script's calls."""
    return {row[0].decode(): row[1:7] for command in client("COMMAND") for row in [command, *command[9]]}


def test_both_releases_take_a_users_rules_alike_whatever_commands_they_name(make_cluster, tmp_path, old):
    def write_users(words):
        (tmp_path / "users").write_text(f"default admin root\nuser game on >pw ~* +@all {' '.join(words)}\n")

    write_users([])
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(form=False, logs=1, nodes=2, node_flags=flags, client_options={"password": "root"})
    old_node, new_node = cluster.nodes
    set_program(old, old_node)
    form_with_old_node_first(cluster, old_node)
    old_table, new_table = command_table(old_node.client()), command_table(new_node.client())
    assert [name for name in old_table if old_table[name] != new_table.get(name)] == []

    # Rules are logged with each script, and the old node could not parse these.
    assert new_node.stop() == 0
    for name in new_table.keys() - old_table.keys():
        write_users(["-del", f"-{name}"])
        new_node.start()
        assert new_node.wait() != 0 and "cannot be named in a rule" in new_node.output().splitlines()[-1]

    write_users(["-del"])
    new_node.start()
    new_node.wait_for("serving")
    client = new_node.client()
    client("AUTH", "game", "pw")
    assert client("EVAL", "return redis.call('INCRBY', 'gold', 5)", 0) == 5
    assert "no permissions" in str(client.ask("EVAL", "return redis.call('DEL', 'gold')", 0))
    assert old_node.client(strict=True)("GET", "gold") == b"5"


def test_a_node_of_the_previous_release_stops_once_the_behaviour_has_switched(make_cluster, old):
    cluster = make_cluster(logs=1, nodes=2)
    cluster.client()("SET", "gold", 7)
    node = cluster.nodes[1]
    assert node.stop() == 0
    set_program(old, node)
    node.start()
    assert node.wait() != 0
    set_program(PROGRAM, node)
    node.start()
    cluster.wait_until_serving()
    assert node.client()("GET", "gold") == b"7"


def test_a_node_of_the_previous_release_that_needs_a_copy_says_that_it_must_be_upgraded(make_cluster, old):
    cluster = make_cluster(nodes=1, log_flags=["--retain", "4mb"])
    client = cluster.client()
    await_newest_behaviour(client)
    wait_until(lambda: client("SET", "filler", os.urandom(500_000)) and cluster.status()["first"] > 1)
    late = cluster.add_node()
    set_program(old, late)
    late.start()
    assert late.wait() != 0 and "upgrade it" in late.output()
    assert client("INCR", "gold") == 1


def test_so_does_one_that_was_a_member_before(make_cluster, old):
    cluster = make_cluster(form=False, logs=1, log_flags=["--retain", "4mb"])
    node = cluster.nodes[2]
    set_program(old, node)
    form_with_old_node_first(cluster, node)
    assert node.stop() == 0
    wait_until(lambda: lockstep("remove-node", node.peer_address, *cluster.admin_flags).returncode == 0)
    client = cluster.client()
    await_newest_behaviour(client)
    for _ in range(500):
        wait_until(lambda: client.ask("SET", "save", os.urandom(100_000)) == "OK")
    node.start()
    wait_until(lambda: not node.running, "its end", 30)
    assert node.wait() != 0 and "upgrade" in node.output()


def test_a_new_command_does_not_reach_the_log_while_an_old_node_is_a_member(make_cluster, old):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    old_node, new_node = cluster.nodes
    set_program(old, old_node)
    form_with_old_node_first(cluster, old_node)
    client, new_command = new_node.client(), ("CLIENT", "IMPORT-SOURCE", "OFF")
    assert "until every node has been upgraded" in str(client.ask(*new_command))
    assert client.pipeline([("MULTI",), new_command, ("INCR", "gold"), ("EXEC",)])[-1].prefix == "EXECABORT"
    assert old_node.stop() == 0
    set_program(PROGRAM, old_node)
    old_node.start()
    await_newest_behaviour(client)
    assert client(*new_command) == "OK"
