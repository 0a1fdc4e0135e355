"""A restore must fit on the disk that a node of its cluster ran on."""

import os
import random
import re
from contextlib import suppress

from harness import PROGRAM, Process, lockstep, wait_until
from test_skipping_and_room import SMALL_DISKS, Afresh, start_restored

DISK_BYTES = 64 << 20
VALUE_BYTES = 2000
KEYS = DISK_BYTES // 2 * 85 // 100 // VALUE_BYTES


def bytes_in(directory):
    """Counts only the files that were all there at one moment."""
    with suppress(FileNotFoundError):
        files = list(directory.rglob("*"))
        total = sum(file.stat().st_size for file in files)
        return total if all(file.exists() for file in files) else 0
    return 0


def test_a_restore_of_many_overwrites_keeps_to_the_nodes_disk(make_cluster, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1, node_flags=["--disk", str(DISK_BYTES)]), tmp_path / "backup"
    client = Afresh(cluster)

    def write(keys):
        for start in range(0, len(keys), 200):
            batch = {key: os.urandom(VALUE_BYTES) for key in keys[start : start + 200]}
            wait_until(lambda: client("MSET", *(word for pair in batch.items() for word in pair)))
        lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)

    write(range(KEYS))
    write(random.Random(1).choices(range(KEYS), k=3 * KEYS))
    restored = make_cluster(form=False, logs=1, nodes=1, node_flags=["--disk", str(DISK_BYTES)])
    directory, peak = restored.nodes[0].directory, 0
    with Process(
        [PROGRAM, "restore", "--from", backup, "--dir", directory, "--memory", "64mb"], tmp_path / "restore.log"
    ) as restore:
        while restore.running:
            peak = max(peak, bytes_in(directory))
        assert restore.wait() == 0
    assert max(peak, bytes_in(directory)) <= DISK_BYTES
    assert start_restored(restored)("DBSIZE") == KEYS


def test_a_restore_takes_more_room_if_what_it_skips_had_made_some(make_cluster, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1, **SMALL_DISKS), tmp_path / "backup"
    client = Afresh(cluster)
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    for batch in range(4):
        for key in range(24):
            wait_until(lambda: client("SET", f"{batch}:{key}", os.urandom(1_000_000)))
        wait_until(lambda: client("FLUSHALL"))
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    found = lockstep("restore", "--from", backup, "--find", "flushall", check=True).stdout
    restored, skips = make_cluster(form=False, logs=1, nodes=1), ",".join(re.findall(r"^\d+\.\d+", found, re.M))
    lockstep("restore", "--from", backup, "--dir", restored.nodes[0].directory, "--skip", skips, check=True)
    assert start_restored(restored)("DBSIZE") == 4 * 24
