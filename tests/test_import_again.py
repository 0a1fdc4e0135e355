"""An import that is run again is not disturbed by what the first run had left on its way."""

import re
import select
import socket
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from datasets import contents
from harness import PROGRAM, Cluster, Process, RedisServer, lockstep, wait_until
from harness.clocks import WrongClocks
from harness.ports import free_port
from harness.releases import PREVIOUS, release
from importing import addresses, cut_over, held, start_following

JOBS = range(50_000)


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
                if self.lets_through(unsent):
                    node.sendall(self.changed(unsent))
                unsent = b""

    def lets_through(self, requests):
        if self.word in requests:
            self.kept = self.kept or requests
        return self.word not in requests

    def changed(self, requests):
        return requests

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


class Purger(Relay):
    """Has the transaction with the word run twice, as after a lost reply, with the start of a purge in between."""

    def __init__(self, cluster, word):
        self.cluster, self.lock = cluster, threading.Lock()
        super().__init__(cluster.nodes[0], word)

    def lets_through(self, requests):
        with self.lock:
            if self.word in requests and not self.kept:
                self.kept = requests
                with socket.create_connection(("127.0.0.1", self.port)) as node:
                    node.sendall(b"CLIENT IMPORT-SOURCE ON\r\n" + requests + b"ECHO over\r\n")
                    assert b"over\r\n" in node.makefile("rb")
                command, client = [PROGRAM, "purge", *self.cluster.admin_flags], self.cluster.client()
                client("ONCE", "witness", 1, "INCR", "witness")
                with Process(command, self.cluster.directory / "purge.log"):
                    wait_until(lambda: "STALESEQ" in str(client.ask("ONCE", "witness", 1, "INCR", "witness")))
        return True


def test_a_refusal_that_a_purge_has_erased_is_not_taken_for_a_success(redis_server, make_cluster, tmp_path):
    source, cluster = redis_server.client(), make_cluster(logs=1, nodes=1)
    source.pipeline([("CONFIG", "SET", "repl-diskless-sync-delay", 0), ("ZADD", "board", 1, "a", 2, "b", 3, "c")])
    relay = Purger(cluster, b"ZREMRANGEBYLEX")
    command = [PROGRAM, "import", "--from", redis_server.address, "--scratch-dir", tmp_path, "--to", relay.address]
    with Process([*command, "--follow"], tmp_path / "import.log") as importer:
        wait_until(lambda: "following" in importer.output())
        # With unequal scores the cluster refuses the second, and undoes both.
        source.pipeline([("MULTI",), ("SET", "gold", 500), ("ZREMRANGEBYLEX", "board", "[a", "[b"), ("EXEC",)])
        assert importer.wait() == 1 and "a purge has erased it" in importer.output()
    assert cluster.client(strict=True)("GET", "gold") is None


def saved_list(redis_server: RedisServer) -> Path:
    redis_server.client().pipeline([("CONFIG", "SET", "repl-diskless-sync-delay", 0), ("RPUSH", "game:jobs", *JOBS)])
    redis_server.client()("SAVE")
    return redis_server.directory / "dump.rdb"


def interrupt(cluster: Cluster, tmp_path: Path, *command: object, word: bytes = b"EXTEND") -> Relay:
    """Runs an import until a piece of its key is on its way, and kills it."""
    relay = Relay(cluster.nodes[0], word)
    with Process([*command, "--to", relay.address], tmp_path / "first.log") as first:
        wait_until(lambda: relay.kept)
        first.kill()
    return relay


def large_value(kind: str, field_deadline: int = -1) -> bytes:
    """As an RDB file has it, under the name `large`."""
    count = 17 << 20 if kind == "string" else len(JOBS)
    start = b"\5large\x80" + count.to_bytes(4, "big")
    if kind != "timed hash":
        return b"\0" + start + b"x" * count if kind == "string" else b"\1" + start + b"\1x" * count
    deadline = field_deadline.to_bytes(8, "little", signed=True)
    return b"\x16" + start + b"".join(b"\5%05d\1x%s" % (job, deadline) for job in JOBS)


def file_of(tmp_path: Path, value: bytes, deadline: int) -> Path:
    file = tmp_path / "large.rdb"
    file.write_bytes(b"VALKEY080\xfe\0\xfc" + deadline.to_bytes(8, "little") + value + b"\xff" + bytes(8))
    return file


