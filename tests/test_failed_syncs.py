"""A replica fails to write one frame, which its page cache still shows, whether or not direct I/O was refused."""

import itertools
import os
import shlex
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import lockstep, wait_until
from harness.process import build_library


@pytest.mark.parametrize("withheld", ["direct_io", "nothing"])
def test_a_frame_that_missed_the_disk_is_neither_acknowledged_nor_built_on(make_cluster, tmp_path, withheld):
    cluster = make_cluster(form=False, logs=1, nodes=1)
    replica, node = cluster.logs[0], cluster.nodes[0]
    doom, unwritten = tmp_path / "doom", tmp_path / "unwritten"
    preload = " ".join(str(build_library(name, tmp_path)) for name in ("restricted", "failed_sync"))
    settings = [f"LD_PRELOAD={preload}", f"WITHHELD={withheld}", f"DOOM={doom}", f"UNWRITTEN={unwritten}"]
    replica.command[:0] = ["env", *settings]
    cluster.form()
    acknowledged = []

    def write(writer):
        client = cluster.client()
        for number in itertools.count():
            if client.ask("SET", f"{writer}:{number}", "") != "OK":
                return
            acknowledged.append(f"{writer}:{number}")

    with ThreadPoolExecutor(8) as pool:
        writers = pool.map(write, range(8))
        try:
            wait_until(lambda: len(acknowledged) > 200, "some writes")
        finally:
            doom.touch()
        list(writers)
    assert replica.wait() == 1
    node.kill()
    for member in cluster.members:
        member.start()
    cluster.wait_until_serving()
    assert cluster.client()("SET", "later", "") == "OK"

    for member in cluster.members:
        member.kill()
    if unwritten.exists():  # the power fails
        path, offset, length = shlex.split(unwritten.read_text())
        with open(path, "r+b") as segment:
            segment.seek(int(offset))
            segment.write(bytes(int(length)))
    lockstep("inspect", "--dir", replica.directory, check=True)
    for member in cluster.members:
        member.start()
    cluster.wait_until_serving()
    assert cluster.client()("EXISTS", "later", *acknowledged) == 1 + len(acknowledged)


def test_a_node_says_so_if_its_file_system_takes_the_flag_but_gives_no_alignment(make_cluster, tmp_path):
    cluster = make_cluster(form=False, logs=1, nodes=1, node_flags=["--cache", "1mb"])
    node = cluster.nodes[0]
    node.command[:0] = ["env", f"LD_PRELOAD={build_library('ignored_direct_io', tmp_path)}"]
    cluster.form()
    client = node.client()
    client.pipeline([("SET", index, os.urandom(2000)) for index in range(3000)])
    wait_until(lambda: client.info("lockstep")["disk_lacks_direct_io"] == "1", "the node to notice")
    assert node.output().count("cannot use direct I/O") == 1
