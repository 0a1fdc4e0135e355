"""The program in a container, and at the head of a pipe."""

import asyncio
import errno
import os
import subprocess
import threading
from contextlib import contextmanager
from functools import partial
from typing import Iterator

import pytest

from harness import PROGRAM, Client, free_port, lockstep
from harness.faulty_machine import give_faults
from harness.process import build_library


@contextmanager
def published(ports: dict[int, int]) -> Iterator[None]:
    """Forwards each published port to its listening one, as a container's host does."""

    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while data := await reader.read(65536):
                writer.write(data)
        finally:
            writer.close()

    async def forward(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            inner_reader, inner_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy(reader, inner_writer), copy(inner_reader, writer))
        except OSError:
            writer.close()

    async def serve() -> None:
        servers = [
            await asyncio.start_server(partial(forward, listening), "127.0.0.1", outer)
            for listening, outer in ports.items()
        ]
        await asyncio.to_thread(stop.wait)
        for server in servers:
            server.close()

    stop = threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_members_are_known_by_their_published_ports(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1)
    replica, node = cluster.members
    inner, peer = free_port(), int(node.peer_address.split(":")[1])
    ports = {port: free_port() for port in (node.strict_port, node.cluster_port, peer)}
    replica.command += ["--listen", f"127.0.0.1:{inner}", "--advertise", replica.address]
    node.command += ["--advertise", ",".join(["127.0.0.1", *(f"{port}={outer}" for port, outer in ports.items())])]
    with published({**ports, inner: replica.port}):
        cluster.form()
        assert cluster.status()["nodes"][0]["address"] == f"127.0.0.1:{ports[peer]}"
        assert Client(node.cluster_port)("CLUSTER", "SLOTS")[0][2][1] == ports[node.cluster_port]
        master = Client(node.sentinel_port)("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "lockstep")
        assert int(master[1]) == ports[node.strict_port]


@pytest.mark.parametrize("value", ["db1:6379", "db1,6379", "db1,6379=0", "db1,1=2,1=3", "db1:1,2=3", "0.0.0.0", ""])
def test_a_node_refuses_what_it_cannot_advertise(value):
    result = lockstep("node", "--advertise", value)
    assert result.returncode == 2 and "--advertise" in result.stderr


def test_output_that_nobody_takes_ends_the_program_cleanly(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    backup = tmp_path / "backup"
    lockstep("backup", "--dir", backup, *cluster.admin_flags, check=True)
    cluster.client().pipeline([("SET", f"key:{number}", 1) for number in range(500)])
    lockstep("backup", "--dir", backup, *cluster.admin_flags, check=True)
    command = [PROGRAM, "restore", "--from", backup, "--find", "SET"]
    assert len(lockstep(*command[1:], check=True).stdout.splitlines()) > 500

    unread, pipe = os.pipe()
    os.close(unread)
    with open(pipe, "w") as closed:
        result = subprocess.run(command, stdout=closed, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (141, "")
    with open("/dev/full", "w") as full:
        result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "standard output: No space left" in result.stderr


@pytest.mark.parametrize(
    "withheld, warning", [("io_uring", "cannot use io_uring"), ("direct_io", "cannot use direct I/O")]
)
def test_a_node_says_what_it_has_to_do_without_and_still_reads_its_disk(make_cluster, withheld, warning):
    cluster = make_cluster(form=False, logs=1, nodes=1, node_flags=["--cache", "1mb"])
    node = cluster.nodes[0]
    node.command[:0] = ["env", f"LD_PRELOAD={build_library('restricted', cluster.directory)}", f"WITHHELD={withheld}"]
    cluster.form()
    values = {f"key{index}": os.urandom(2000) for index in range(3000)}
    client = node.client()
    client.pipeline([("SET", key, value) for key, value in values.items()])
    assert client.pipeline([("GET", key) for key in values]) == list(values.values())
    info = client.info("lockstep")
    assert int(info["disk_reads"]) > 0
    assert info[f"disk_lacks_{withheld}"] == "1"
    assert node.output().count(warning) == 1


@pytest.mark.parametrize("code", [errno.ENOMEM, errno.EAGAIN], ids=errno.errorcode.get)
def test_one_failed_read_of_a_cold_record_costs_neither_the_reply_nor_the_copy(make_cluster, code):
    cluster = make_cluster(form=False, logs=1, nodes=2, node_flags=["--cache", "1mb"])
    node = cluster.nodes[0]
    libraries = ":".join(str(build_library(name, cluster.directory)) for name in ("restricted", "faulty_machine"))
    node.command[:0] = ["env", f"LD_PRELOAD={libraries}", "WITHHELD=io_uring"]  # so that its reads can be failed
    trigger = give_faults(node, one_read_fails=code)
    cluster.form()
    values = {f"key{index}": os.urandom(2000) for index in range(3000)}
    client = node.client()
    assert set(client.pipeline([("SET", key, value) for key, value in values.items()])) == {"OK"}
    before = client.info("lockstep")
    unread = iter(values.items())  # which of them are cold is up to the cache
    for command, *more in (["GET"], ["APPEND", "!"]):
        trigger.touch()
        for key, value in unread:
            assert client(command, key, *more) == (2001 if more else value)
            if not trigger.exists():
                break
        assert not trigger.exists()
    cluster.agreed_digest()
    after = client.info("lockstep")
    assert (node.state(), after["repairs"], after["leases_lost"]) == ("serving", "0", before["leases_lost"])
