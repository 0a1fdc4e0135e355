"""A cluster of real processes, and the single things that can be done to it. It notes what the checker must know."""

import asyncio
import itertools
import json
import math
import os
import random
import re
import secrets
import shutil
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, Sequence

from harness import PROGRAM, Process, free_port, lockstep, wait_until
from harness.cgroup import MemoryCgroup
from harness.clocks import WrongClocks
from harness.slow_disk import slow_syncs

from .connection import LOCAL_READER, ask_anew
from .events import Span, now
from .network import Network

GIVE_UP_S = 60
DISPUTE_S = 3
STARVATION_SAMPLE_S, DISK_SAMPLE_S = 0.02, 0.5


class Member(Process):
    def __init__(self, directory: Path, network: Optional[Network]):
        self.host, enter = network.add_host() if network else ("127.0.0.1", [])
        self.name = directory.name
        self.directory = directory
        self.address = f"{self.host}:{free_port()}"
        self.peer_address = f"{self.host}:{free_port()}"
        self.strict_address = f"{self.host}:{free_port()}"
        self.paused_since: Optional[float] = None
        self.killed_at = 0.0
        self.ever_damaged = False
        self.most_disk_bytes = 0
        self.program = [*enter, PROGRAM]
        super().__init__(self.program, directory.with_suffix(".log"))


