"""Who may connect: the rules for listening, the members' secret, and TLS for clients."""

import os
import resource
import secrets
import select
import socket
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from datasets import contents, fill
from harness import PROGRAM, Client, Error, RedisServer, free_port, lockstep, wait_until
from harness.certificates import make_certificate
from harness.counting import Counting


@pytest.fixture
def secret_file(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex(32) + "\n")
    return tmp_path / "secret"


@pytest.mark.parametrize(
    "arguments, wanted",
    [
        ("log --listen 0.0.0.0:{0}", "--secret-file"),
        ("log --listen 127.0.0.1:{0} --http-listen 0.0.0.0:{1}", "--secret-file"),
        ("node --listen 127.0.0.1:{1} --peer-listen [::]:{2}", "--secret-file"),
        ("node --listen 0.0.0.0:{1} --peer-listen 127.0.0.1:{2} --secret-file secret", "--password-file"),
        ("node --listen 0.0.0.0:{1} --peer-listen 127.0.0.1:{2} --password-file secret", "--secret-file"),
        ("node --listen 127.0.0.1:{1} --strict-listen 0.0.0.0:{3} --peer-listen 127.0.0.1:{2}", "--password-file"),
        ("node --listen 127.0.0.1:{1} --sentinel-listen 0.0.0.0:{3} --peer-listen 127.0.0.1:{2}", "--password-file"),
        ("node --listen 127.0.0.1:{1} --cluster-listen 0.0.0.0:{3} --peer-listen 127.0.0.1:{2}", "--password-file"),
        ("node --listen 127.0.0.1:{1} --peer-listen 127.0.0.1:{2} --tls-key-file secret", "--tls-cert-file"),
    ],
)
def test_nothing_listens_beyond_loopback_unguarded(arguments, wanted, secret_file, monkeypatch):
    monkeypatch.chdir(secret_file.parent)
    ports = [free_port() for _ in range(4)]
    result = lockstep(*arguments.format(*ports).split(), "--dir", "data", "--log", f"127.0.0.1:{ports[0]}")
    assert result.returncode > 0 and wanted in result.stderr


def test_only_holders_of_the_secret_get_in(make_cluster, secret_file, tmp_path):
    cluster = make_cluster(nodes=1, flags=["--secret-file", secret_file])
    (tmp_path / "wrong").write_text(secrets.token_hex(32))
    for flags in ([], ["--no-auth"], ["--secret-file", tmp_path / "wrong"]):
        for command in (["status"], ["remove-node", cluster.nodes[0].peer_address]):
            result = lockstep(*command, "--log", cluster.log_list, *flags)
            assert result.returncode > 0 and "--secret-file" in result.stdout + result.stderr
            assert "Start it again" not in result.stdout

    stranger = cluster.add_node(["--secret-file", tmp_path / "wrong"])
    stranger.start()
    wait_until(lambda: "--secret-file" in stranger.output(), "the stranger to be told")
    assert len(cluster.status()["nodes"]) == 1
    stranger.stop()
    assert not any(secret_file.read_text().strip() in member.output() for member in cluster.members)


def test_a_comment_is_not_a_secret(make_cluster, secret_file, tmp_path):
    comment = "# the members' secret, made in January\n"
    (tmp_path / "noted").write_text(comment + secret_file.read_text(), encoding="utf-8-sig")
    (tmp_path / "note").write_text(comment)
    cluster = make_cluster(nodes=1, flags=["--secret-file", tmp_path / "noted"])
    assert lockstep("status", "--log", cluster.log_list, "--secret-file", secret_file).returncode == 0
    assert "holds no secret" in lockstep("status", "--log", cluster.log_list, "--secret-file", tmp_path / "note").stderr


@pytest.mark.parametrize(
    "stray", ["-" * 20, "[the-cluster-secret]", "Secret of the cluster", "\u00a0" * 16, "production-secrets-2024"]
)
def test_a_stray_line_is_not_a_secret(secret_file, stray):
    secret = secret_file.read_text()
    secret_file.write_text(f"{secret}{stray}\n", encoding="utf-8")
    refusal = lockstep("status", "--log", f"127.0.0.1:{free_port()}", "--secret-file", secret_file).stderr
    assert "line 2 " in refusal and secret.strip() not in refusal


def test_files_may_come_through_pipes(make_cluster, secret_file, tmp_path):
    os.mkfifo(tmp_path / "passwords")
    threading.Thread(target=(tmp_path / "passwords").write_text, args=["open-sesame\n"], daemon=True).start()
    cluster = make_cluster(
        logs=1,
        nodes=1,
        flags=["--secret-file", secret_file],
        node_flags=["--password-file", tmp_path / "passwords"],
        client_options={"password": "open-sesame"},
    )
    assert cluster.client()("PING") == "PONG"
    command = f"{PROGRAM} status --config <(echo log = {cluster.log_list}) --secret-file <(cat {secret_file})"
    subprocess.run(["bash", "-c", command], check=True)


