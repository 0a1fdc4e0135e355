"""Defaults follow the sizes that nodes are given."""

import re
import shutil
from urllib.request import urlopen

import pytest

from harness import free_port, wait_until
from harness.cgroup import need_memory

GB = 2**30


def retention(replica_port: int) -> int:
    with urlopen(f"http://127.0.0.1:{replica_port}/metrics") as page:
        return int(re.findall(r"^lockstep_log_retain_bytes (\d+)", page.read().decode(), re.MULTILINE)[0])


def test_the_log_follows_the_smallest_disk_unless_told(make_cluster):
    cluster = make_cluster(form=False, nodes=1, node_flags=["--disk", "11gb"])
    if shutil.disk_usage(cluster.directory).free < 10 * GB:
        pytest.skip("a replica takes at most a quarter of the free disk")
    ports = [free_port() for _ in cluster.logs]
    for replica, port in zip(cluster.logs, ports):
        replica.command += ["--http-listen", f"127.0.0.1:{port}"]
    cluster.logs[2].command += ["--retain", "2gb"]
    cluster.form()
    wait_until(lambda: [retention(port) for port in ports] == [11 * GB // 5, 11 * GB // 5, 2 * GB])
    cluster.add_node(["--disk", "1gb"]).start()
    wait_until(lambda: [retention(port) for port in ports] == [2 * GB] * 3)


def test_client_limits_follow_the_memory(make_cluster):
    need_memory(256 * GB)
    info = make_cluster(logs=1, nodes=1, node_flags=["--memory", "256gb"]).client().info()
    assert (int(info["maxmemory_clients"]), int(info["maxclients"])) == (16 * GB, 131072)
