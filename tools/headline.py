#!/usr/bin/env python3
"""Runs the rows of docs/performance.md once, and prints a short line for each. Examples:

  tools/headline.py --dir data/headline --cores 0-21
  tools/headline.py --dir data/headline --cores 0-21 --system valkey --server-args '--io-threads 8' eight
  tools/headline.py --dir data/headline --cores 0-21 twelve --rows m100 --seconds 60
  tools/headline.py --dir data/headline --cores 0-21 eight --profile 30

A line has the operations a second, read/write latency in ms, the node's cores (its main thread's in brackets), its
processor time an operation, and the load generator's cores. One node of twelve adds whether it kept the limits, disk
reads an operation, peak memory, and how busy the main thread of the node that stands for the other eleven was.
"""

import argparse
import re
import shlex
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

from rig import profile
from rig.measure import FOUND_WRONG, PROFILE_S, Event, Outcome, measure, prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import Deployment, RigError, Setup, send

HOT = "--only get_session --cold-share 0 --active 10000 --turnover 0"
TRADES = "--write-share 0.4 --traders 32 --weights trade_multi=100,trade_watch=100,trade_script=100"
LONE = "--only custom --write 'SET k{any:100} {bytes:100}' --read 'GET k{any:100}' --write-share 0.5 --rate 200"
REBUILD = "ZUNIONSTORE copy 1 board"
REBUILD_PERIOD_S = 0.5
GENERATOR_CORES = 8


@dataclass
class Row:
    name: str
    flags: str
    for_valkey: bool = True
    rebuilds: bool = False  # a client sends REBUILD meanwhile


@dataclass
class Group:
    shape: dict[str, Any]  # fields of Setup
    load: str
    warm: str  # a run that fills the cache, before the first row
    rows: list[Row]


def at_rate(name: str) -> Row:
    """`p50` is 50,000 a second from pooled clients, and `m50` the same from multiplexing ones."""
    return Row(name, f"--one-of 12 --rate {name[1:]}000{' --multiplexed' if name[0] == 'm' else ''}", for_valkey=False)


WARM_ALL = "--multiplexed --cold-share 1 --seconds 2"
GROUPS = {
    "twelve": Group(
        {"nodes": 2, "one_of": 12, "others_cores": 4},
        "--players 300000",
        "--one-of 12 --rate 40000 --seconds 8",
        [at_rate(name) for name in ("p30", "p50", "m50", "m75", "m100", "p80")],
    ),
    "two": Group(
        {"nodes": 1, "memory_mb": 4096},
        "--players 100000",
        WARM_ALL,
        [
            Row("lone", LONE, for_valkey=False),
            Row("pooled2", ""),
            Row("strict", "--strict", for_valkey=False),
            Row("mux2", "--multiplexed"),
            Row("get16", f"{HOT} --pipeline 16"),
            Row("trades", TRADES),
            Row("board", f"{HOT} --rate 20000", for_valkey=False, rebuilds=True),
        ],
    ),
    "eight": Group(
        {"nodes": 1, "memory_mb": 4096, "node_cores": 8},
        "--players 100000",
        WARM_ALL,
        [Row("pooled8", ""), Row("mux8", "--multiplexed")],
    ),
    "logins": Group({"nodes": 1}, "--players 100000", "--seconds 1", [Row("logins", "--logins 3000 --login-period 1")]),
    "saves": Group(
        {"nodes": 1},
        "--players 3000 --save-min 20kb --save-max 280kb",
        "",
        [Row("saves", "--only get_save,set_save --write-share 0.5 --cold-share 1")],
    ),
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(GROUPS)}; all by default")
    add("--rows", type=lambda text: text.split(","), help="only these; twelve takes any rate, such as p65,m120")
    add("--system", choices=("lockstep", "valkey"), default=Setup.system)
    add("--seconds", type=int, default=5, help="of each row")
    add("--warm-up", type=int, default=1, help="seconds before each row")
    add("--profile", type=int, default=0, metavar="N", help="add the N costliest places of each thread, by perf")
    options = parser.parse_args()
    if unknown := set(options.groups) - set(GROUPS):
        parser.error(f"no such group: {', '.join(unknown)}")
    if options.profile and options.seconds < PROFILE_S + 2:
        parser.error(f"--profile needs --seconds of {PROFILE_S + 2} or more")
    return options


def chosen_rows(group: Group, options: argparse.Namespace) -> list[Row]:
    rows = [row for row in group.rows if not options.rows or row.name in options.rows]
    if options.rows and "one_of" in group.shape:
        rows = [at_rate(name) for name in options.rows if re.fullmatch(r"[pm]\d+", name)]
    return [row for row in rows if row.for_valkey or options.system == "lockstep"]


