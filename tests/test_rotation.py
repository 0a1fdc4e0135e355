"""Backups that begin anew after each span, and delete the oldest."""

import os
import re
import signal
import time

import pytest

from harness import PROGRAM, Process, lockstep, wait_until
from harness.counting import Counting


def rotation(cluster, tmp_path, span, keep):
    flags = ["--dir", tmp_path / "backups", "--follow", "--rotate", span, "--keep", keep]
    return Process([PROGRAM, "backup", *cluster.admin_flags, *flags], tmp_path / "rotation.log")


def folders(tmp_path):
    return sorted((tmp_path / "backups").glob("*Z"))


def spans(tmp_path):
    """The first and last position of each whole backup, oldest first."""
    found = (lockstep("restore", "--from", folder).stdout for folder in folders(tmp_path))
    return [
        tuple(map(int, each.groups())) for text in found if (each := re.search(r"positions (\d+) .* to (\d+)", text))
    ]


def has_no_gap(found):
    return all(earlier[1] >= later[0] for earlier, later in zip(found, found[1:]))


def test_the_oldest_go_and_no_moment_is_left_out_through_kills(cluster, tmp_path):
    (tmp_path / "backups/notes").mkdir(parents=True)
    with Counting(lambda thread: cluster.client(thread % 3)), rotation(cluster, tmp_path, "2s", 2) as process:
        (first,) = wait_until(lambda: folders(tmp_path)[:1])
        wait_until(lambda: not first.exists(), "the first to go")
        for _ in range(3):
            last = folders(tmp_path)[-1]
            wait_until(lambda: folders(tmp_path)[-1] != last, "another to begin")
            process.kill()
            assert len(spans(tmp_path)) >= 2
            process.start()
        following = process.output().count("following the log")
        wait_until(lambda: process.output().count("following the log") > following + 1)
        acknowledged = cluster.client()("LOCKSTEP", "POSITION")
        assert process.stop() == 0
    found = spans(tmp_path)
    assert len(found) == 2 and has_no_gap(found) and found[-1][1] >= acknowledged
    assert (tmp_path / "backups/notes").exists()


@pytest.mark.parametrize("files", ["snapshot/*.table", "*.log"])
def test_a_new_backup_begins_at_once_if_the_last_is_damaged(cluster, tmp_path, files):
    cluster.client()("SET", "gold", 7)
    with rotation(cluster, tmp_path, "1d", 2) as process:
        wait_until(lambda: "following the log" in process.output())
        cluster.client()("INCR", "gold")
        assert process.stop() == 0
        (first,) = folders(tmp_path)
        max(first.glob(files)).write_bytes(b"")
        process.start()
        wait_until(lambda: process.output().count("following the log") == 2)
        assert "some moments will be in no backup" in process.output()
        process.signal(signal.SIGINT)
        assert process.wait() == 0
    assert folders(tmp_path)[0] == first
    lockstep("inspect", "--dir", folders(tmp_path)[1], check=True)


def test_an_interrupted_backup_counts_from_when_it_goes_on(cluster, tmp_path):
    kept = tmp_path / "backups/2020-01-01T000000Z"
    lockstep("backup", *cluster.admin_flags, "--dir", kept, check=True)
    (tmp_path / "backups/2020-01-02T000000Z").mkdir()
    with rotation(cluster, tmp_path, "1d", 2) as process:
        wait_until(lambda: process.output().count("following the log") >= 2)
        assert process.stop() == 0
    first, second = folders(tmp_path)
    assert first == kept and second.name > "2021"


def test_after_a_stop_during_a_rotation_the_newest_has_the_last_write(cluster, tmp_path):
    client = cluster.client()
    client.pipeline([("SET", number, os.urandom(100_000)) for number in range(600)])
    with rotation(cluster, tmp_path, "1s", 9) as process:
        (second,) = wait_until(lambda: folders(tmp_path)[1:2])
        while not (second / "contents").exists() or (second / "contents").stat().st_size < 1000:  # with a checkpoint
            assert process.running
            time.sleep(0.001)
        process.pause()
        client("INCR", "gold")
        acknowledged = client("LOCKSTEP", "POSITION")
        process.signal(signal.SIGTERM)
        process.resume()
        assert process.wait() == 0
    assert spans(tmp_path)[-1][1] >= acknowledged


def test_backups_of_another_cluster_are_never_deleted(cluster, make_cluster, tmp_path):
    other = tmp_path / "backups/2020-01-01T000000Z"
    lockstep("backup", *make_cluster(logs=1, nodes=1).admin_flags, "--dir", other, check=True)
    with rotation(cluster, tmp_path, "1s", 1) as process:
        assert process.wait() == 1
        assert "a backup of another cluster" in process.output()
    assert folders(tmp_path) == [other]


@pytest.mark.parametrize(
    "flags", ["--rotate 1d --follow", "--keep 2 --follow", "--rotate 1d --keep 2", "--follow --keep 2 --rotate 0s"]
)
def test_flags_that_cannot_work_are_refused(flags, tmp_path):
    assert lockstep("backup", "--log", "127.0.0.1:1", "--dir", tmp_path / "b", *flags.split()).returncode == 2
    assert not (tmp_path / "b").exists()
