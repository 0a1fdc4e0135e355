"""An import that is run again is not disturbed by what the first run had left on its way."""

import select
import socket
import threading
from contextlib import suppress

import pytest

from datasets import contents
from harness import PROGRAM, Process, lockstep, wait_until
from importing import addresses, cut_over, held, start_following


class Relay:
    """Passes requests on to a node, but holds back the first transaction that has a certain word."""

    def __init__(self, node, word):
        self.port, self.word, self.kept = node.port, word, None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                threading.Thread(target=self.pass_on, args=(self.listener.accept()[0],), daemon=True).start()

    def pass_on(self, client):
        unsent = b""
        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self.port)) as node:
            while data := (ready := select.select([client, node], [], [])[0][0]).recv(1 << 20):
                if ready is node:
                    client.sendall(data)
                    continue
                unsent += data
                if b"MULTI\r\n" in unsent and not unsent.endswith(b"EXEC\r\n"):
                    continue
                if self.word in unsent:
                    self.kept = self.kept or unsent
                else:
                    node.sendall(unsent)
                unsent = b""

    def deliver(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        with socket.create_connection(("127.0.0.1", self.port)) as node:
            node.sendall(self.kept + b"ECHO over\r\n")
            assert b"over\r\n" in node.makefile("rb")


@pytest.mark.parametrize("flag", ["--flush", "--replace"])
def test_a_late_write_of_a_follower_has_no_effect(redis_server, cluster, tmp_path, flag):
    source, relay = redis_server.client(), Relay(cluster.nodes[0], b"INCRBY")
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = ["import", "--from", redis_server.address, "--scratch-dir", tmp_path, "--to"]
    with Process([PROGRAM, *command, relay.address, "--follow"], tmp_path / "first.log") as first:
        wait_until(lambda: "following" in first.output())
        source("INCRBY", "coins", 10)
        wait_until(lambda: relay.kept)
        first.kill()
    lockstep(*command, addresses(cluster), flag, check=True)
    relay.deliver()
    assert held(cluster) == contents(source)


def import_around_a_late_piece(redis_server, cluster, again):
    """Returns the length of a list of 50,000, whose file has that name in the second run."""
    source, relay = redis_server.client(), Relay(cluster.nodes[0], b"EXTEND")
    source("RPUSH", "jobs", *range(50_000))
    source("SAVE")
    file = redis_server.directory / "dump.rdb"
    with Process([PROGRAM, "import", "--from", file, "--to", relay.address], file.with_suffix(".log")) as first:
        wait_until(lambda: relay.kept)
        first.kill()
    lockstep("import", "--from", file.rename(file.with_name(again)), "--to", addresses(cluster), "--flush", check=True)
    relay.deliver()
    return cluster.client(strict=True)("LLEN", "jobs")


def test_a_late_piece_of_a_file_has_no_effect(redis_server, cluster):
    assert import_around_a_late_piece(redis_server, cluster, "dump.rdb") == 50_000


def test_nor_has_one_of_a_user_with_rules_for_keys(redis_server, make_cluster, tmp_path):
    (tmp_path / "users").write_text("default admin root\nuser game on >pw ~game:* +@all\n")
    (tmp_path / "password").write_text("pw\n")
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "root"})
    redis_server.client().pipeline([("RPUSH", "game:jobs", *range(50_000)), ["SAVE"]])
    command = ["import", "--from", redis_server.directory / "dump.rdb", "--replace", "--user", "game"]
    command += ["--password-file", tmp_path / "password", "--to"]
    relay = Relay(cluster.nodes[0], b"EXTEND")
    with Process([PROGRAM, *command, relay.address], tmp_path / "first.log") as first:
        wait_until(lambda: relay.kept)
        first.kill()
    lockstep(*command, addresses(cluster), check=True)
    relay.kept = b"AUTH game pw\r\n" + relay.kept
    relay.deliver()
    assert cluster.client()("LLEN", "game:jobs") == 50_000


def test_a_follower_ends_if_another_of_its_source_begins(redis_server, cluster, tmp_path):
    source = redis_server.client()
    (tmp_path / "second").mkdir()
    with start_following(redis_server, cluster, tmp_path) as first:
        wait_until(lambda: "following" in first.output())
        with start_following(redis_server, cluster, tmp_path / "second", "--flush") as second:
            wait_until(lambda: "following" in second.output())
            source("INCRBY", "coins", 10)
            assert first.wait() == 1 and "another import of the same source" in first.output()
            cut_over(second)
    assert held(cluster) == contents(source)