class Testbed:
    def __init__(
        self, directory: Path, network: Optional[Network], logs: int, nodes: int, node_flags: list[str], tls: bool
    ):
        self.network = network
        self.spans: list[Span] = []
        self.fault = "the start"
        self.kept_full = False
        self.logs = [Member(directory / f"log{index}", network) for index in range(logs)]
        self.nodes = [Member(directory / f"node{index}", network) for index in range(nodes)]
        self.password, self.password_file = secrets.token_hex(16), directory / "password"
        self.password_file.write_text(self.password)
        users = [f"default admin {self.password}", f"user {LOCAL_READER} on >{self.password} ~* +@all local-reads"]
        (directory / "users").write_text("\n".join(users))
        self._node_flags = [*node_flags, "--password-file", directory / "users"]
        self._logs_made = logs
        self._security: list[object] = ["--no-auth"]
        if tls:
            (directory / "secret").write_text(secrets.token_hex(16))
            self._security += ["--secret-file", directory / "secret"]
        self._cgroups: list[MemoryCgroup] = []
        self._clocks: Optional[WrongClocks] = None
        self._jumped_at = 0.0
        self._disputes_when_healed = 0
        self._closing = threading.Event()
        threading.Thread(target=self._note_disk_use, daemon=True).start()
        threading.Thread(target=self._note_starvation, daemon=True).start()

    @property
    def members(self) -> list[Member]:
        return [*self.logs, *self.nodes]

    @property
    def _flags(self) -> list[object]:
        return [*self._security, "--log", ",".join(log.address for log in self.logs)]

    def confine_nodes(self, memory_bytes: int) -> None:
        for node in self.nodes:
            self._cgroups.append(MemoryCgroup(memory_bytes))
            node.program[:0] = self._cgroups[-1].wrapper()

    def pin_nodes(self, cores: int) -> None:
        allowed = itertools.cycle(sorted(os.sched_getaffinity(0)))
        for node in self.nodes:
            node.program[:0] = ["taskset", "-c", ",".join(map(str, itertools.islice(allowed, cores)))]

    def slow_down_log(self, sync_ms: int) -> None:
        wrapper = slow_syncs(self.logs[0].directory.parent, sync_ms)
        for replica in self.logs:
            replica.program[:0] = wrapper

    def derange_a_clock(self, seed: int) -> None:
        """From now on, the clocks of one replica jump ahead every few seconds."""
        self._clocks = WrongClocks(self.logs[0].directory.parent)
        threading.Thread(target=self._jump_clocks, args=(self._clocks, random.Random(seed)), daemon=True).start()

    def form(self) -> None:
        for member in self.members:
            self.start(member)
        lockstep("init", *self._flags, check=True)
        self.await_recovery()

    def close(self) -> None:
        self._closing.set()
        for member in self.members:
            member.kill()
        for cgroup in self._cgroups:
            cgroup.remove()
        for entry in self.logs[0].directory.parent.iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)

    def status(self) -> Any:
        return json.loads(lockstep("status", "--json", *self._flags).stdout)

    def leader(self) -> Member:
        address = wait_until(lambda: str(self.status()["leader"] or ""), "a leader")
        return next(log for log in self.logs if log.address == address)

    def start(self, member: Member) -> None:
        self.spans.append(Span("started", now(), now(), [member.address], member.name))
        ports = ["--peer-listen", member.peer_address, "--strict-listen", member.strict_address]
        role: list[object] = ["node", *ports, *self._node_flags] if member in self.nodes else ["log", "--retain", "4mb"]
        member.command = [*member.program, *role, "--dir", member.directory, "--listen", member.address, *self._flags]
        if self._clocks and member in self.logs:
            member.command[:0] = self._clocks.wrapper(member.directory)
        member.start()

    def add_replica(self) -> None:
        self.logs.append(Member(self.logs[0].directory.with_name(f"log{self._logs_made}"), self.network))
        self._logs_made += 1
        self.start(self.logs[-1])
        lockstep("replica", "add", self.logs[-1].address, *self._flags, check=True)

    def remove_replica(self, log: Member) -> None:
        lockstep("replica", "remove", log.address, *self._flags, check=True)
        self.kill(log)
        self.logs.remove(log)

    def rebuild(self) -> None:
        lockstep("rebuild", "--yes", *self._flags, check=True)

    @contextmanager
    def purging(self) -> Iterator[Process]:
        self.spans.append(span := Span("purge", now(), math.inf))
        with Process([PROGRAM, "purge", *self._flags], self.password_file.with_name("purge.log")) as tool:
            yield tool
        span.end = now()

    def kill(self, *members: Member) -> None:
        self.check_alive()
        for member in members:
            member.killed_at = now()
            member.kill()
            self._end_pause(member)

    def pause(self, member: Member) -> None:
        if member.running and member.paused_since is None:
            member.paused_since = now()
            member.pause()

    def resume(self, member: Member) -> None:
        if member.paused_since is not None:
            member.resume()
            self._end_pause(member)

    def drop(self, senders: Sequence[Member], receivers: Sequence[Member]) -> None:
        assert self.network
        self.network.drop((member.host for member in senders), (member.host for member in receivers))

    def isolate(self, side: Sequence[Member]) -> None:
        self.drop(side, self.all_but(side))
        self.drop(self.all_but(side), side)

    def all_but(self, some: Sequence[Member]) -> list[Member]:
        return [member for member in self.members if member not in some]

    def heal(self) -> None:
        if self.network:
            self.network.heal()
        self.check_alive()
        for member in self.members:
            self.resume(member)
            if not member.running:
                self.start(member)
        self._disputes_when_healed = self._disputes()

    def check_alive(self) -> None:
        for member in self.members:
            status = member.unseen_exit
            assert status is None, f"{member.name} ended by itself, with status {status}: {member.output()[-1500:]}"

    def check_repairs(self) -> None:
        """A node that drifts repairs itself, perhaps before a client notices. Only a flipped bit may cause that."""
        for node in self.nodes:
            for cause in re.findall("copy of the data is wrong.*", node.output()):
                assert node.ever_damaged and "damaged" in cause, f"{node.name}'s {cause}"

    def check_disk_use(self) -> None:
        info = asyncio.run(ask_anew(self.nodes[0].address, self.password, [("INFO", "lockstep")], GIVE_UP_S))[0]
        limit, most = int(re.findall(r"disk_limit_bytes:(\d+)", info)[0]), max(n.most_disk_bytes for n in self.nodes)
        print(f"the fullest node's directory held {most >> 20} MB, of {limit >> 20} allowed")
        assert 0 < most <= limit

    @contextmanager
    def cut_off(self, nodes: Sequence[Member]) -> Iterator[None]:
        """Declares that no majority of replicas can get word to these nodes while the block runs."""
        start = now()
        yield
        self.spans.append(Span("cut_off", start, now(), [node.address for node in nodes], self.fault))

    def await_recovery(self) -> None:
        """Until every node takes a write and answers a read. If two clocks disagree, that takes the third replica."""
        nodes, patience_end, is_disputed = [node.address for node in self.nodes], now() + DISPUTE_S, False

        def serves() -> bool:
            return asyncio.run(self._all_serve())

        def serves_or_is_disputed() -> bool:
            nonlocal is_disputed
            if serves():
                return True
            if now() > patience_end and self._clocks_may_disagree() and self._disputes() > self._disputes_when_healed:
                is_disputed = self.status()["leader"] is not None
            return is_disputed

        self._time("recovery", nodes, serves_or_is_disputed)
        if is_disputed:
            print("a clock jumped while a replica was away, so that one returns", flush=True)
            self.heal()
            self._time("recovery", nodes, serves)

    def await_votes(self, kind: str = "recovery") -> None:
        self._time(kind, [], lambda: all(log["state"] in ("leader", "follower") for log in self.status()["logs"]))

    def _time(self, kind: str, nodes: list[str], done: Callable[[], bool]) -> None:
        """The span ends when the last failing probe began, so the prober's own delays never count."""
        span = Span(kind, now(), now(), nodes, self.fault)
        self.spans.append(span)
        while (asked := now()) and not done():
            span.end = asked
            self.check_alive()
            assert asked < span.start + GIVE_UP_S, f"no {kind} after {self.fault}: {self.status()}"
            time.sleep(0.05)

    def _clocks_may_disagree(self) -> bool:
        """Whether the wrong ones have jumped since about when a replica that could outvote them went away."""
        away = [log.paused_since if log.running else log.killed_at for log in self.logs[1:]]
        return any(since is not None and since - 1 < self._jumped_at for since in away)

    def _disputes(self) -> int:
        """How often a leader has refused writes for them. The status can miss it, since each jump begins a new term."""
        return sum(log.output().count("the clocks of the replicas that answer disagree") for log in self.logs)

    async def _all_serve(self) -> bool:
        write, expected = (("DEL", "no probe"), [0, "1"]) if self.kept_full else (("SET", "probe", "1"), ["OK", "1"])
        probes = (ask_anew(node.address, self.password, [write, ("GET", "probe")], 2) for node in self.nodes)
        return all(replies == expected for replies in await asyncio.gather(*probes))

    def _end_pause(self, member: Member) -> None:
        if member.paused_since is not None:
            self.spans.append(Span("paused", member.paused_since, now(), [member.address], member.name))
        member.paused_since = None

    def _jump_clocks(self, clocks: WrongClocks, chance: random.Random) -> None:
        error_s = 0
        while not self._closing.wait(chance.uniform(0, 8)):
            error_s += chance.choice((1, 1, 3, 60, 3600))
            self._jumped_at = now()
            clocks.set_error(self.logs[0].directory, error_s)

    def _note_disk_use(self) -> None:
        nodes = {str(node.directory): node for node in self.nodes}
        while not self._closing.wait(DISK_SAMPLE_S):
            for line in subprocess.run(["du", "-sb", *nodes], capture_output=True, text=True).stdout.splitlines():
                size, path = line.split("\t")
                nodes[path].most_disk_bytes = max(nodes[path].most_disk_bytes, int(size))

    def _note_starvation(self) -> None:
        """A busy machine pauses nodes too. The kernel counts how long each was ready to run and not let."""
        waited_ns: dict[int, int] = {}
        sampled = now()
        while not self._closing.wait(STARVATION_SAMPLE_S):
            before, sampled = sampled, now()
            for node in self.nodes:
                with suppress(AssertionError, OSError, IndexError):  # It is not running.
                    pid = node.pid
                    total_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
                    seconds = (total_ns - waited_ns.get(pid, total_ns)) / 1e9
                    waited_ns[pid] = total_ns
                    if seconds > max(sampled - before, 2 * STARVATION_SAMPLE_S):
                        self.spans.append(Span("paused", sampled - seconds, now(), [node.address], "no processor"))
