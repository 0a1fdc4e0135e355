"""The servers that a trial compares, behind one interface."""

import os
import secrets
import time
from abc import ABC, abstractmethod
from contextlib import suppress
from pathlib import Path
from typing import Optional, Sequence

from harness import Client, Cluster, Error, Process, free_port, wait_until

WAYS = ("plain", "strict", "sentinel", "cluster")
MASTER_NAME = "lockstep"


def named_port(way: str, ports: Sequence[int], password: Optional[str] = None) -> int:
    """The port to which the first of these ports that answers sends a client."""
    if way in ("plain", "strict"):
        return ports[0]

    def ask() -> int:
        for port in ports:
            with suppress(OSError, Error), Client(port, timeout=2, password=password) as client:
                if way == "cluster":
                    return int(client("CLUSTER", "SLOTS")[0][2][1])
                if address := client("SENTINEL", "GET-MASTER-ADDR-BY-NAME", MASTER_NAME):
                    return int(address[1])
        return 0

    return wait_until(ask, "a node to be named")


class Servers(ABC):
    """`ports` are what a library is given. `nodes` are the processes that hold data, by the port that clients use."""

    way: str
    ports: list[int]
    nodes: dict[int, Process]
    password: Optional[str] = None

    def in_use(self) -> Process:
        return self.nodes[named_port(self.way, self.ports, self.password)]

    def client(self) -> Client:
        """A connection that sees every write."""
        return Client(named_port(self.way, self.ports))

    @abstractmethod
    def wait_until_whole(self) -> None:
        """Returns once every node is ready for the next fault."""

    @abstractmethod
    def take_over_from(self, node: Process) -> None:
        """Has another node replace one that has just died or gone silent."""

    @abstractmethod
    def hand_back(self, node: Process) -> None:
        """Gives a node that has returned its clients again."""

    @abstractmethod
    def close(self) -> None:
        ...


class Lockstep(Servers):
    def __init__(self, directory: Path, way: str, local_reads: bool = False):
        self.way = way
        flags: list[object] = []
        if local_reads:
            self.password = secrets.token_hex(16)
            (directory / "users").write_text(f"user default on >{self.password} ~* &* +@all local-reads")
            flags = ["--password-file", directory / "users"]
        self.cluster = Cluster(directory, node_flags=flags, client_options={"password": self.password})
        self.cluster.form()

        def ports(kind: str) -> list[int]:
            return [getattr(node, "port" if kind == "plain" else f"{kind}_port") for node in self.cluster.nodes]

        self.ports = ports(way)[: 1 if way in ("plain", "strict") else None]
        self.nodes = dict(zip(ports("strict" if way == "sentinel" else way), self.cluster.nodes))
        # The hardest order for a library has the node that will fail first.
        first = list(self.nodes).index(named_port(way, self.ports, self.password))
        self.ports.insert(0, self.ports.pop(first))

    def client(self) -> Client:
        client = next(node for node in self.cluster.nodes if node.running).client(strict=True)
        client("CONSISTENCY", "STRICT")
        return client

    def wait_until_whole(self) -> None:
        self.cluster.wait_until_serving()

    def take_over_from(self, node: Process) -> None:
        """The other nodes notice by themselves."""

    def hand_back(self, node: Process) -> None:
        """A node takes its share by itself."""

    def close(self) -> None:
        self.cluster.close()


class Machine(Process):
    """A server of Valkey's with the sentinel beside it, if any. They fail together, as the ports of one node do."""

    sentinel: Optional[Process] = None

    def start(self) -> None:
        super().start()
        if self.sentinel:
            self.sentinel.start()

    def signal(self, number: int) -> None:
        super().signal(number)
        if self.sentinel:
            self.sentinel.signal(number)

    def wait(self, seconds: float = 60) -> int:
        if self.sentinel:
            self.sentinel.wait(seconds)
        return super().wait(seconds)


