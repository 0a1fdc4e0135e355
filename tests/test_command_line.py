"""Flags, the configuration file, and `lockstep up`."""

import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM, Client, Process, free_port, free_ports, lockstep, wait_until


def subcommands(*parents):
    listing = lockstep(*parents, "--help", check=True).stdout.partition("Subcommands:")[2].partition("\n\n")[0]
    for name in re.findall(r"^  ([a-z-]+)", listing, re.MULTILINE):
        yield (*parents, name)
        yield from subcommands(*parents, name)


def refusal(*arguments):
    result = lockstep(*arguments)
    assert result.returncode > 0
    return result.stderr


def test_every_subcommand_shows_an_example_of_flags_that_it_has():
    found = list(subcommands())
    assert {("up",), ("log",), ("init",), ("node",), ("status",)} <= set(found)
    for words in found:
        text, _, example = lockstep(*words, "--help", check=True).stdout.partition("Example:")
        own = [line for line in example.splitlines() if " ".join(("lockstep", *words)) in line]
        assert own, words
        if "Subcommands:" not in text:
            assert set(re.findall(r" (--[a-z-]+)", " ".join(own))) <= set(re.findall(r"--[a-z-]+", text)), words


@pytest.mark.parametrize(
    "arguments, named",
    [
        ("upp", '"upp"'),
        ("up --dri data", '"--dri"'),
        ("up", "--dir"),
        ("up --dir data --memory 1.5gb", "--memory"),
        ("up --dir data --nodes 0", "--nodes"),
        ("up --dir data --port 65535", "--port"),
        ("status --log 127.0.0.1", "HOST:PORT"),
        ("status --log 127.0.0.1:70000", "port"),
        ("status --log 127.0.0.1:1,127.0.0.1:1", "twice"),
        ("status --log 127.0.0.1:1 --secret-file ./absent", "./absent"),
        ("status --config ./absent", "./absent"),
        ("status --config absent", "--config names a file"),
    ],
)
def test_a_mistake_is_named_and_leaves_nothing(arguments, named, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert named in refusal(*arguments.split())
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "text, named",
    [
        ("[node]\nmemroy = 1gb", 'line 2: unknown setting "memroy" in [node]'),
        ("[log]\nmemory = 1gb", 'line 2: unknown setting "memory" in [log]'),
        ("[nodes]", 'line 1: there is no subcommand "nodes"'),
        ("\n\nlog 127.0.0.1:1", "line 3: write a setting as"),
        ("log = 127.0.0.1:1\nlog = 127.0.0.1:2", "line 2: log is set twice"),
        ('log = "127.0.0.1:1', "line 1: a quote is not closed"),
        ("log = nowhere", "--log: that is not an address"),
    ],
)
def test_a_mistaken_setting_is_named(text, named, tmp_path):
    (tmp_path / "conf").write_text(text)
    assert named in refusal("status", "--config", tmp_path / "conf")


def test_one_file_configures_every_subcommand_and_flags_override_it(tmp_path):
    log, peer, client = free_port(), free_port(), free_port()
    settings = f"""# A comment.
        log = 127.0.0.1:{log}
        no-auth = no
        [log]
        dir = {tmp_path}/the log
        listen = 127.0.0.1:{log}
        [node]  # on every machine
        dir={tmp_path}/node  # a fast disk
        listen = "127.0.0.1:{client}"  # for clients
        peer-listen = 127.0.0.1:{peer}
        memory = 200mb
        disk = 1gb"""
    (tmp_path / "conf").write_bytes(settings.replace("\n", "\r\n").encode("utf-8-sig"))
    config = f"--config={tmp_path}/conf"
    with Process([PROGRAM, "log", config], tmp_path / "log.out"):
        with Process([PROGRAM, "node", "--memory", "128mb", config], tmp_path / "node.out"):
            lockstep("init", config, check=True)
            wait_until(lambda: Client(client)("SET", "k", "v"))
            assert (tmp_path / "node/store").is_dir()
            info = Client(client).info("memory", "lockstep")
    assert (int(info["maxmemory"]), int(info["disk_limit_bytes"])) == (128 << 20, 1 << 30)
    assert (tmp_path / "the log").is_dir()