@pytest.mark.parametrize("kind", ["list", "string", "timed hash"])
def test_no_part_of_a_key_outlives_its_deadline(make_cluster, tmp_path, kind):
    cluster, deadline = make_cluster(logs=1, nodes=1), 1 << 42
    expired = file_of(tmp_path, large_value(kind), 1)
    lockstep("import", "--from", expired, "--to", addresses(cluster), check=True)
    assert cluster.client()("EXISTS", "large") == 0
    command = [PROGRAM, "import", "--from", file_of(tmp_path, large_value(kind), deadline)]
    interrupt(cluster, tmp_path, *command, word=b"x" * 100 if kind == "string" else b"EXTEND").deliver()
    assert cluster.client()("PEXPIRETIME", "large") == deadline


def test_a_hash_whose_fields_have_expired_replaces_nothing(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    cluster.client()("HSET", "large", "field", "live")
    for field_deadline, length in (1, 1), (1 << 42, len(JOBS)):
        file = file_of(tmp_path, large_value("timed hash", field_deadline), 1 << 42)
        lockstep("import", "--from", file, "--to", addresses(cluster), "--replace", check=True)
        assert cluster.client()("HLEN", "large") == length


@pytest.mark.parametrize("again", ["same file", "other file", "server", "same name"])
def test_a_late_piece_has_no_effect(redis_server, cluster, tmp_path, again):
    file, flags = saved_list(redis_server), ["--name", "jobs"] if again == "same name" else []
    relay = interrupt(cluster, tmp_path, PROGRAM, "import", "--from", file, *flags)
    source = {"same file": file, "server": redis_server.address}.get(again) or file.rename(tmp_path / "copy.rdb")
    afresh = "--flush" if again == "server" else "--replace"
    lockstep("import", "--from", source, "--to", addresses(cluster), afresh, *flags, check=True)
    relay.deliver()
    assert cluster.client(strict=True)("LLEN", "game:jobs") == len(JOBS)


@pytest.mark.parametrize("first, second", [("shard", "file"), ("file", "shard"), ("shard", "grown shard")])
def test_nor_has_one_of_an_import_with_another_default_name(cluster, tmp_path, first, second):
    flags = ["--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-require-full-coverage", "no"]
    with RedisServer(tmp_path / "shard", flags) as shard:
        slot = shard.client()("CLUSTER", "KEYSLOT", "game:jobs")
        shard.client()("CLUSTER", "ADDSLOTS", slot - 2, slot)
        wait_until(lambda: b"cluster_state:ok" in shard.client()("CLUSTER", "INFO"))
        sources = {"file": saved_list(shard), "shard": shard.address, "grown shard": shard.address}
        relay = interrupt(cluster, tmp_path, PROGRAM, "import", "--from", sources[first])
        if second == "grown shard":
            shard.client()("CLUSTER", "ADDSLOTS", slot - 3)
        lockstep("import", "--from", sources[second], "--to", addresses(cluster), "--replace", check=True)
    relay.deliver()
    assert cluster.client(strict=True)("LLEN", "game:jobs") == len(JOBS)


@pytest.mark.parametrize("first", ["previous release", "fast clock", "fast clock in that release"])
def test_nor_has_one_of_an_older_release_or_a_later_time(redis_server, cluster, tmp_path, first):
    if first.startswith("fast clock"):
        clocks = WrongClocks(tmp_path)
        program = [*clocks.wrapper(tmp_path / "first"), PROGRAM if first == "fast clock" else release(PREVIOUS)]
        clocks.set_error(tmp_path / "first", 3600)
    else:
        program = [release(PREVIOUS)]
    command = ["import", "--from", saved_list(redis_server)]
    relay = interrupt(cluster, tmp_path, *program, *command)
    lockstep(*command, "--to", addresses(cluster), "--replace", check=True)
    relay.deliver()
    assert cluster.client(strict=True)("LLEN", "game:jobs") == len(JOBS)


@pytest.mark.parametrize("second", ["game", "default", "other"])
def test_an_import_goes_on_only_if_its_user_may_end_the_last_one(redis_server, make_cluster, tmp_path, second):
    users = "default admin pw\n" + "".join(f"user {user} on >pw ~game:* +@all\n" for user in ("game", "other"))
    (tmp_path / "users").write_text(users)
    (tmp_path / "password").write_text("pw\n")
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "pw"})
    command = ["import", "--from", saved_list(redis_server), "--replace", "--password-file", tmp_path / "password"]
    relay = interrupt(cluster, tmp_path, PROGRAM, *command, "--user", "game")
    command += ["--user", second, "--to", addresses(cluster)]
    again = lockstep(*command)
    relay.kept = b"AUTH game pw\r\n" + relay.kept
    relay.deliver()
    if second == "other":
        assert again.returncode == 1 and "nothing was imported" in again.stderr and "another user" in again.stderr
        lockstep(*command, "--name", "second try", check=True)
    assert cluster.client()("LLEN", "game:jobs") == len(JOBS)


