"""The systems that can be measured, each as a set of members on this machine."""

import hashlib
import json
import shutil
import secrets
import socket
import ssl
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from .member import Member

TOOLS = Path(__file__).resolve().parent.parent
HOST = "127.0.0.1"
OTHER_HOST = "[::1]"
START_LIMIT_S = 600
BACKGROUND_MEMORY_MB = 4096
SYSTEMS = ("lockstep", "kvrocks", "valkey", "valkey-aof")


class RigError(Exception):
    """The measurement could not be made."""


@dataclass
class Setup:
    directory: Path
    system: str = "lockstep"
    binary: Path = TOOLS.parent / "build" / "lockstep"
    generator: Path | None = None
    nodes: int = 3
    replicas: int = 3
    port: int = 7000
    cores: list[int] = field(default_factory=list)
    node_cores: int = 2
    replica_cores: int = 2
    memory_mb: int = 256
    capped: bool = True
    retain: str = "512mb"
    sync_delay_us: int = 0  # added to each sync of a replica
    server_args: list[str] = field(default_factory=list)
    local_reads: bool = False  # the bench uses the ports that a Sentinel names, as a user with that rule
    strict_port: bool = False  # the bench uses those ports, as a user without that rule
    tls: bool = False  # on the clients' ports
    fresh: bool = False
    one_of: int = 1  # above 1, the first node stands for one of so many, and a second one for all the others
    others_cores: int = 1  # of that second node
    others_directory: Path | None = (
        None  # a tmpfs for all members but the first node, which then has the disk to itself
    )
    prototype: Path | None = None  # see prototype.py

    @property
    def bench(self) -> str:
        return str(self.generator or self.binary)


def send(
    port: int,
    command: str,
    timeout_s: float = 5,
    host: str = HOST,
    password: str = "",
    tls: ssl.SSLContext | None = None,
) -> str:
    """The beginning of the reply to one inline command."""
    plain = socket.create_connection((host, port), timeout_s)
    with plain, tls.wrap_socket(plain, server_hostname=host) if tls else plain as connection:
        if password:
            connection.sendall(f"AUTH {password}\r\n".encode())
            connection.recv(1 << 16)
        connection.sendall(command.encode() + b"\r\n")
        return connection.recv(1 << 16).decode(errors="replace")


def info(port: int, password: str = "") -> dict[str, str]:
    """The fields of `INFO lockstep`, from a node on this machine."""
    with socket.create_connection((HOST, port), 30) as connection, connection.makefile("rb") as replies:
        if password:
            connection.sendall(f"AUTH {password}\r\n".encode())
            replies.readline()
        connection.sendall(b"INFO lockstep\r\n")
        text = replies.read(int(replies.readline()[1:])).decode()
    return dict(line.split(":", 1) for line in text.splitlines() if ":" in line)


def await_reply(
    address: str,
    command: str,
    wanted: str,
    check_alive: Callable[[], None],
    password: str = "",
    tls: ssl.SSLContext | None = None,
) -> None:
    host, _, port = address.rpartition(":")
    deadline = time.monotonic() + START_LIMIT_S
    while time.monotonic() < deadline:
        check_alive()
        try:
            if wanted in send(int(port), command, host=host.strip("[]"), password=password, tls=tls):
                return
        except OSError:
            pass  # not listening yet
        time.sleep(0.05)
    raise RigError(f"{address} is not serving after {START_LIMIT_S} s; see its log in --dir")


def replica_command(binary: Path, directory: Path, listen: str, replicas: list[str], retain: str) -> list[str]:
    log = ",".join(replicas)
    return [str(binary), "log", "--dir", str(directory), "--listen", listen, "--log", log, "--retain", retain]