def test_the_secret_rotates_under_load(make_cluster, secret_file, tmp_path):
    cluster = make_cluster(flags=["--secret-file", secret_file])
    old, new = secret_file.read_text(), secrets.token_hex(32) + "\r\n"
    with Counting(lambda thread: cluster.client(thread % 3)) as counting:
        for step, text in enumerate([old + new, new + old, new], 1):
            secret_file.write_text(text)
            wait_until(
                lambda: all(member.output().count("has changed, and is in force") == step for member in cluster.members)
            )
            time.sleep(0.5)
            counting.wait_for_progress()
    assert (counting.errors, counting.lost_connections) == ([], 0)
    counting.check(cluster.client())
    (tmp_path / "old").write_text(old)
    assert lockstep("status", "--log", cluster.log_list, "--secret-file", tmp_path / "old").returncode > 0


def test_clients_speak_tls_and_the_certificate_rotates(make_cluster, tmp_path):
    certificate, key = make_certificate(tmp_path, "first")
    (tmp_path / "passwords").write_text("open-sesame\n")
    trust = ssl.create_default_context(cafile=certificate)
    cluster = make_cluster(
        logs=1,
        nodes=1,
        node_flags=["--tls-cert-file", certificate, "--tls-key-file", key, "--password-file", tmp_path / "passwords"],
        client_options={"tls": trust, "password": "open-sesame"},
    )
    node, value = cluster.nodes[0], secrets.token_bytes(3_000_000)
    early = node.client()
    assert early.pipeline([("SET", "k", value), ("GET", "k"), ("STRLEN", "k")]) == ["OK", value, len(value)]
    assert node.client(strict=True)("GET", "k") == value
    for port in node.sentinel_port, node.cluster_port:
        assert Client(port, tls=trust).ask("ROLE").prefix == "NOAUTH"
        assert Client(port, tls=trust, password="open-sesame")("PING") == "PONG"
    cli = ["redis-cli", "--tls", "--cacert", certificate, "-p", str(node.port), "-a", "open-sesame", "PING"]
    assert subprocess.run(cli, capture_output=True).stdout == b"PONG\n"
    with pytest.raises(Error, match="only TLS"):
        Client(node.port)("PING")
    with socket.create_connection(("127.0.0.1", node.port), timeout=30) as silent:
        assert silent.recv(1) == b""

    next_certificate, next_key = make_certificate(tmp_path, "second")
    key.write_bytes(next_key.read_bytes())
    wait_until(lambda: "is not the key of" in node.output())
    assert node.client()("PING") == "PONG"
    certificate.write_bytes(next_certificate.read_bytes())
    wait_until(lambda: node.client(tls=ssl.create_default_context(cafile=next_certificate))("PING"))
    assert early("PING") == "PONG"


def test_the_benchmark_runs_on_a_cluster_with_all_its_guards(make_cluster, secret_file, tmp_path):
    (certificate, key), (other, _) = make_certificate(tmp_path, "ours"), make_certificate(tmp_path, "other")
    cluster = make_cluster(
        nodes=2,
        flags=["--secret-file", secret_file],
        node_flags=["--tls-cert-file", certificate, "--tls-key-file", key, "--password-file", secret_file],
        client_options={
            "tls": ssl.create_default_context(cafile=certificate),
            "password": secret_file.read_text()[:-1],
        },
    )
    job = ["--nodes", ",".join(node.address for node in cluster.nodes), "--players", 2000, "--threads", 2]
    job += ["--password-file", secret_file]
    assert "only TLS" in lockstep("bench", "load", *job).stderr
    assert "verify failed" in lockstep("bench", "load", *job, "--tls-ca-file", other).stderr
    lockstep("bench", "load", *job, "--tls-ca-file", certificate, check=True)
    lockstep("bench", "run", *job, "--tls-ca-file", certificate, "--seconds", 1, "--warm-up", 0, check=True)


def test_an_import_speaks_tls_to_both_sides_and_checks_their_names(make_cluster, tmp_path):
    (ours, our_key), (theirs, their_key) = make_certificate(tmp_path, "ours"), make_certificate(tmp_path, "theirs")
    cluster = make_cluster(
        logs=1,
        nodes=1,
        node_flags=["--tls-cert-file", ours, "--tls-key-file", our_key],
        client_options={"tls": ssl.create_default_context(cafile=ours)},
    )
    port = free_port()
    tls = ["--tls-port", port, "--tls-cert-file", theirs, "--tls-key-file", their_key, "--tls-ca-cert-file", ours]
    with RedisServer(tmp_path / "redis", [*tls, "--repl-diskless-sync-delay", 0]) as source:
        fill(source.client(), large=600)
        command = ["import", "--from", f"127.0.0.1:{port}", "--from-tls-ca-file", theirs]
        address = cluster.nodes[0].address
        assert lockstep(*command, "--check").returncode == 1
        command += ["--from-tls-cert-file", ours, "--from-tls-key-file", our_key, "--to"]
        assert "only TLS" in lockstep(*command, address).stderr
        assert "verify failed" in lockstep(*command, address, "--tls-ca-file", theirs).stderr
        misnamed = address.replace("127.0.0.1", "localhost")
        assert "verify failed" in lockstep(*command, misnamed, "--tls-ca-file", ours).stderr
        lockstep(*command, address, "--tls-ca-file", ours, check=True)
        assert contents(cluster.client()) == contents(source.client())


