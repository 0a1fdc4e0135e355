#!/usr/bin/env python3
"""The stand-in on many machines, a step at a time. Give every machine the same step at once, with its own --index.

Its place in --hosts gives a machine its role, as for machine.py. Pooled clients run on each node's own machine, on
the cores of --beside. With --remote or --multiplexed they run on the machines after the last node. With those flags:

  fleet.py ... start
  fleet.py ... load
  fleet.py ... run --name a --rate 50000 --seconds 60
  fleet.py ... run --name b --rate 100000 --multiplexed -- --jump 10
  fleet.py ... run --name c --rate 50000 --one-of 12 --remote --local-reads
  fleet.py ... run --name d --rate 600 --one-of 1000 --remote --absence 8
  fleet.py ... check
  fleet.py ... stop

Each --dir and --port is one cluster, so two programs can take turns. With `--system valkey` every node's machine runs
a lone Valkey instead, as its yardstick. What follows `--` goes to `lockstep bench`. Probes show p50/p99/longest.
"""

import argparse
import fcntl
import json
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import NoReturn

from machine import address_of, make_member, make_parser, parse, port_of, replica_addresses, secret_flags, supervise
from rig import lines, probes
from rig.measure import profile
from rig.member import Member, Meter, pinned
from rig.options import run_main
from rig.systems import START_LIMIT_S, RigError, await_reply, info, valkey_command

MEETING_S = 2.5  # from a step's start until the generators begin
REMOTE_THREADS = 2  # for each node's clients, on a machine that others share
VERIFY_ONE_IN = 50
SPIN_FROM_RATE = 10_000  # a generator with less to do leaves its core to the network
PROBING_NODES = 12  # more would load the replicas' machines
LOAD_PERIOD_S = 5
STRICT = 2  # the place of that port among a node's three
PASSWORD = "fleet"  # it guards nothing, but only a user who logs in can have local reads