class Up(Process):
    def __init__(self, directory, *flags):
        self.port = free_ports(24)
        super().__init__([PROGRAM, "up", "--dir", directory / "data", "--port", self.port, *flags], directory / "out")

    def start(self):
        self.output_path.unlink(missing_ok=True)
        super().start()
        wait_until(lambda: re.search("^ready", self.output(), re.MULTILINE) or not self.running, "ready")
        assert self.running, self.output()

    def members(self):
        return [int(pid) for pid in Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()]


def alive(pid):
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_up_serves_stops_and_resumes(tmp_path, ending):
    with Up(tmp_path) as up:
        assert Client(up.port)("SET", "k", "v") == "OK"
        assert Client(up.port + 2)("STRICT", "GET", "k") == b"v"
        assert Client(up.port + 12)("PING") == Client(up.port + 17)("PING") == "PONG"
        assert "in use" in refusal(*up.command[1:])
        members = up.members()
        assert len(members) == 6
        up.signal(ending)
        assert up.wait() == (-ending if ending == signal.SIGKILL else 0)
        wait_until(lambda: not any(map(alive, members)), "the members to end")

        assert "--nodes 3" in refusal(*up.command[1:], "--nodes", 2)
        up.start()
        assert Client(up.port + 1)("GET", "k") == b"v"
        assert up.stop() == 0


def test_a_hangup_ends_no_member(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    for member in (*cluster.logs, *cluster.nodes):
        member.signal(signal.SIGHUP)
    assert cluster.client()("INCR", "gold") == 1
    assert [member.stop() for member in (*cluster.nodes, *cluster.logs)] == [0, 0]


def test_nor_does_it_end_up_under_nohup(tmp_path):
    up = Up(tmp_path, "--nodes", 1, "--logs", 1)
    up.command.insert(0, "nohup")
    with up:
        up.signal(signal.SIGHUP)
        with pytest.raises(subprocess.TimeoutExpired):
            up.wait(2)
        assert Client(up.port)("INCR", "gold") == 1
        assert up.stop() == 0


def test_up_carries_on_without_a_member(tmp_path):
    with Up(tmp_path, "--nodes", 1) as up:
        os.kill(up.members()[0], signal.SIGKILL)
        wait_until(lambda: "log0 was ended by signal 9" in up.output())
        assert wait_until(lambda: Client(up.port)("SET", "k", "v")) == "OK"
        assert up.stop() == 0


def test_up_says_why_it_cannot_start(tmp_path):
    up = Up(tmp_path)
    with socket.create_server(("127.0.0.1", up.port + 1)):
        assert f":{up.port + 1}: Address already in use" in refusal(*up.command[1:])
    assert "--memory: 1kb is too small" in refusal(*up.command[1:], "--memory", "1kb")


def test_a_member_refuses_a_directory_that_has_another_use(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    (log,), (node,) = cluster.logs, cluster.nodes
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path, check=True)
    assert (node.stop(), log.stop()) == (0, 0)
    for member, directory, named in [
        (log, node.directory, "a data node's"),
        (node, log.directory, "a log replica's"),
        (node, tmp_path, "`lockstep restore`"),
    ]:
        before = sorted(directory.iterdir())
        assert named in refusal(*member.command[1:], "--dir", directory)
        assert sorted(directory.iterdir()) == before


@pytest.mark.parametrize(
    "flags, cause",
    [
        ("log --listen 127.0.0.1:{0}", "is not in --log"),
        ("log --listen 0.0.0.0:{0}", "--secret-file"),
        ("node --listen 127.0.0.1:{0} --peer-listen 127.0.0.1:{1} --tls-key-file key", "go together"),
    ],
)
def test_flags_that_cannot_work_together_end_with_the_status_that_stops_restarts(tmp_path, flags, cause):
    result = lockstep(
        *flags.format(free_port(), free_port()).split(),
        "--log",
        f"127.0.0.1:{free_port()}",
        "--dir",
        tmp_path / "member",
    )
    assert result.returncode == 2 and cause in result.stderr
