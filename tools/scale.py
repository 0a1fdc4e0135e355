#!/usr/bin/env python3
"""Grows a cluster in steps, and measures each size. Run the same command once for each name in --hosts, on that host.

  tools/scale.py --dir DIR --hosts LIST --index I --start UNIX_TIME --sizes 12,13,113,300 --out result.json
  tools/scale.py --summary RESULT...     also writes scale-SIZE.json, for `tools/plot.py scaling`

The replicas come first in --hosts, then the nodes, and the last machine measures how soon writes are seen elsewhere.
The machines keep to one timetable by their clocks. At each size the new nodes join empty, all at once; every node
offers its share of the writes; and then every node is read from as fast as it answers. A step that adds one node only
times its joining. Last, under the same writes, a tenth of the nodes and the leader are killed and later restarted, and
every node gives its digest. With --zones the leader's whole zone falls silent instead.
"""

import argparse
import json
import signal
import socket
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from machine import address_of, form, make_member, port_of, replica_addresses
from rig import probes
from rig.options import add_member_flags, core_list, run_main

WRITE = "SET k{any:1000000} {bytes:64}"
READ = "GET k{any:1000000}"
WARM_UP_S, WRITE_S, READ_S, SLACK_S = 4, 16, 4, 3
KILL_AT_S = 10
P99_GOAL_MS = 20
COUNT_EVERY_S = 0.2
Json = dict[str, Any]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_member_flags(parser)
    add = parser.add_argument
    add("--hosts", type=lambda text: text.split(","), required=True)
    add("--index", type=int, required=True)
    add("--start", type=float, required=True, help="when all machines will have the command")
    add("--sizes", type=core_list, required=True, help="numbers of nodes, rising")
    add("--join-seconds", type=int, default=30, help="allowed for each step's nodes to join")
    add("--rate", type=int, default=50_000, help="writes a second, from all nodes")
    add("--zones", type=int, default=0, help="the machines are in so many zones, in turn")
    # Gains the log's cost apart from reads and faults; no journal entry records a figure for this flag. Off, as a game
    # reads too. Turn it on to compare the leader's work across sizes.
    add("--writes-only", action="store_true", help="no reads, and nothing is killed")
    add("--out", type=Path, required=True)
    parser.set_defaults(cores=[], secret_file=None)
    return parser.parse_args()