def parse_step() -> argparse.Namespace:
    parser = make_parser(__doc__, ("start", "load", "run", "check", "stop", "serve"))
    add = parser.add_argument
    add("--system", choices=("lockstep", "valkey"), default="lockstep")
    add("--generator", type=Path, help="another lockstep program to run the bench with")
    add("--out", type=Path, help="for reports and the generators' logs; by default --dir")
    add("--players", type=int, default=1_000_000)
    add("--name", default="first", help="a new one for each run")
    add("--rate", type=int, default=50_000, help="operations a second on each node")
    add("--seconds", type=int, default=30)
    add("--warm-up", type=int, default=10)
    # Gains the traffic of clients that share connections: 301,000 a second on two cores, against 118,000 pooled
    # (journal/cost-of-the-fixes.md). Off, as pooled clients are the harder case. Turn it on if yours multiplex.
    add("--multiplexed", action="store_true")
    # These two choose what is measured (journal/twelve-machines.md). Off, as the goals are set without them.
    add("--remote", action="store_true", help="pooled clients too run on the machines after the last node")
    add("--local-reads", action="store_true", help="use the ports that a Sentinel names, as a user with that rule")
    add("--one-of", type=int, default=0, metavar="N", help="load only the first node, beside the writes of N in all")
    add("--absence", type=int, default=0, metavar="SECONDS", help="kill the first node, and start it so much later")
    # Gains where the time went; not measured, and with no journal entry. Off, as perf disturbs the run. Turn it on to
    # explain a figure.
    add("--profile", action="store_true", help="the first node, with perf")
    options = parse(parser)
    options.remote |= options.multiplexed
    if options.remote and len(options.hosts) == options.replicas + options.nodes:
        parser.error("--remote and --multiplexed need machines after the last node in --hosts")
    if options.command == "run" and options.seconds < 2 * MEETING_S:
        parser.error(f"--seconds must be at least {2 * MEETING_S:g}")
    return options


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.lone = options.system == "valkey"
        self.place: int = options.index - options.replicas  # among the nodes
        self.is_node = 0 <= self.place < options.nodes
        self.is_member = self.is_node or (self.place < 0 and not self.lone)
        offset = STRICT if options.local_reads else 0
        self.addresses = [address_of(options, options.replicas + place, offset) for place in range(options.nodes)]
        self.port = port_of(options, options.index)
        self.out: Path = options.out or options.directory
        # The supervisor holds a lock on this file, which has its process number, and then the member's.
        self.pids: Path = options.directory / f"pids{options.index}"
        for directory in (options.directory, self.out):
            directory.mkdir(parents=True, exist_ok=True)
        self.password = "" if self.lone else PASSWORD
        users = options.directory / f"users{options.index}"
        if not users.exists():
            users.write_text(f"user default on >{PASSWORD} ~* &* +@all local-reads\n")
        self.login_flags = [] if self.lone else ["--password-file", str(users)]

    def serve(self) -> None:
        options = self.options
        with self.pids.open("a") as pids:
            fcntl.flock(pids, fcntl.LOCK_EX)
            if self.lone:
                directory = options.directory / f"valkey{self.place}"
                place = ["--port", str(self.port), "--dir", str(directory)]
                place += ["--bind", options.hosts[options.index], "--protected-mode", "no"]
                member = Member(directory, valkey_command() + place + options.server_args, options.cores, 0)
            elif self.is_node:
                member = make_member(options, "--strict-listen", f"0.0.0.0:{self.port + STRICT}", *self.login_flags)
            else:
                member = make_member(options)
            supervise(options, member, lambda: self.pids.write_text(f"{os.getpid()} {member.pid}"))

    def running(self) -> list[int]:
        """The supervisor's process and the member's, or nothing."""
        with self.pids.open("a+") as pids:
            try:
                fcntl.flock(pids, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return [int(pid) for pid in self.pids.read_text().split()]
        return []

    def start(self) -> None:
        """Returns on all machines together, once every node serves."""
        log = self.pids.with_suffix(".log")
        supervisor = None
        if self.is_member and not self.running():
            command = [sys.executable, *sys.argv]
            command[command.index(self.options.command)] = "serve"
            with log.open("w") as output:
                supervisor = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
                )

        def check_alive() -> None:
            if supervisor and supervisor.poll() is not None:
                raise RigError(log.read_text())

        for address in self.addresses:
            await_reply(address, "EXISTS standin", ":0", check_alive, self.password)

    def stop(self) -> None:
        deadline = time.monotonic() + START_LIMIT_S
        if pids := self.running():
            os.kill(pids[0], signal.SIGTERM)
        while self.running():
            if time.monotonic() > deadline:
                raise RigError("the member does not stop")
            time.sleep(0.05)

    def bench(self, verb: str, place: int, cores: list[int], flags: list[str], alone: bool = False) -> Path:
        """Runs the part that belongs to one node. Returns its output's file."""
        options = self.options
        command = [str(options.generator or options.binary), "bench", verb, "--patience", str(START_LIMIT_S)]
        command += ["--threads", str(len(cores) or REMOTE_THREADS), *self.login_flags]
        command += ["--nodes", self.addresses[place] if self.lone else ",".join(self.addresses)]
        if not self.lone and not alone:
            command += ["--part", str(place), "--parts", str(options.nodes), "--name", f"{verb}-{options.name}"]
        log = self.out / f"{options.name}-{verb}{place}.txt"
        with log.open("w") as output:
            done = subprocess.run(pinned(command + flags + options.bench, cores), stdout=output, stderr=output)
        if done.returncode != 0:
            raise RigError(f"bench {verb} ended with status {done.returncode}: {last_lines(log, 5)}")
        return log

    def load(self) -> None:
        """Also prints what the member did meanwhile."""
        if not self.is_member:
            return
        meter, figures = Meter(), []
        _, pid = self.running() or self.fail_as_dead()
        with ThreadPoolExecutor(1) as pool:
            loading = pool.submit(self.load_share)
            while True:
                meter.sample(pid)
                figures += [info(self.port, PASSWORD)] if self.is_node and not self.lone else []
                if loading.done():
                    break
                wait([loading], LOAD_PERIOD_S)
        usage = meter.usage("")
        print(loading.result(), str(usage).strip(), f"{usage.stolen:.0%} stolen", sep="; ")
        if figures:
            print(describe_applying(figures))

    def load_share(self) -> str:
        """A replica's machine has none, and waits for the others."""
        options = self.options
        if self.is_node:
            return last_lines(self.bench("load", self.place, options.beside, ["--players", str(options.players)]), 1)
        await_reply(self.addresses[0], "GET bench:dataset", "\ngame", lambda: None, self.password)
        return self.role()

    def check(self) -> None:
        """Compares the digests of all nodes, which reads all their data."""
        if self.place == 0:
            print(last_lines(self.bench("verify", 0, self.options.beside, ["--verify-sample", "1000"], alone=True), 1))

    def generate(self, place: int) -> str:
        options = self.options
        report = self.out / f"{options.name}-run{place}.json"
        flags = ["--seconds", str(options.seconds), "--warm-up", str(options.warm_up), "--json", str(report)]
        flags += ["--verify-sample", str(VERIFY_ONE_IN), "--no-digests"]
        flags += ["--multiplexed"] if options.multiplexed else ["--spin"] * (options.rate >= SPIN_FROM_RATE)
        if self.lone:
            flags += ["--rate", str(options.rate)]
            time.sleep(MEETING_S / 2)
        elif options.one_of:
            flags += ["--rate", str(options.rate), "--one-of", str(options.one_of)]
            time.sleep(MEETING_S / 2)
        else:
            flags += ["--rate", str(options.rate * options.nodes), "--home", str(place)]
        cores = options.beside if options.one_of or not options.remote else []
        log = self.bench("run", place, cores, flags, alone=options.one_of > 0)
        result = json.loads(report.read_text())["result"]
        text = f"#{place} {lines.latency(result['nodes'][self.addresses[place]])}"
        text += "" if result["generator_kept_up"] else f", generator {result['generator_lag']['p99_ms']:.0f} ms late"
        if place > 0 or self.lone:
            return text
        within = sum(not node["misses"] for node in result["nodes"].values())
        if options.one_of:
            return f"{text}; {last_lines(log, 1)}"
        return f"ALL: {within} of {options.nodes} nodes within the limits; {last_lines(log, 2)}\n{text}"

    def echo_address(self, replica: int) -> tuple[str, int]:
        return self.options.hosts[replica], port_of(self.options, replica)

    def watch(self) -> str:
        """What the member uses inside the measured period, with the probes beside it."""
        options, meter = self.options, Meter()
        seconds = options.seconds - MEETING_S
        with ExitStack() as stack, ThreadPoolExecutor() as pool:
            if not self.is_node:
                stack.enter_context(probes.echoing(*self.echo_address(options.index)))
            time.sleep(MEETING_S + options.warm_up)
            _, pid = self.running() or self.fail_as_dead()
            if self.is_node:
                replicas = range(0 if self.lone or self.place >= PROBING_NODES else options.replicas)
                links = [stack.enter_context(socket.create_connection(self.echo_address(each))) for each in replicas]
                attempts = [probes.round_trips(link) for link in links]
            else:
                attempts = [stack.enter_context(probes.fsyncs(options.directory))]
            probed = [pool.submit(probes.times_ms, attempt, seconds) for attempt in attempts]
            if options.profile and self.place == 0:
                path = self.out / f"{options.name}.perf"
                profiled = pool.submit(profile, pid, path)
                stack.callback(lambda: path.with_suffix(".profile").write_text(profiled.result()))
            meter.sample(pid)
            time.sleep(seconds)
            meter.sample(pid)
            times = " ".join(probes.describe(each.result()) for each in probed)
            if not self.is_node:
                time.sleep(MEETING_S)  # the nodes may have begun later
        if not self.running():
            self.fail_as_dead()
        usage = meter.usage("")
        if self.is_node:
            return lines.cost(usage, options.rate) + (f"; round trips {times}" if times else "")
        cost = f"{usage.cores:.2f} cores, {usage.written_mb_s:.0f} MB/s to disk, {usage.stolen:.1%} stolen"
        return f"{self.role()} {cost}; fsync {times}"

    def absent(self) -> str:
        """Kills the node as the measured period begins, and starts it again."""
        time.sleep(MEETING_S + self.options.warm_up)
        _, pid = self.running() or self.fail_as_dead()
        os.kill(pid, signal.SIGKILL)
        killed = time.monotonic()
        self.stop()
        time.sleep(max(0, killed + self.options.absence - time.monotonic()))
        began = time.monotonic()
        self.start()
        took = time.monotonic() - began
        copies = info(self.port, PASSWORD)["snapshots_installed"]
        return f"served {took:.1f} s after its start, with {copies} copies of a peer"

    def fail_as_dead(self) -> NoReturn:
        raise RigError(f"the member is not running: {last_lines(self.pids.with_suffix('.log'), 6)}")

    def role(self) -> str:
        replicas = replica_addresses(self.options)
        command = [str(self.options.binary), "status", "--json", "--log", ",".join(replicas)]
        with suppress(ValueError):
            status = json.loads(subprocess.run(command + secret_flags(self.options), capture_output=True).stdout)
            return "leader" if status["leader"] == replicas[self.options.index] else "follower"
        return "replica"

    def run(self) -> None:
        options = self.options
        loaded = range(1 if options.one_of else options.nodes)
        if not options.remote:
            places = [self.place] if self.place in loaded else []
        else:
            generators = len(options.hosts) - options.replicas - options.nodes
            places = [place for place in loaded if place % generators == self.place - options.nodes]
        with ThreadPoolExecutor(len(places) + 1) as pool:
            parts = [pool.submit(self.generate, place) for place in places]
            is_killed = options.absence and self.place == 0
            watched = [pool.submit(self.absent if is_killed else self.watch)] if self.is_member else []
            results = [each.result() for each in parts + watched]
        if results:
            print(*results, sep="; " if watched else "\n")


def describe_applying(figures: list[dict[str, str]]) -> str:
    """`figures` are a node's, from the start of each period and from the end."""

    def rises(name: str, unit: float) -> str:
        counts = [int(each.get(name, 0)) for each in figures]  # it has few while it copies a peer
        return " ".join(f"{max(after - before, 0) / unit:.0f}" for before, after in pairwise(counts))

    percent = LOAD_PERIOD_S * 1e4
    return (
        f"{figures[-1]['leases_lost']} leases lost, {figures[-1]['snapshots_installed']} copies of a peer. "
        f"Each {LOAD_PERIOD_S} s, thousands of writes a second: {rises('applied_operations', LOAD_PERIOD_S * 1e3)}; "
        f"% applying: {rises('apply_busy_us', percent)}; % waiting for records: {rises('apply_wait_us', percent)}"
    )


def last_lines(path: Path, count: int) -> str:
    return "; ".join(path.read_text(errors="replace").splitlines()[-count:])


def main() -> int:
    options = parse_step()
    getattr(Machine(options), options.command)()
    return 0


if __name__ == "__main__":
    run_main(main)
