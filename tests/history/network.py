"""A network that can be cut: each member has a namespace of its own, and this process's namespace routes between them.

A cut drops packets silently and in one direction. Clients, which run here, always reach everybody.
"""

import subprocess
from pathlib import Path
from typing import Iterable

from harness import Process, wait_until

# Put before a command, gives it a network in which it may do all this, and touches nothing of the machine's.
PRIVATE = ["unshare", "--map-root-user", "--net"]
ROUTER = "10.213.0.1"


def available() -> bool:
    trial = "ip link add name v0 type veth peer name v1 && ip rule add blackhole"
    return subprocess.run([*PRIVATE, "sh", "-c", trial], capture_output=True).returncode == 0


def _ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="".join(f"{c}\n" for c in commands), text=True, check=True)


class Network:
    """Only for a process that runs under PRIVATE."""

    def __init__(self, directory: Path):
        self._directory = directory
        self._holders: list[Process] = []
        self._rules: set[str] = set()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up", f"address add {ROUTER}/32 dev lo"])

    def add_host(self) -> tuple[str, list[str]]:
        """Its address, and what to put before a command to run it there."""
        holder = Process(["unshare", "--net", "--mount", "sleep", "infinity"], self._directory / "namespaces.log")
        holder.start()
        self._holders.append(holder)
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", "a namespace")
        host, link = f"10.213.1.{len(self._holders)}", f"host{len(self._holders)}"
        enter = ["nsenter", f"--target={holder.pid}", "--net", "--mount", "--wd"]
        _ip([f"link add name {link} type veth peer name eth0 netns {holder.pid}", f"link set {link} up"])
        _ip([f"route add {host}/32 dev {link} src {ROUTER}"])
        inside = ["link set lo up", "link set eth0 up", f"address add {host}/32 dev eth0"]
        _ip([*inside, f"route add default via {ROUTER} dev eth0 onlink"], enter)
        return host, enter

    def drop(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        targets = list(receivers)
        rules = {f"from {a} to {b} blackhole" for a in senders for b in targets if a != b} - self._rules
        _ip(f"rule add {rule}" for rule in rules)
        self._rules |= rules

    def heal(self) -> None:
        _ip(f"rule del {rule}" for rule in self._rules)
        self._rules.clear()

    def close(self) -> None:
        for holder in self._holders:
            holder.kill()
