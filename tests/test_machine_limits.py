"""A node on a machine that has less memory or disk than its flags say, and what its clients keep in the kernel."""

import os
import resource
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Error, encode, wait_until
from harness.certificates import make_certificate

MB = 1 << 20


def test_a_node_refuses_more_memory_than_its_cgroup_has(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "128mb"], cgroup_bytes=128 * MB).nodes
    node.stop()
    node.command += ["--memory", "129mb"]
    node.start()
    assert node.wait(20) == 2
    assert "--memory 129mb is above the limit of this process's cgroup, 128mb" in node.output()


def test_a_file_system_that_is_smaller_than_the_flag_fills_with_oom(make_cluster):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a file system here")
    cluster = make_cluster(form=False, logs=1, nodes=1, node_flags=["--disk", "1gb"])
    (node,) = cluster.nodes
    script = 'mkdir -p "$0" && mount -t tmpfs -o size=48m none "$0" && exec "$@"'
    node.command[:0] = ["unshare", "--mount", "sh", "-c", script, node.directory]
    cluster.form()
    assert 23 * MB < int(node.client().info("lockstep")["capacity_bytes"]) <= 24 * MB
    assert "goes by --disk 48mb" in node.output()

    def is_full():
        reply = node.client().ask("SET", os.urandom(8), os.urandom(MB // 4))
        return isinstance(reply, Error) and reply.prefix == "OOM"

    wait_until(is_full)
    wait_until(lambda: node.client()("FLUSHALL"))
    assert wait_until(lambda: node.client()("SET", "gold", 1)) == "OK"


def queued_bytes(port):
    """What the kernel has yet to send from that port, and what it has received there that is not yet read."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    queues = [row[4].split(":") for row in rows if row[1].endswith(f":{port:04X}")]
    return [sum(int(queue[side], 16) for queue in queues) for side in (0, 1)]


def test_clients_that_do_not_read_hold_little_in_the_kernel(make_cluster):
    """Each reply is small enough for the kernel to take it whole."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    (node,) = make_cluster(logs=1, nodes=1).nodes
    client, large = node.client(), os.urandom(MB)
    client("MSET", "save", os.urandom(200_000), "large", large)
    with ExitStack() as readers:
        for _ in range(1500):
            reader = readers.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.connect(("127.0.0.1", node.port))
            reader.sendall(encode("GET", "save"))
        wait_until(lambda: queued_bytes(node.port)[1] == 0, "the node to read the requests")
        assert wait_until(lambda: node.client()("GET", "large")) == large
        assert MB < queued_bytes(node.port)[0] < 48 * MB


@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
def test_clients_that_read_late_get_their_replies_from_the_spool(make_cluster, tmp_path, tls):
    certificate, key = make_certificate(tmp_path, "node")
    flags = ["--tls-cert-file", certificate, "--tls-key-file", key] if tls else []
    options = {"tls": ssl.create_default_context(cafile=certificate)} if tls else {}
    (node,) = make_cluster(logs=1, nodes=1, node_flags=flags, client_options=options).nodes
    save = os.urandom(200_000)
    node.client()("SET", "save", save)
    readers = [node.client() for _ in range(300)]
    for reader in readers:
        reader.send("GET", "save")
        reader.send("GET", "save")
    time.sleep(2)  # a connection loses its memory once it has stood still for a second
    for reader in readers:
        assert reader.read() == save == reader.read()