def test_as_many_tls_clients_as_may_connect_fit_the_memory(make_cluster, tmp_path):
    certificate, key = make_certificate(tmp_path, "node")
    cluster = make_cluster(
        logs=1,
        nodes=1,
        node_flags=["--tls-cert-file", certificate, "--tls-key-file", key, "--memory", "80mb"],
        client_options={"tls": ssl.create_default_context(cafile=certificate)},
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = cluster.nodes[0]
    with ExitStack() as stack:
        watcher = stack.enter_context(node.client())
        for _ in range(int(watcher.info("clients")["maxclients"]) - 10):
            client = stack.enter_context(node.client())
            assert client("ECHO", "in") == b"in"
            socket.socket.sendall(client.socket, b"\x17\x03\x03\x40\x00" + bytes(16_000))  # most of a record
        assert watcher("ECHO", "still") == b"still"
        assert node.resident_bytes() < 80 << 20


def test_a_crowds_handshakes_leave_the_loop_to_other_clients(make_cluster, tmp_path):
    certificate, key = make_certificate(tmp_path, "node", "rsa:4096")
    trust = ssl.create_default_context(cafile=certificate)
    flags = ["--tls-cert-file", certificate, "--tls-key-file", key]
    (node,) = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"tls": trust}).nodes
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    class Arrival:
        def __init__(self):
            self.socket = stack.enter_context(socket.create_connection(("127.0.0.1", node.port), timeout=60))
            self.received, self.unsent = ssl.MemoryBIO(), ssl.MemoryBIO()
            self.tls = trust.wrap_bio(self.received, self.unsent, server_hostname="127.0.0.1")
            with pytest.raises(ssl.SSLWantReadError):
                self.tls.do_handshake()

        def complete(self, call):
            while True:
                try:
                    return call()
                except ssl.SSLWantReadError:
                    self.socket.sendall(self.unsent.read())
                    self.received.write(self.socket.recv(65536) or pytest.fail("closed"))

    with ExitStack() as stack:
        player = stack.enter_context(node.client())
        crowd, greeted = [Arrival() for _ in range(190)], select.poll()
        for arrival in crowd:
            greeted.register(arrival.socket, select.POLLIN)
        for arrival in crowd:
            arrival.socket.sendall(arrival.unsent.read())
        # A write takes several turns of the loop. If that signed, the first write would be behind the whole crowd.
        assert player("INCR", "gold") == 1
        assert len(greeted.poll(0)) < len(crowd)

        def log_in(arrival):
            arrival.complete(arrival.tls.do_handshake)
            arrival.tls.write(b"PING\r\n")  # in one packet with the end of the handshake
            return arrival.complete(arrival.tls.read)

        with ThreadPoolExecutor(len(crowd)) as pool:  # each has 5 s from the node's answer, and those come in any order
            assert set(pool.map(log_in, crowd)) == {b"+PONG\r\n"}

        for arrival in [Arrival() for _ in range(50)]:  # these leave while theirs is computed
            arrival.socket.sendall(arrival.unsent.read())
            arrival.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            arrival.socket.close()
        assert node.client()("GET", "gold") == b"1"


def test_neither_monitor_nor_the_slow_log_shows_a_password(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1).nodes
    admin, monitor = node.client(), node.client()
    admin("CONFIG", "SET", "slowlog-log-slower-than", 0)
    monitor("MONITOR")
    for command in (
        "AUTH hunter2",
        "HELLO 2 AUTH default hunter2",
        "CONFIG SET requirepass hunter2",
        "CONFIG SET masterauth hunter2",
        "ACL SETUSER game on >hunter2",
        "MIGRATE 127.0.0.1 1 key 0 1 AUTH hunter2",
        "SENTINEL SET lockstep auth-pass hunter2",
        "SENTINEL CONFIG SET sentinel-pass hunter2",
    ):
        for port in (node.port, node.sentinel_port):
            words = command.split()
            with Client(port) as client:
                client.pipeline([words, ["STRICT", *words], ["ONCE", "id", 1, *words], ["MULTI"], words, ["EXEC"]])
    admin("ECHO", "over")
    shown = [str(admin("SLOWLOG", "GET", -1))]
    while '"over"' not in shown[-1]:
        shown.append(str(monitor.read()))
    assert [line for line in shown if "hunter2" in line] == []


def test_a_chain_of_certificates_that_is_cut_short_is_refused(make_cluster, tmp_path):
    certificate, key = make_certificate(tmp_path, "first")
    whole = certificate.read_bytes()
    certificate.write_bytes(whole + whole[:200])
    flags = ["--tls-cert-file", certificate, "--tls-key-file", key]
    (node,) = make_cluster(form=False, logs=1, nodes=1, node_flags=flags).nodes
    node.start()
    assert node.wait(20) == 1 and "cut short" in node.output()
    certificate.write_bytes(whole + whole + key.read_bytes() + b"a comment\n")
    node.start()
    wait_until(lambda: "it serves once" in node.output())