def test_a_source_may_allow_only_what_a_replica_needs(redis_server, shared_cluster, client, tmp_path):
    saved_list(redis_server)
    redis_server.client()("ACL", "SETUSER", "replica", "on", ">pw", "+psync", "+replconf", "+ping")
    (tmp_path / "password").write_text("pw\n")
    login = ["--from-user", "replica", "--from-password-file", tmp_path / "password"]
    lockstep("import", "--from", redis_server.address, *login, "--to", addresses(shared_cluster), check=True)
    assert client("STRICT", "LLEN", "game:jobs") == len(JOBS)


@pytest.mark.parametrize("node_restarts", [False, True])
def test_a_follower_ends_if_another_of_its_name_begins(redis_server, make_cluster, tmp_path, node_restarts):
    source, cluster = redis_server.client(), make_cluster(logs=1, nodes=1)
    (tmp_path / "second").mkdir()
    with start_following(redis_server, cluster, tmp_path) as first:
        wait_until(lambda: "following" in first.output())
        if node_restarts:
            cluster.nodes[0].kill()
            cluster.nodes[0].start()
            cluster.wait_until_serving()
        with start_following(redis_server, cluster, tmp_path / "second", "--flush") as second:
            wait_until(lambda: "following" in second.output())
            source("FUNCTION", "LOAD", "#!lua name=l\nredis.register_function('f', function() end)")
            source("INCRBY", "coins", 10)
            assert first.wait() == 1 and "another import of the same name" in first.output()
            cut_over(second)
    assert held(cluster) == contents(source)


class Rival(Relay):
    """Stands for an import that starts at the same moment, and takes the name between another's first two steps."""

    def __init__(self, node):
        super().__init__(node, None)
        self.client, self.steps = node.client(), 0

    def lets_through(self, requests):
        if step := re.search(rb"ONCE\r\n\S+\r\n(\S+)\r\n\S+\r\n(\d+)", requests):
            self.steps += 1
            if self.steps == 2:
                self.client.pipeline([("MULTI",), ("ONCE", step[1], int(step[2]) + 10**9, "EXEC")])
        return True


def test_an_import_that_cannot_take_its_name_says_why(redis_server, make_cluster):
    node, file = make_cluster(logs=1, nodes=1).nodes[0], saved_list(redis_server)
    causes = {Rival(node).address: "each needs its own --name", f"127.0.0.1:{node.sentinel_port}": "unknown command"}
    for address, cause in causes.items():
        result = lockstep("import", "--from", file, "--to", address, "--replace")
        assert result.returncode == 1 and cause in result.stderr and "another user" not in result.stderr
    assert node.client()("DBSIZE") == 0


def test_a_shard_goes_on_if_another_ends_the_same_earlier_import(cluster, tmp_path):
    flags = ["--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-require-full-coverage", "no"]
    relay, sibling, earlier, steps = Relay(cluster.nodes[0], None), cluster.client(), set(), []

    def lets_through(requests):
        if step := re.search(rb"ONCE\r\n\S+\r\n(\S+)\r\n\S+\r\n(\d+)", requests):
            steps.append(step[1])
            if step[1] in earlier and steps.count(step[1]) == 2:
                sibling.pipeline([("MULTI",), ("ONCE", step[1], int(step[2]) + 10**9, "EXEC")])
        return True

    relay.lets_through = lets_through
    with RedisServer(tmp_path / "shard", flags) as shard:
        shard.client()("CLUSTER", "ADDSLOTS", shard.client()("CLUSTER", "KEYSLOT", "game:jobs"))
        wait_until(lambda: b"cluster_state:ok" in shard.client()("CLUSTER", "INFO"))
        for source in saved_list(shard), shard.address:
            lockstep("import", "--from", source, "--to", relay.address, "--replace", check=True)
            earlier.update(steps)
            steps.clear()


def test_a_cluster_that_cannot_count_its_keys_is_not_empty(redis_server, shared_cluster, client):
    """DBSIZE can be too much work during a mass expiry. A command that fails stands in for it."""
    client("SET", "game:jobs", "live")
    relay = Relay(shared_cluster.nodes[0], b"no such word")
    relay.changed = lambda requests: requests.replace(b"*1\r\n$6\r\nDBSIZE", b"*2\r\n$4\r\nLLEN\r\n$9\r\ngame:jobs")
    refused = lockstep("import", "--from", saved_list(redis_server), "--to", relay.address)
    assert "has 1 keys already" in refused.stderr and client("GET", "game:jobs") == b"live"
