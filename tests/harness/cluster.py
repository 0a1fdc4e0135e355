"""A cluster of real processes on this machine, each under separate control."""

import json
import shutil
import tempfile
from pathlib import Path
from typing import Any, Optional, Sequence

from .cgroup import MemoryCgroup
from .ports import free_port
from .process import PROGRAM, Process, lockstep, wait_until
from .resp import Client

Flags = Sequence[object]


class Member(Process):
    """A log replica, or what a data node has in common with one. `address` is its --listen."""

    def __init__(self, cluster: "Cluster", verb: str, name: str, port: int, flags: Flags):
        self.name = name
        self.port = port
        self.address = f"127.0.0.1:{port}"
        self.directory = cluster.directory / name
        self.cgroup = MemoryCgroup(cluster.cgroup_bytes) if cluster.cgroup_bytes else None
        command = [PROGRAM, verb, "--dir", self.directory, "--listen", self.address, *cluster.admin_flags, *flags]
        super().__init__([*(self.cgroup.wrapper() if self.cgroup else []), *command], cluster.directory / f"{name}.log")

    def wipe(self) -> None:
        assert not self.running
        shutil.rmtree(self.directory)

    def copy_disk(self) -> Path:
        """For `roll_back`. Stop or pause the member first."""
        copy = Path(tempfile.mkdtemp(prefix=f"{self.name}-copy-", dir=self.directory.parent))
        shutil.copytree(self.directory, copy, dirs_exist_ok=True)
        return copy

    def roll_back(self, copy: Path) -> None:
        self.wipe()
        shutil.copytree(copy, self.directory)


class Node(Member):
    def __init__(self, cluster: "Cluster", name: str, flags: Flags):
        self.strict_port, self.sentinel_port, self.cluster_port = free_port(), free_port(), free_port()
        self.routing_flags = [
            *("--sentinel-listen", f"127.0.0.1:{self.sentinel_port}"),
            *("--cluster-listen", f"127.0.0.1:{self.cluster_port}"),
        ]
        self.peer_address = f"127.0.0.1:{free_port()}"
        self.client_options = cluster.client_options
        own = ["--peer-listen", self.peer_address, "--strict-listen", f"127.0.0.1:{self.strict_port}"]
        super().__init__(cluster, "node", name, free_port(), [*own, *flags])

    def start(self) -> None:
        """Adds `routing_flags`, unless it runs a release that does not know them."""
        command = self.command
        is_too_old = any(str(word).endswith(("releases/0.3.0", "releases/0.4.0")) for word in command)
        self.command = command if is_too_old else [*command, *self.routing_flags]
        try:
            super().start()
        finally:
            self.command = command

    def client(self, strict: bool = False, **options: Any) -> Client:
        return Client(self.strict_port if strict else self.port, **{**self.client_options, **options})

    def state(self) -> str:
        with self.client() as client:
            return client.info("lockstep")["state"]

    def wait_for(self, state: str = "serving", seconds: float = 60) -> None:
        def reached() -> bool:
            assert self.running, f"{self.name} is not running: {self.output()[-2000:]}"
            return self.state() == state

        wait_until(reached, f"{self.name} to be {state}", seconds)


class Cluster:
    """`flags` go to every member and admin command, and `client_options` to every `Node.client`.

    Closing it fails the test if a member ended by itself and the test did not `wait` for that.
    """

    def __init__(
        self,
        directory: Path,
        logs: int = 3,
        nodes: int = 3,
        flags: Flags = (),
        log_flags: Flags = (),
        node_flags: Flags = (),
        cgroup_bytes: Optional[int] = None,
        client_options: Optional[dict[str, Any]] = None,
    ):
        self.directory = directory
        self.cgroup_bytes = cgroup_bytes
        self.client_options = client_options or {}
        self._node_flags = node_flags
        ports = [free_port() for _ in range(logs)]
        self.log_list = ",".join(f"127.0.0.1:{port}" for port in ports)
        self.admin_program = PROGRAM  # for `form` and `status`
        self.admin_flags = ["--log", self.log_list, *flags]
        self.logs = [Member(self, "log", f"log{index}", port, log_flags) for index, port in enumerate(ports)]
        self.nodes: list[Node] = []
        for _ in range(nodes):
            self.add_node()

    @property
    def members(self) -> list[Member]:
        return [*self.logs, *self.nodes]

    def add_node(self, flags: Flags = ()) -> Node:
        """Does not start it."""
        self.nodes.append(Node(self, f"node{len(self.nodes)}", [*self._node_flags, *flags]))
        return self.nodes[-1]

    def add_replica(self) -> None:
        """Starts it, and makes it a member."""
        port = free_port()
        self.admin_flags[1] = f"{self.admin_flags[1]},127.0.0.1:{port}"
        self.logs.append(Member(self, "log", f"log{port}", port, []))
        self.logs[-1].start()
        lockstep("replica", "add", self.logs[-1].address, *self.admin_flags, check=True)

    def form(self) -> None:
        for member in self.members:
            member.start()
        lockstep("init", *self.admin_flags, check=True, program=self.admin_program)
        self.wait_until_serving()

    def wait_until_serving(self, seconds: float = 60) -> None:
        self.leader(seconds)
        for node in self.nodes:
            node.wait_for("serving", seconds)

    def status(self) -> Any:
        result = lockstep("status", "--json", *self.admin_flags, program=self.admin_program)
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def leader(self, seconds: float = 60) -> Member:
        address = wait_until(lambda: str(self.status()["leader"] or ""), "a leader", seconds)
        return next(log for log in self.logs if log.address == address)

    def client(self, node: int = 0, **options: Any) -> Client:
        return self.nodes[node].client(**options)

    def agreed_digest(self, seconds: float = 60) -> bytes:
        """Once writes have stopped: the digest on which all running nodes agree."""

        def digest(node: Node) -> bytes:
            with node.client(timeout=seconds) as client:
                client("STRICT", "EXISTS", "any key")
                return bytes(client("LOCKSTEP", "DIGEST")[1])

        def agreed() -> Optional[bytes]:
            digests = {digest(node) for node in self.nodes if node.running}
            return digests.pop() if len(digests) == 1 else None

        return wait_until(agreed, "equal digests", seconds)

    def close(self) -> None:
        """Keeps the members' output and removes their data."""
        died = {member.name: member.unseen_exit for member in self.members if member.unseen_exit is not None}
        for member in self.members:
            member.kill()
            if member.cgroup:
                member.cgroup.remove()
            print(f"--- {member.output_path}", *member.output().splitlines()[-25:], sep="\n")
        for entry in self.directory.iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)
        assert not died, f"members ended by themselves, with these statuses: {died}"