def slow_syncs(directory: Path, delay_us: int) -> list[str]:
    """To put before a replica's command. It keeps its file in `directory`."""
    library = directory.resolve() / "slow_sync.so"
    directory.mkdir(parents=True, exist_ok=True)
    source = Path(__file__).with_name("slow_sync.cc")
    subprocess.run(["g++", "-shared", "-fPIC", f"-DSYNC_DELAY_US={delay_us}", source, "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}"]


def node_command(binary: Path, directory: Path, listen: str, peer: str, replicas: list[str], mb: int) -> list[str]:
    command = [str(binary), "node", "--dir", str(directory), "--listen", listen, "--peer-listen", peer]
    return command + ["--log", ",".join(replicas), "--memory", f"{mb}mb"]


def form_once(binary: Path, directory: Path, replicas: list[str], flags: list[str]) -> None:
    marker = directory / "formed"
    if not marker.exists():
        done = subprocess.run([str(binary), "init", "--log", ",".join(replicas), *flags], capture_output=True)
        if done.returncode != 0:
            raise RigError(done.stderr.decode(errors="replace"))
        marker.touch()


def _program(name: str) -> str:
    path = shutil.which(name)
    if not path:
        raise RigError(f"{name} is not on PATH; conda-forge has it")
    return path


def valkey_command() -> list[str]:
    return [_program("valkey-server"), "--save", "", "--repl-diskless-sync-delay", "0"]


class Deployment:
    """Running while inside a `with`. Its data stays in the setup's directory for the next one."""

    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.nodes: list[Member] = []
        self.replicas: list[Member] = []
        self.ports: list[int] = []
        self.spare_cores = list(setup.cores)
        shape = f"-{setup.replicas}+{setup.nodes}-{setup.port}" if setup.system == "lockstep" else ""
        self.directory = setup.directory / f"{setup.system}{shape}"
        self.others_directory = self.directory
        if setup.others_directory and setup.system == "lockstep":
            unique = hashlib.sha1(bytes(self.directory.resolve())).hexdigest()[:8]
            self.others_directory = setup.others_directory / f"{self.directory.name}-{unique}"
        self.replica_addresses = [f"{HOST}:{setup.port + 2 * setup.nodes + i}" for i in range(setup.replicas)]
        self.password = secrets.token_hex(16) if setup.local_reads else ""
        self.certificate, self._key = self.directory / "tls.crt", self.directory / "tls.key"
        self._tls: ssl.SSLContext | None = None
        self._cleanup = ExitStack()

    @property
    def members(self) -> list[Member]:
        return self.nodes + self.replicas

    @property
    def endpoints(self) -> str:
        return ",".join(map(self._address_at, self.ports))

    def _address_at(self, port: int) -> str:
        """A Sentinel names one node to each client address, so the clients of a second node come from another one.
        From one address, their transactions would keep meeting the first node's watches (journal/local-reads.md)."""
        is_second = self.setup.local_reads and port == self.setup.port + 1
        return f"{OTHER_HOST if is_second else HOST}:{port}"

    @property
    def login_flags(self) -> list[str]:
        """For the nodes and the bench."""
        return ["--password-file", str(self.directory / "users")] if self.password else []

    def send(self, command: str, timeout_s: float) -> str:
        """To the first node."""
        return send(self.ports[0], command, timeout_s, password=self.password, tls=self._tls)

    def __enter__(self) -> Self:
        directories = (self.directory, self.others_directory)
        is_whole = all(map(Path.exists, directories))  # a tmpfs is empty after a reboot
        if self.setup.fresh or not is_whole or self.setup.system.startswith(("valkey", "prototype")):
            for directory in directories:
                shutil.rmtree(directory, ignore_errors=True)
        self.directory.mkdir(parents=True, exist_ok=True)
        if self.setup.tls:
            self._make_certificate()
        starters = {"lockstep": self._lockstep, "kvrocks": self._kvrocks, "prototype": self._prototype}
        with ExitStack() as self._cleanup:
            starters.get(self.setup.system, self._valkey)()
            self.await_serving()
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def _make_certificate(self) -> None:
        request = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=bench -addext subjectAltName=IP:{HOST}"
        files = ["-out", str(self.certificate), "-keyout", str(self._key)]
        subprocess.run(request.split() + files, check=True, capture_output=True)
        self._tls = ssl.create_default_context(cafile=self.certificate)

    @property
    def _tls_flags(self) -> list[str]:
        """Lockstep and Valkey spell them alike."""
        return ["--tls-cert-file", str(self.certificate), "--tls-key-file", str(self._key)] if self._tls else []

    def _take_cores(self, count: int) -> list[int]:
        if self.setup.cores and len(self.spare_cores) < count:
            raise RigError("too few --cores: give more, or lower --node-cores or --replica-cores")
        taken, self.spare_cores = self.spare_cores[:count], self.spare_cores[count:]
        return taken

    def _directory_of(self, name: str) -> Path:
        return (self.directory if name == "node0" else self.others_directory) / name

    def _start(self, name: str, command: list[str], cores: list[int], memory_mb: int) -> Member:
        directory = self._directory_of(name)
        capped = self.setup.capped and directory.parent == self.directory  # a cgroup would count the files on a tmpfs
        member = Member(directory, command, cores, memory_mb if capped else 0)
        self._cleanup.callback(member.close)
        member.start()
        return member

    def _lockstep(self) -> None:
        setup, replicas = self.setup, self.replica_addresses
        if setup.one_of > 1:
            shapes = [(setup.node_cores, setup.memory_mb), (setup.others_cores, BACKGROUND_MEMORY_MB)]
        else:
            shapes = [(setup.node_cores, setup.memory_mb)] * setup.nodes
        nodes = [(self._take_cores(cores), memory_mb) for cores, memory_mb in shapes]
        preload = slow_syncs(self.directory, setup.sync_delay_us) if setup.sync_delay_us else []
        for i, address in enumerate(replicas):
            command = replica_command(setup.binary, self._directory_of(f"log{i}"), address, replicas, setup.retain)
            self.replicas.append(self._start(f"log{i}", preload + command, self._take_cores(setup.replica_cores), 256))
        form_once(setup.binary, self.directory, replicas, [])
        for i, (cores, memory_mb) in enumerate(nodes):
            self.ports.append(setup.port + i)
            listen, peer = self._address_at(setup.port + i), f"{HOST}:{setup.port + setup.nodes + i}"
            flags = setup.server_args + self._tls_flags + self.login_flags
            if setup.local_reads:
                (self.directory / "users").write_text(f"user default on >{self.password} ~* &* +@all local-reads\n")
            if setup.local_reads or setup.strict_port:
                flags += ["--strict-listen", listen]
                listen = f"{HOST}:{setup.port + 2 * setup.nodes + setup.replicas + i}"
            command = node_command(setup.binary, self._directory_of(f"node{i}"), listen, peer, replicas, memory_mb)
            self.nodes.append(self._start(f"node{i}", command + flags, cores, memory_mb))

    def _peer(self, name: str, command: list[str], offset: int, cores: int, memory_mb: int) -> Member:
        place = ["--port", "0", "--tls-auth-clients", "no", *self._tls_flags, "--tls-port"] if self._tls else ["--port"]
        place += [str(self.setup.port + offset), "--bind", HOST, "--dir", str(self.directory / name)]
        return self._start(name, command + place + self.setup.server_args, self._take_cores(cores), memory_mb)

    def _kvrocks(self) -> None:
        command = [_program("kvrocks"), "-c", str(TOOLS / "kvrocks.conf")]
        self.nodes.append(self._peer("node0", command, 0, self.setup.node_cores, self.setup.memory_mb))
        self.ports.append(self.setup.port)

    def _prototype(self) -> None:
        """It makes its own data, and has a protocol of its own."""
        setup = self.setup
        if not setup.prototype:
            raise RigError("give the prototype's folder with --prototype")
        command = [str(setup.prototype / "node"), f"port={setup.port}", f"file={self._directory_of('node0')}/store"]
        node = self._start("node0", command + setup.server_args, self._take_cores(setup.node_cores), setup.memory_mb)
        self.nodes.append(node)
        while "ready" not in node.log.read_text():
            self.check_alive()
            time.sleep(0.1)

    def _valkey(self) -> None:
        """It gets all the memory that it wants. `valkey-aof` is a primary and two replicas that sync every write."""
        setup = self.setup
        durable = setup.system == "valkey-aof"
        command = valkey_command()
        command += ["--appendonly", "yes", "--appendfsync", "always"] if durable else []
        self.nodes.append(self._peer("node0", command, 0, setup.node_cores, 0))
        self.ports.append(setup.port)
        for i in range(1, setup.replicas if durable else 0):
            follow = ["--replicaof", HOST, str(setup.port)]
            self.replicas.append(self._peer(f"replica{i}", command + follow, i, setup.replica_cores, 0))
            self._await(setup.port + i, "INFO replication", "master_link_status:up")

    def _await(self, port: int, command: str, wanted: str) -> None:
        await_reply(self._address_at(port), command, wanted, self.check_alive, self.password, self._tls)

    def await_serving(self) -> None:
        for port in self.ports:
            self._await(port, "EXISTS standin", ":0")

    def check_alive(self) -> None:
        for member in self.members:
            if death := member.death():
                raise RigError(death)

    def leader(self) -> Member:
        command = [str(self.setup.binary), "status", "--json", "--log", ",".join(self.replica_addresses)]
        address = json.loads(subprocess.run(command, capture_output=True).stdout)["leader"]
        if not address:
            raise RigError("the log has no leader")
        return self.replicas[self.replica_addresses.index(address)]

    def disk_mb(self) -> float:
        """What the first node keeps."""
        done = subprocess.run(["du", "-sk", str(self.nodes[0].directory)], capture_output=True)
        return int(done.stdout.split()[0]) / 1024