class Valkey(Servers):
    """One server, or a primary and two replicas under three sentinels or as one shard. Each keeps an append-only file.

    It takes a silent primary for dead after 1.5 s, in place of 15 or 30 s, to fail over about as soon as Lockstep.
    """

    PATIENCE_MS = 1500

    def __init__(self, directory: Path, way: str):
        self.way = way
        self._directory = directory
        self.ports = [free_port() for _ in range(1 if way in ("plain", "strict") else 3)]
        machines = [self._start(port, self._node_settings(port)) for port in self.ports]
        self.nodes = dict(zip(self.ports, machines))
        primary = self.ports[0]
        if way == "sentinel":
            self.ports = [free_port() for _ in range(3)]
            settings = [
                f"sentinel monitor {MASTER_NAME} 127.0.0.1 {primary} 2",
                f"sentinel down-after-milliseconds {MASTER_NAME} {self.PATIENCE_MS}",
                f"sentinel failover-timeout {MASTER_NAME} {2 * self.PATIENCE_MS}",
            ]
            wait_until(lambda: self._has_both_replicas(primary))
            for machine, port in zip(machines, self.ports):
                machine.sentinel = self._start(port, settings, "--sentinel")
        elif way == "cluster":
            self._form_shard(primary)
        self.wait_until_whole()

    def wait_until_whole(self) -> None:
        wait_until(self._is_whole, "Valkey to be whole")

    def take_over_from(self, node: Process) -> None:
        """A cluster of one shard has no other primaries to elect a replica, so this does what its operator must."""
        if self.way == "cluster":
            time.sleep(self.PATIENCE_MS / 1000)
            _ask(next(port for port in self.nodes if self.nodes[port] is not node), "CLUSTER", "FAILOVER", "TAKEOVER")

    def hand_back(self, node: Process) -> None:
        """By a planned failover of the kind that loses no write."""
        port = next(port for port, process in self.nodes.items() if process is node)

        def handed_back() -> bool:
            if self.in_use() is node:
                return True
            if self.way == "cluster":
                _ask(port, "CLUSTER", "FAILOVER")
            else:
                for other in self.nodes:
                    _ask(other, "CONFIG", "SET", "replica-priority", 1 if other == port else 100)
                _ask(self.ports[0], "SENTINEL", "FAILOVER", MASTER_NAME, "COORDINATED")
            with suppress(AssertionError):
                wait_until(lambda: self.in_use() is node, seconds=6)
            return False

        wait_until(handed_back, "a planned failover")

    def close(self) -> None:
        for process in self.nodes.values():
            process.kill()

    def _node_settings(self, port: int) -> list[str]:
        settings = ["appendonly yes", 'save ""', "repl-diskless-sync-delay 0"]
        if self.way == "cluster":
            settings += ["cluster-enabled yes", f"cluster-port {free_port()}", "cluster-announce-ip 127.0.0.1"]
            settings += [f"cluster-node-timeout {self.PATIENCE_MS}"]
        elif port != self.ports[0]:
            settings += [f"replicaof 127.0.0.1 {self.ports[0]}"]
        return settings

    def _start(self, port: int, settings: list[str], *flags: str) -> Machine:
        directory = self._directory / f"valkey{port}"
        directory.mkdir()
        file = directory / "valkey.conf"
        file.write_text("\n".join(["bind 127.0.0.1", f"port {port}", f"dir {directory}", *settings, ""]))
        process = Machine([os.environ["REDIS_SERVER"], file, *flags], directory / "valkey.log")
        process.start()
        wait_until(lambda: _ask(port, "PING"), "Valkey to answer")
        return process

    def _form_shard(self, primary: int) -> None:
        _ask(primary, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        with Client(primary) as client:
            name, bus_port = client("CLUSTER", "MYID"), client("CONFIG", "GET", "cluster-port")[1]
        for port in self.ports[1:]:
            _ask(port, "CLUSTER", "MEET", "127.0.0.1", primary, bus_port)
            wait_until(lambda: _ask(port, "CLUSTER", "REPLICATE", name))

    def _has_both_replicas(self, primary: int) -> bool:
        return str(_ask(primary, "INFO", "replication")).count("state=online") == 2

    def _is_whole(self) -> bool:
        if self.way == "cluster":
            ready = all("cluster_state:ok" in str(_ask(port, "CLUSTER", "INFO")) for port in self.ports)
        elif self.way == "sentinel":
            ready = all(self._sees_all(port) for port in self.ports)
        else:
            return bool(_ask(self.ports[0], "PING"))
        return ready and self._has_both_replicas(named_port(self.way, self.ports))

    def _sees_all(self, sentinel: int) -> bool:
        replicas = str(_ask(sentinel, "SENTINEL", "REPLICAS", MASTER_NAME))
        return "slaves=2,sentinels=3" in str(_ask(sentinel, "INFO")) and "s_down" not in replicas


def _ask(port: int, *command: str | bytes | int) -> object:
    with Client(port) as client:
        return client(*command)
