#!/usr/bin/env python3
"""Runs hundreds of nodes on one machine, and counts what each process does. It shows what grows with the cluster.

  tools/crowd.py --dir /dev/shm/crowd --nodes 200 --rate 1000 idle write write=5000 lose slow join restart

All nodes start at once, empty. The steps then run in the order given, each at --rate or at its own. It fails if an
acknowledged write is lost, if a node that was left alone loses its lease, or if the digests differ in the end.

  idle     nobody writes
  write    SETs at --rate, spread over all nodes
  lose     under those SETs, the leader and a tenth of the nodes die; half of those without closing their connections
  slow     under those SETs, five relays freeze for 30 ms in every 100
  join     under those SETs, 25 empty nodes join at once
  restart  every member is killed, and all start at once

Counts hold on a busy machine. Times hold only while the cores are not full.
"""

import argparse
import json
import re
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from rig.increments import Increments
from rig.member import Member
from rig.options import add_member_flags, run_main
from rig.systems import HOST, RigError, await_reply, form_once, info, node_command, replica_command, send

STEPS = ("idle", "write", "lose", "slow", "join", "restart")
SET = "SET k{any:10000} {bytes:64}"
WARM_UP_S = 3
SLOW_RELAYS, FROZEN_S, THAWED_S = 5, 0.03, 0.07
NEWCOMERS = 25
YIELDING = ["nice", "-n", "19"]  # the replicas and the generator would have machines of their own
DISTURBED_MS = 100
ASKERS = 16
SOCKET_COUNTS = re.compile(r"\b(bytes_sent|bytes_received|data_segs_out|data_segs_in):(\d+)")
Json = dict[str, Any]


def step_and_rate(text: str) -> tuple[str, int]:
    name, _, rate = text.partition("=")
    if name not in STEPS:
        raise ValueError(text)
    return name, int(rate or 0)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_member_flags(parser)
    add = parser.add_argument
    add("--generator", type=Path, help="another lockstep program to run the bench with")
    add("--nodes", type=int, default=200)
    add("--rate", type=int, default=1000, help="writes a second, from all nodes")
    add("--seconds", type=int, default=10, help="of each step; the default includes one audit")
    add("steps", nargs="+", type=step_and_rate, metavar="STEP[=RATE]")
    parser.set_defaults(memory_mb=64, retain="64mb")
    return parser.parse_args()


def socket_counts() -> dict[tuple[int, str], Counter[str]]:
    """Of each open connection, by its process and its two ends."""
    listing = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    return {
        (int(owner[1]), " ".join(line.split()[3:5])): Counter({k: int(v) for k, v in SOCKET_COUNTS.findall(line)})
        for line in listing.splitlines()
        if (owner := re.search(r"pid=(\d+)", line))
    }