def machine_counts() -> dict[str, float]:
    """Since this machine started."""
    user, nice, system, _, _, interrupts, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, values))
    busy, packets = user + nice + system + interrupts + soft, int(tcp["InSegs"]) + int(tcp["OutSegs"])
    return {"machine_cores": busy / 100, "stolen_cores": stolen / 100, "packets_s": packets}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.place: int = options.index - options.replicas  # among the nodes
        self.watches = options.index == len(options.hosts) - 1
        self.member = make_member(options, *(["--zone", f"z{options.index % options.zones}"] if options.zones else []))
        self.port = port_of(options, options.index)
        self.report: Path = options.directory / f"report{options.index}.json"

    def ask(self, command: str) -> str:
        try:
            with socket.create_connection(("127.0.0.1", self.port), timeout=30) as connection:
                connection.sendall(command.encode() + b"\r\n")
                return connection.recv(1 << 16).decode()
        except OSError as error:
            return str(error)

    def status(self) -> Any:
        log = ",".join(replica_addresses(self.options))
        command = [str(self.options.binary), "status", "--json", "--no-auth", "--log", log]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    def join(self, deadline: float) -> float | None:
        began = time.time()
        self.member.start()
        while time.time() < deadline:
            if "state:serving" in self.ask("INFO lockstep"):
                return time.time() - began
            time.sleep(0.05)
        return None

    def bench(self, nodes: str, seconds: int, *flags: str) -> subprocess.Popen[bytes]:
        self.report.unlink(missing_ok=True)
        command = [str(self.options.binary), "bench", "run", "--nodes", nodes, "--threads", "1", "--only", "custom"]
        command += ["--verify", "nothing", "--no-digests", "--patience", "5", "--seconds", str(seconds)]
        return subprocess.Popen(
            [*command, "--json", str(self.report), *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def result(self, bench: subprocess.Popen[bytes]) -> Json:
        bench.wait()
        return dict(json.loads(self.report.read_text())["result"]) if self.report.exists() else {}

    def write(self, size: int) -> subprocess.Popen[bytes]:
        flags = ["--write", WRITE, "--warm-up", str(WARM_UP_S), "--rate", str(self.options.rate / size)]
        return self.bench(f"127.0.0.1:{self.port}", WRITE_S, *flags, "--connections", str(max(16, 2400 // size)))

    def sent_bytes(self) -> int:
        if self.place >= 0:  # asking costs too much where many nodes share a machine
            return 0
        sockets = subprocess.run(["ss", "-tinpH"], capture_output=True, text=True).stdout.replace("\n\t", " ")
        own = [line for line in sockets.splitlines() if f"pid={self.member.pid}," in line]
        return sum(int(word.split(":")[1]) for line in own for word in line.split() if word.startswith("bytes_sent:"))

    def echo_address(self, index: int) -> tuple[str, int]:
        """Its port is the one of a machine's three that its member leaves free."""
        return self.options.hosts[index], port_of(self.options, index) + (0 if index < self.options.replicas else 2)

    def probe(self, seconds: float) -> Json:
        """What this machine does by itself: sleeps of 1 ms, round trips to the one before, and a replica's fsyncs."""
        with ExitStack() as stack:
            before = self.echo_address(self.options.index - 1 if self.options.index else self.options.replicas - 1)
            attempts = {"sleep": lambda: time.sleep(0.001)}
            attempts["round_trip"] = probes.round_trips(stack.enter_context(socket.create_connection(before)))
            if self.place < 0:
                attempts["fsync"] = stack.enter_context(probes.fsyncs(self.options.directory))
            with ThreadPoolExecutor(len(attempts)) as pool:
                times = dict(zip(attempts, pool.map(lambda each: probes.times_ms(each, seconds), attempts.values())))
        return {
            f"{name}_ms": [each[len(each) // 2], each[len(each) * 99 // 100], each[-1]] for name, each in times.items()
        }

    def measure(self, began: float) -> Json:
        sleep_until(began + WARM_UP_S + 1)
        self.member.meter.reset()
        self.member.meter.sample(self.member.pid)
        sent, counts, period = self.sent_bytes(), machine_counts(), WRITE_S - 3
        ends = time.time() + period
        try:
            found = self.probe(period)
        except OSError:  # a lost neighbour must not end this machine's run too
            found = {}
        sleep_until(ends)
        self.member.meter.sample(self.member.pid)
        found |= {name: (count - counts[name]) / period for name, count in machine_counts().items()}
        return found | {"cores": self.member.usage().cores, "sent_mb_s": (self.sent_bytes() - sent) / period / 1e6}

    def step(self, before: int, size: int, began: float) -> Json:
        found: Json = {}
        loaded = began + self.options.join_seconds
        if before <= self.place < size:
            found["join_s"] = self.join(loaded)
        if size == before + 1:
            return found
        sleep_until(loaded)
        if self.watches:
            nodes = ",".join(address_of(self.options, self.options.replicas + place) for place in range(size))
            flags = ["--write", WRITE, "--warm-up", str(WARM_UP_S), "--rate", "20", "--connections", "1"]
            found["visibility"] = self.result(self.bench(nodes, WRITE_S - 3, *flags)).get("visibility")
            asked = time.time()
            status = self.status()
            found["status_s"], found["leader"] = time.time() - asked, status.get("leader")
            found["depths"] = {node["address"]: node["depth"] for node in status.get("nodes", [])}
            found["term"] = f"{status.get('epoch')}.{status.get('round')}"
        elif self.place < 0:
            found = self.measure(loaded)
        elif self.place < size:
            bench = self.write(size)
            found |= self.measure(loaded) | {"writes": self.result(bench)}
            if self.options.writes_only:
                return found
            sleep_until(loaded + WARM_UP_S + WRITE_S + SLACK_S)
            flags = ["--read", READ, "--warm-up", "0", "--connections", "32"]
            reads = self.bench(f"127.0.0.1:{self.port}", READ_S, *flags)
            found["reads"] = self.result(reads)
            found["leases_lost"] = int(self.ask("INFO lockstep").partition("leases_lost:")[2].split("\r")[0] or -1)
        return found

    def is_doomed(self) -> bool:
        options = self.options
        if self.place >= 0 and not options.zones:
            return self.place % 10 == 5
        leader: int = replica_addresses(options).index(self.status()["leader"])
        return bool((options.index - leader) % (options.zones or options.replicas) == 0)

    def count_beside(self, bench: subprocess.Popen[bytes]) -> int:
        """Returns how many increments of this node's own counter were acknowledged."""
        acknowledged = 0
        while bench.poll() is None:
            acknowledged += self.ask(f"INCR count{self.place}").startswith(":")
            time.sleep(COUNT_EVERY_S)
        return acknowledged

    def failure(self, size: int, began: float) -> Json:
        sleep_until(began)
        found: Json = {}
        ended = began + WARM_UP_S + WRITE_S + SLACK_S
        if doomed := self.is_doomed():
            sleep_until(began + KILL_AT_S)
            self.member.signal(signal.SIGSTOP if self.options.zones else signal.SIGKILL)
            sleep_until(ended)
            self.member.signal(signal.SIGKILL)
            self.member.reap()
        elif self.place >= 0:
            bench = self.write(size)
            found = {"acknowledged": self.count_beside(bench), "writes": self.result(bench)}
        if doomed and self.place >= 0:
            found["join_s"] = self.join(ended + self.options.join_seconds)
        elif doomed:
            self.member.start()
        sleep_until(ended + self.options.join_seconds)
        if self.place >= 0:
            found["digest"] = self.ask("LOCKSTEP DIGEST").split()[-1]
            count = self.ask(f"GET count{self.place}").split()[-1]
            found["counted"] = int(count) if count.isdigit() else 0
        time.sleep(SLACK_S)
        return found

    def run(self, found: Json) -> None:
        options = self.options
        options.directory.mkdir(parents=True, exist_ok=True)
        if self.place < 0:
            self.member.start()
        if options.index == 0:
            form(options)
        found |= {"host": address_of(options, options.index, 1), "is_node": self.place >= 0 and not self.watches}
        began = options.start
        for before, size in zip([0, *options.sizes], options.sizes):
            sleep_until(began)
            found[str(size)] = self.step(before, size, began)
            began += options.join_seconds + (0 if size == before + 1 else WARM_UP_S + WRITE_S + READ_S + 2 * SLACK_S)
        if options.writes_only:
            return sleep_until(began - READ_S - SLACK_S)
        found["failure"] = {} if self.watches else self.failure(options.sizes[-1], began)


def spread(values: list[float]) -> str:
    if not values:
        return "none"
    values = sorted(values)
    return f"median {statistics.median(values):.2f}, 90th {values[len(values) * 9 // 10]:.2f}, worst {values[-1]:.2f}"


def disturbed_s(writes: Json) -> float:
    """The longest run of time slices in which a write took over 100 ms or failed."""
    series = writes["series"]
    marks = "".join(
        "x" if slow > 100 or failed else " " for slow, failed in zip(series["write_max_ms"], series["failed"])
    )
    return float(max(map(len, marks.split()), default=0) * series["slice_s"])


def print_level(depth: int, nodes: list[Json]) -> None:
    times = [node["writes"]["writes"] for node in nodes if node.get("writes")]
    if times:
        p50, p99 = (statistics.median(each[figure] for each in times) for figure in ("p50_ms", "p99_ms"))
        cores = statistics.median(node["cores"] for node in nodes)
        print(
            f"depth {depth}: {len(nodes)} nodes; the median has p50 {p50:.1f} ms, p99 {p99:.1f} ms, {cores:.2f} cores"
        )


def summarize(paths: list[str]) -> int:
    machines = [json.loads(Path(path).read_text()) for path in paths]
    for step in [name for name in machines[0] if name not in ("host", "is_node")]:
        nodes = [machine[step] for machine in machines if machine["is_node"] and machine.get(step)]
        writes = [node["writes"] for node in nodes if node.get("writes")]
        joins = [node["join_s"] for node in nodes if "join_s" in node]
        print(f"== {step}: {len(nodes)} nodes, of which {len(writes)} reported writes")
        print(f"join s: {spread([each for each in joins if each is not None])}; not in time: {joins.count(None)}")
        if not writes:
            continue
        print(f"writes/s: {sum(w['achieved_rate'] for w in writes):.0f}, failed {sum(w['failed'] for w in writes)}")
        for figure in ("p50_ms", "p99_ms", "max_ms"):
            print(f"a node's write {figure}: {spread([each['writes'][figure] for each in writes])}")
        if step == "failure":
            print(f"seconds over 100 ms: {spread([disturbed_s(each) for each in writes])}")
            print(f"nodes that lost a write: {sum(node['counted'] < node.get('acknowledged', 0) for node in nodes)}")
            print(f"digests: {dict(Counter(node['digest'] for node in nodes))}")
            continue
        within = sum(each["writes"]["p99_ms"] <= P99_GOAL_MS for each in writes)
        print(f"nodes with a p99 within {P99_GOAL_MS} ms: {within} of {len(writes)}")
        for figure in ("cores", "machine_cores", "stolen_cores", "packets_s"):
            print(f"a node's {figure}: {spread([node[figure] for node in nodes])}")
        for figure in ("sleep_ms", "round_trip_ms"):
            print(f"a node's bare {figure}, p99: {spread([node[figure][1] for node in nodes if figure in node])}")
        slices = zip(*(each["series"]["write_max_ms"] for each in writes))
        print("the median node's slowest write in each slice:", *(round(statistics.median(each)) for each in slices))
        reads = [node["reads"] for node in nodes if node.get("reads")]
        reads_per_s = sum(each["achieved_rate"] for each in reads)
        print(f"reads/s: {reads_per_s:.0f}; a node's p99_ms: {spread([each['reads']['p99_ms'] for each in reads])}")
        print(f"nodes that have lost a lease: {sum(node.get('leases_lost', 0) != 0 for node in nodes)}")
        others = {machine["host"]: machine[step] for machine in machines if not machine["is_node"]}
        depths = next(found.pop("depths") for found in others.values() if "depths" in found)
        for depth in sorted(set(depths.values())):
            print_level(depth, [machine[step] for machine in machines if depths.get(machine["host"]) == depth])
        for host, found in others.items():
            print(host, json.dumps(json.loads(json.dumps(found), parse_float=lambda text: round(float(text), 2))))
        result = {
            "nodes": list(range(len(nodes))),
            "achieved_rate": reads_per_s,
            "reads": {"count": 0},
            "writes": {"count": 1, "p99_ms": statistics.median(each["writes"]["p99_ms"] for each in writes)},
            "visibility": next(found["visibility"] for found in others.values() if "visibility" in found),
        }
        Path(f"scale-{step}.json").write_text(json.dumps({"result": result}))
    return 0


def main() -> int:
    if sys.argv[1:2] == ["--summary"]:
        return summarize(sys.argv[2:])
    machine = Machine(parse())
    found: Json = {}
    with closing(machine.member), probes.echoing("0.0.0.0", machine.echo_address(machine.options.index)[1]):
        try:
            machine.run(found)
        finally:
            machine.options.out.write_text(json.dumps(found))
    return 0


if __name__ == "__main__":
    run_main(main)
