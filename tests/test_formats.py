"""All that an earlier release kept on disk opens whole, and its log has the same effect as it had then."""

import hashlib
import re
import shutil
import tarfile

import pytest

from datasets import contents
from harness import ROOT, Client, RedisServer, lockstep, wait_until
from samples.make import PORT, SCRIPT, await_newest_behaviour, its_ports, store, up


STORED = sorted(path.name.removesuffix(".tar.xz") for path in (ROOT / "tests/samples").glob("*.tar.xz"))


@pytest.fixture(params=STORED)
def sample(request, tmp_path):
    return unpack(ROOT / f"tests/samples/{request.param}.tar.xz", tmp_path)


def unpack(path, directory):
    with tarfile.open(path) as archive:
        archive.extractall(directory)
    return directory


def check_everything(client, sample):
    with RedisServer(sample / "redis") as redis:
        ours, theirs = contents(client), contents(redis.client())
    assert [key for key in ours | theirs if ours.get(key) != theirs.get(key)] == []
    assert client("EVALSHA", hashlib.sha1(SCRIPT.encode()).hexdigest(), 0) == 7
    assert client("ONCE", "me", 1, "GETDEL", "ticket") == b"used"
    assert client("CONFIG", "GET", "notify-keyspace-events")[1] == b"lK"
    assert client.info("lockstep")["repairs"] == "0"


def fingerprint(directory):
    return re.search(r"fingerprint.*", lockstep("inspect", "--dir", directory, check=True).stdout)[0]


@pytest.mark.parametrize("from_the_log", [False, True])
def test_a_stopped_cluster_resumes(sample, from_the_log):
    lockstep("inspect", "--dir", sample / "cluster/log0", check=True)
    if from_the_log:
        shutil.rmtree(sample / "cluster/node0")
    with its_ports(), up(sample) as cluster:
        wait_until(lambda: "ready" in cluster.output() or not cluster.running)
        assert cluster.running, cluster.output()
        await_newest_behaviour(Client(PORT))
        check_everything(Client(PORT), sample)
        assert ("copy as of position 0" in (sample / "cluster/node0.log").read_text()) == from_the_log
        assert cluster.stop() == 0


def test_a_backup_gives_the_very_records_that_its_cluster_had(sample):
    """If not, something has changed what an operation does, and needs a new version: see machine/behaviour.h."""
    lockstep("restore", "--from", sample / "backup", "--dir", sample / "again", check=True)
    assert fingerprint(sample / "again") == fingerprint(sample / "cluster/node0")


def test_a_restored_directory_starts_a_cluster(sample, make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1)
    shutil.copytree(sample / "restored", cluster.nodes[0].directory)
    for member in cluster.members:
        member.start()
    lockstep("init", *cluster.admin_flags, "--from", sample / "restored", check=True)
    cluster.wait_until_serving()
    check_everything(cluster.client(), sample)


def test_every_earlier_release_has_a_sample():
    _, *earlier = re.findall(r"^## (\d+\.\d+\.\d+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert earlier and set(earlier) <= set(STORED)


def test_a_sample_of_this_program_passes(tmp_path):
    store(tmp_path / "new.tar.xz")
    test_a_backup_gives_the_very_records_that_its_cluster_had(unpack(tmp_path / "new.tar.xz", tmp_path / "a"))
    for from_the_log in (False, True):
        test_a_stopped_cluster_resumes(unpack(tmp_path / "new.tar.xz", tmp_path / f"{from_the_log}"), from_the_log)