class Crowd:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory / "crowd"
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        self.log = [f"{HOST}:{options.port + index}" for index in range(options.replicas)]
        self.replicas: dict[str, Member] = {}
        for index, address in enumerate(self.log):
            directory = self.directory / f"log{index}"
            command = replica_command(options.binary, directory, address, self.log, options.retain)
            self.replicas[address] = Member(directory, command, [], 0)
        self.nodes: dict[int, Member] = {}  # by client port; the peer port is the next
        self.rate: int = options.rate  # of the present step
        self.increments = Increments()
        self.leases_lost = 0

    @property
    def members(self) -> list[Member]:
        return [*self.replicas.values(), *self.nodes.values()]

    def close(self) -> None:
        self.kill(self.members)

    @staticmethod
    def kill(members: list[Member]) -> None:
        for member in members:
            member.signal(signal.SIGKILL)
        for member in members:
            member.reap()

    def check_alive(self) -> None:
        if death := next(filter(None, map(Member.death, self.members)), None):
            raise RigError(death)

    def add_nodes(self, count: int) -> list[int]:
        options = self.options
        first = options.port + options.replicas + 2 * len(self.nodes)
        ports = list(range(first, first + 2 * count, 2))
        for port in ports:
            directory, addresses = self.directory / f"node{port}", (f"{HOST}:{port}", f"{HOST}:{port + 1}")
            command = node_command(options.binary, directory, *addresses, self.log, options.memory_mb)
            self.nodes[port] = Member(directory, YIELDING + command + options.server_args, [], 0)
        return ports

    def start_nodes(self, ports: list[int]) -> None:
        began = time.monotonic()
        for port in ports:
            self.nodes[port].start()
        started = time.monotonic()
        for port in ports:
            await_reply(f"{HOST}:{port}", "EXISTS crowd", ":0", self.check_alive)
        print(
            f"{len(ports)} nodes start in {started - began:.1f} s, and serve {time.monotonic() - started:.1f} s later"
        )

    def start(self) -> None:
        for replica in self.replicas.values():
            replica.start()
        form_once(self.options.binary, self.directory, self.log, [])
        self.start_nodes(list(self.nodes) or self.add_nodes(self.options.nodes))

    def status(self) -> Json:
        command = [str(self.options.binary), "status", "--json", "--log", ",".join(self.log)]
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout))

    def leader(self, status: Json) -> Member:
        if not status["leader"]:
            raise RigError(f"there is no leader: {status['problems']}")
        return self.replicas[status["leader"]]

    @staticmethod
    def depths(status: Json) -> dict[int, int]:
        return {int(node["address"].rpartition(":")[2]) - 1: node["depth"] for node in status["nodes"]}

    @contextmanager
    def writing(self, ports: list[int]) -> Iterator[subprocess.Popen[bytes]]:
        """The nodes at `ports` take the writes, and should stay healthy. The body runs once the warm-up is over."""
        lost_before = self.lease_losses(ports)
        options, report = self.options, self.directory / "report.json"
        command = [str(options.generator or options.binary), "bench", "run", "--threads", "1", "--only", "custom"]
        command += ["--nodes", ",".join(f"{HOST}:{port}" for port in ports), "--write", SET, "--verify", "nothing"]
        command += ["--connections", str(max(2, self.rate // len(ports) // 5)), "--no-digests"]
        command += ["--rate", str(self.rate), "--warm-up", str(WARM_UP_S), "--seconds", str(options.seconds)]
        report.unlink(missing_ok=True)
        output = self.directory / "bench.log"
        with output.open("w") as log, subprocess.Popen([*command, "--json", report], stdout=log, stderr=log) as bench:
            try:
                while not (start := re.search(r"measuring from Unix time ([\d.]+)\s", output.read_text())):
                    if bench.poll() is not None:
                        raise RigError(output.read_text())
                    time.sleep(0.1)
                time.sleep(max(0, float(start[1]) - time.time()))
                with self.increments.sending([(HOST, port) for port in self.nodes]):
                    yield bench
                    bench.wait()
            finally:
                bench.kill()
        self.print_writes(json.loads(report.read_text())["result"])
        losers = len(self.lease_losses(ports) - lost_before)
        print(f"{losers} of {len(ports)} healthy nodes lost a lease")
        self.leases_lost += losers

    @staticmethod
    def lease_losses(ports: list[int]) -> Counter[int]:
        with ThreadPoolExecutor(ASKERS) as pool:
            return Counter(dict(zip(ports, pool.map(lambda port: int(info(port)["leases_lost"]), ports))))

    @staticmethod
    def print_writes(result: Json) -> None:
        times, series = result["writes"], result["series"]
        disturbed_s = sum(slowest > DISTURBED_MS for slowest in series["write_max_ms"]) * series["slice_s"]
        print(
            f"{result['achieved_rate']:.0f} writes/s, {result['failed']} failed: p50 {times['p50_ms']:.1f} ms, p99 "
            f"{times['p99_ms']:.1f}, slowest {times['max_ms']:.0f}; over {DISTURBED_MS} ms for {disturbed_s:.1f} s"
        )

    def count(self) -> None:
        """Prints each role's median and greatest counts, for each second. Packets are those that carry data."""
        first, before, began = self.status(), socket_counts(), time.monotonic()
        for member in self.members:
            member.meter.reset()
            member.meter.sample(member.pid)
        time.sleep(max(0, began + self.options.seconds - 2 - time.monotonic()))
        after, seconds = socket_counts(), time.monotonic() - began
        for member in self.members:
            member.meter.sample(member.pid)
        asked = time.monotonic()
        status = self.status()
        entries = (status["commit"] - first["commit"]) / (asked - began)
        term, status_ms = f"{status['epoch']}.{status['round']}", (time.monotonic() - asked) * 1000
        print(f"term {term}, {entries:.0f} entries/s; `status` takes {status_ms:.0f} ms")
        counts: dict[int, Counter[str]] = defaultdict(Counter)
        for (pid, ends), counted in after.items():
            counts[pid] += counted - before.get((pid, ends), Counter()) + Counter(links=1)
        roles = {member: "follower" for member in self.replicas.values()} | {self.leader(status): "leader"}
        roles |= {self.nodes[port]: f"depth {depth}" for port, depth in self.depths(status).items()}
        rows = defaultdict(list)
        for member, role in roles.items():
            own, usage = counts[member.pid], member.usage()
            rates = own["data_segs_in"], own["data_segs_out"], own["bytes_received"] / 1000, own["bytes_sent"] / 1000
            rows[role].append([own["links"], *(each / seconds for each in rates), usage.cores * 1e3, usage.peak_rss_mb])
        names = ("links", "packets in", "packets out", "KB in", "KB out", "processor ms", "peak MB")
        print(f"{'median/most':<14}", *(f"{name:>12}" for name in names))
        for role, level in sorted(rows.items()):
            cells = (f"{statistics.median(column):.0f}/{max(column):.0f}" for column in zip(*level))
            print(f"{role:<9}{len(level):>5}", *(f"{cell:>12}" for cell in cells))

    def idle(self) -> None:
        self.count()

    def write(self) -> None:
        with self.writing(list(self.nodes)):
            self.count()

    def lose(self) -> None:
        leader, doomed = self.leader(self.status()), list(self.nodes)[5::10]
        with self.writing([port for port in self.nodes if port not in doomed]):
            time.sleep(1)
            leader.signal(signal.SIGKILL)
            for index, port in enumerate(doomed):
                self.nodes[port].signal(signal.SIGSTOP if index % 2 else signal.SIGKILL)
        self.kill([leader, *(self.nodes[port] for port in doomed)])
        leader.start()
        self.start_nodes(doomed)

    def slow(self) -> None:
        depths = self.depths(self.status())
        relays = sorted(depths, key=depths.__getitem__)[:: SLOW_RELAYS - 1][:SLOW_RELAYS]
        freezing = True

        def freeze() -> None:
            while freezing:
                for number, seconds in ((signal.SIGSTOP, FROZEN_S), (signal.SIGCONT, THAWED_S)):
                    for port in relays:
                        self.nodes[port].signal(number)
                    time.sleep(seconds)

        with ThreadPoolExecutor() as pool:
            pool.submit(freeze)
            try:
                with self.writing([port for port in self.nodes if port not in relays]):
                    self.count()
            finally:
                freezing = False

    def join(self) -> None:
        with self.writing(list(self.nodes)):
            self.start_nodes(self.add_nodes(NEWCOMERS))

    def restart(self) -> None:
        self.kill(self.members)
        self.start()

    def check(self) -> bool:
        time.sleep(WARM_UP_S)  # every node has the last write by then
        with ThreadPoolExecutor(ASKERS) as pool:
            replies = list(pool.map(lambda port: send(port, "LOCKSTEP DIGEST", timeout_s=60), self.nodes))
        digests = Counter(reply.strip() if reply.startswith("-") else reply.split()[-1] for reply in replies)
        print("digests:", dict(digests))
        is_counted = self.increments.check(HOST, min(self.nodes))
        return len(digests) == 1 and not min(digests).startswith("-") and is_counted and self.leases_lost == 0


def main() -> int:
    options = parse()
    with closing(Crowd(options)) as crowd:
        for step, rate in (("start", 0), *options.steps):
            crowd.rate = rate or options.rate
            print(f"== {step}", flush=True)
            getattr(crowd, step)()
            crowd.check_alive()
        return 0 if crowd.check() else 1


if __name__ == "__main__":
    run_main(main)