def group_setup(group: Group, options: argparse.Namespace) -> Setup:
    """Groups with the same data and number of nodes share a directory."""
    setup = replace(setup_from(options), **group.shape)
    members = setup.node_cores
    if setup.system == "lockstep":
        members += setup.replicas * setup.replica_cores + (setup.others_cores if setup.one_of > 1 else 0)
    directory = setup.directory / "-".join(re.findall(r"\d+", group.load))
    return replace(setup, directory=directory, cores=setup.cores[: members + GENERATOR_CORES])


def disk_reads(deployment: Deployment) -> int:
    count = re.search(r"^disk_reads:(\d+)", send(deployment.ports[0], "INFO lockstep"), re.MULTILINE)
    return int(count[1]) if count else 0


def rebuild_until(stop: threading.Event, port: int) -> list[float]:
    """The seconds that each rebuild took."""
    took = []
    while not stop.is_set():
        began = time.monotonic()
        reply = send(port, REBUILD, timeout_s=30)
        if not reply.startswith(":"):
            raise RigError(f"{REBUILD}: {reply[:100]!r}")
        took.append(time.monotonic() - began)
        stop.wait(REBUILD_PERIOD_S - took[-1])
    return took


def figures(outcome: Outcome) -> str:
    result, used = outcome.report["result"], outcome.usage[0]
    node, rate = next(iter(result["nodes"].values())), result["achieved_rate"]

    def latency(rank: str) -> str:
        times = (node[side][f"{rank}_ms"] for side in ("reads", "writes"))
        return f"{rank} " + "/".join(f"{ms:.3g}" if ms < 100 else f"{ms:.0f}" for ms in times)

    return (
        f"{rate / 1e3:.1f}k {latency('p50')} {latency('p99')} {used.cores:.2f}c({used.threads['main']:.2f}) "
        f"{used.cores / max(rate, 1) * 1e6:.1f}us gen {outcome.usage[-1].cores:.1f}"
    )


def run_row(deployment: Deployment, row: Row, options: argparse.Namespace) -> bool:
    """Whether every reply was right."""
    of_twelve = deployment.setup.one_of > 1
    flags = f"--seconds {options.seconds} --warm-up {options.warm_up} --verify-sample 1 --no-digests {row.flags}"
    flags += "" if of_twelve else " --verify nothing"
    reads_before = disk_reads(deployment)
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        rebuilds = pool.submit(rebuild_until, stop, deployment.ports[0]) if row.rebuilds else None
        try:
            events = [Event(1, "profile")] if options.profile else []
            outcome = measure(deployment, shlex.split(flags), events, quiet=True)
        finally:
            stop.set()
    result, used = outcome.report["result"], outcome.usage[0]
    words = [row.name, figures(outcome)]
    if of_twelve:
        operations = result["offered_rate"] * (options.seconds + options.warm_up)
        node = next(iter(result["nodes"].values()))
        words.append("MISS" if node["misses"] else "ok")
        words.append(f"reads {(disk_reads(deployment) - reads_before) / operations:.2f} {used.peak_rss_mb:.0f}MB")
        words.append(f"others {outcome.usage[1].threads['main']:.2f}")
    if rebuilds:
        words.append(f"rebuild {statistics.median(rebuilds.result()) * 1e3:.0f}ms")
    if result["failed"]:
        words.append(f"FAILED {result['failed']}")
    if not outcome.right:
        words.append(f"WRONG {outcome.report['wrong']['examples'][0][:60]}")
    print(*words, flush=True)
    if options.profile:
        samples = deployment.directory / "perf.data"
        print(*profile.summary(samples, deployment.nodes[0].pid, used.cores, options.profile), sep="\n", flush=True)
    return outcome.right


def main() -> int:
    options = parse()
    right = []
    for name in options.groups or GROUPS:
        group = GROUPS[name]
        rows = chosen_rows(group, options)
        if not rows:
            continue
        with Deployment(group_setup(group, options)) as deployment:
            prepare(deployment, "load", group.load.split(), quiet=True)
            if group.warm and options.system == "lockstep":
                prepare(
                    deployment, "run", f"{group.warm} --warm-up 0 --verify nothing --no-digests".split(), quiet=True
                )
            right += [run_row(deployment, row, options) for row in rows]
    if not right:
        raise RigError("no row matches")
    return 0 if all(right) else FOUND_WRONG


if __name__ == "__main__":
    run_main(main)
