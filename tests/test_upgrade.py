"""A cluster of an earlier release becomes one of this build, member by member and under load."""

import itertools
import os
import secrets
import subprocess
import time

import pytest

from datasets import contents, fill
from differential import TEMPLATES, Generator, has_one_reply
from harness import PROGRAM, Cluster, Process, lockstep, wait_until
from harness.counting import FORMS, Counting
from harness.releases import VERSIONS, form_with_old_node_first, release
from samples.make import await_newest_behaviour


@pytest.fixture(params=VERSIONS)
def old(request):
    return release(request.param)


def figures(node):
    with node.client() as client:
        return client.info("lockstep")


def restart_as(program, member, cluster):
    assert member.stop() == 0
    member.command[0] = program
    member.start()
    wait_until(lambda: {log["state"] for log in cluster.status()["logs"]} == {"leader", "follower"})
    cluster.wait_until_serving()


def write_until_all_agree(cluster, generator):
    """An audit compares every write that the nodes have applied."""
    before = [int(figures(node)["audits_agreed"]) for node in cluster.nodes]
    for node in itertools.cycle(cluster.nodes):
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
    for member in cluster.members:
        member.command[0] = old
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
                if member is cluster.nodes[1]:  # going back, which is open until the last node is upgraded
                    restart_as(old, member, cluster)
                    write_until_all_agree(cluster, generator)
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
    for member in cluster.members:
        member.command[0] = donor
    late = cluster.nodes[-1]
    late.command[0] = receiver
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


def test_scans_past_a_low_work_limit_leave_copies_equal_during_an_upgrade(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.nodes[1].command[0] = release("0.3.0")
    try:
        form_with_old_node_first(cluster, cluster.nodes[1])
        client = cluster.client()
        client("MSET", *(word for number in range(2600) for word in (f"key{number}", "v")))
        wait_until(lambda: client.info("lockstep")["behaviour_version"] == "2")
        assert "no node of 0.3.0" in str(client.ask("CONFIG", "SET", "work-limit-units", 5000))
        cluster.client(1)("CONFIG", "SET", "work-limit-units", 5000)
        cluster.nodes[2].stop()
        cluster.nodes[2].start()
        cluster.wait_until_serving()
        audits = client.info("lockstep")["audits_agreed"]
        wait_until(lambda: client.info("lockstep")["audits_agreed"] != audits, "an audit, so that none comes soon")
        end = time.monotonic() + 6
        while time.monotonic() < end:
            client.ask("EVAL", "return redis.call('KEYS', 'nothing')", 0)
        for writer in range(3):
            cluster.client(writer).ask("EVAL", "for i = 1, 200 do redis.call('INCR', KEYS[1]) end", 1, writer)
            assert len({repr(node.client(strict=True).ask("GET", writer)) for node in cluster.nodes}) == 1
    finally:
        cluster.close()
