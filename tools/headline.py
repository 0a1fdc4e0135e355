#!/usr/bin/env python3
"""Runs the rows of docs/performance.md once, and prints a short line for each. Examples:

  tools/headline.py --dir data/headline --cores 0-31
  tools/headline.py --dir data/headline --cores 0-31 --system valkey --server-args '--io-threads 8' eight
  tools/headline.py --dir data/headline --cores 0-31 cluster --rows c200,c250 --seconds 60
  tools/headline.py --dir data/headline --cores 0-31 twelve --rows p50 --profile 30

A line has the operations a second, read/write latency in ms on the worst node, the first node's cores (its main
thread's in brackets), its processor time for each of its operations, and the load generator's cores. With several
nodes it has the cores of the busiest, and at a set rate whether the limits were kept. Then come the first node's disk
reads for each of its operations, what it writes to its disk, and its peak memory. `steal` is the share of a virtual
machine's time that its host took, which spoils a run.
"""

import argparse
import re
import shlex
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from rig import profile
from rig.measure import FOUND_WRONG, PROFILE_S, Event, Outcome, measure, prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.rows import GROUPS, Group, Row, named
from rig.systems import Deployment, RigError, Setup, send

REBUILD = "ZUNIONSTORE copy 1 board"
REBUILD_PERIOD_S = 0.5
GENERATOR_CORES = 10
NOTABLE_STEAL = 0.002


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(GROUPS)}; all by default")
    add("--rows", type=lambda text: text.split(","), help="only these; twelve and cluster take any rate")
    add("--tmpfs", type=Path, default=Path("/dev/shm/lockstep-headline"), help="in place of --dir, for cluster")
    add("--system", choices=("lockstep", "valkey"), default=Setup.system)
    add("--seconds", type=int, default=5, help="of each row")
    add("--warm-up", type=int, help="seconds before each row; by default 1, or 60 where the cache is small")
    add("--profile", type=int, default=0, metavar="N", help="add time by stage, and each thread's N costliest places")
    options = parser.parse_args()
    if unknown := set(options.groups) - set(GROUPS):
        parser.error(f"no such group: {', '.join(unknown)}")
    if options.profile and options.seconds < PROFILE_S + 2:
        parser.error(f"--profile needs --seconds of {PROFILE_S + 2} or more")
    return options


def chosen_rows(group: Group, options: argparse.Namespace) -> list[Row]:
    rows = group.rows
    if options.rows:
        rows = named(group.row_named, options.rows) or [row for row in rows if row.name in options.rows]
    return [row for row in rows if row.for_valkey or options.system == "lockstep"]


def group_setup(group: Group, options: argparse.Namespace) -> Setup:
    """Groups with the same data and number of nodes share a directory."""
    setup = replace(setup_from(options), **group.shape)
    setup.server_args = group.shape.get("server_args", []) + options.server_args
    members = setup.node_cores * (1 if setup.one_of > 1 else setup.nodes)
    if setup.system == "lockstep":
        members += setup.replicas * setup.replica_cores + (setup.others_cores if setup.one_of > 1 else 0)
    directory = (options.tmpfs if group.on_tmpfs else setup.directory) / "-".join(re.findall(r"\d+", group.load))
    return replace(setup, directory=directory, cores=setup.cores[: members + GENERATOR_CORES])


def read_counts(deployment: Deployment) -> dict[str, int]:
    info = send(deployment.ports[0], "INFO lockstep")
    return {name: int(count) for name, count in re.findall(r"^disk_(reads|bytes_written):(\d+)", info, re.MULTILINE)}


def counts_after(delay_s: int, stop: threading.Event, deployment: Deployment) -> tuple[float, dict[str, int]]:
    stop.wait(delay_s)
    return time.monotonic(), read_counts(deployment)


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


def timed_nodes(outcome: Outcome, setup: Setup) -> list[dict[str, Any]]:
    nodes = list(outcome.report["result"]["nodes"].values())
    return nodes[:1] if setup.one_of > 1 else nodes


def latency(nodes: list[dict[str, Any]], rank: str) -> str:
    times = (max(node[side][f"{rank}_ms"] for node in nodes) for side in ("reads", "writes"))
    return f"{rank} " + "/".join(f"{ms:.3g}" if ms < 100 else f"{ms:.0f}" for ms in times)


def run_row(deployment: Deployment, row: Row, warm_up_s: int, options: argparse.Namespace) -> bool:
    """Whether every reply was right."""
    flags = f"--seconds {options.seconds} --warm-up {warm_up_s} --verify-sample 1 --no-digests {row.flags}"
    flags += "" if deployment.setup.nodes > 1 else " --verify nothing"
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        rebuilds = pool.submit(rebuild_until, stop, deployment.ports[0]) if row.rebuilds else None
        counts = [pool.submit(counts_after, warm_up_s + s, stop, deployment) for s in (0, options.seconds)]
        try:
            events = [Event(1, "profile")] if options.profile else []
            outcome = measure(deployment, shlex.split(flags), events, quiet=True)
        finally:
            stop.set()
    result, used = outcome.report["result"], outcome.usage[0]
    nodes = timed_nodes(outcome, deployment.setup)
    node_rate = max(row.applied_rate or result["achieved_rate"] / len(nodes), 1)
    cost_us = used.cores / node_rate * 1e6
    words = [
        f"{row.name} {result['achieved_rate'] / 1e3:.1f}k {latency(nodes, 'p50')} {latency(nodes, 'p99')}",
        f"{used.cores:.2f}c({used.threads['main']:.2f}) {cost_us:.1f}us gen {outcome.usage[-1].cores:.1f}",
    ]
    if len(nodes) > 1:
        words.append(f"busiest {max(usage.cores for usage in outcome.usage[: len(nodes)]):.2f}c")
    if result["offered_rate"]:
        words.append("MISS" if any(node["misses"] for node in nodes) else "ok")
    (began, before), (ended, after) = (sample.result() for sample in counts)
    if rates := {name: (after[name] - before[name]) / (ended - began) for name in after}:
        words.append(f"disk {rates['reads'] / node_rate:.2f} {rates['bytes_written'] / 1e6:.0f}MB/s")
    words.append(f"{used.peak_rss_mb:.0f}MB")
    if used.stolen >= NOTABLE_STEAL:
        words.append(f"steal {used.stolen:.1%}")
    if rebuilds:
        words.append(f"rebuild {statistics.median(rebuilds.result()) * 1e3:.0f}ms")
    if result["failed"]:
        causes = result.get("failures", {})  # which an older generator does not report
        words += [f"FAILED {result['failed']}", *(f"({count} {cause})" for cause, count in causes.items())]
    if not outcome.right:
        words.append(f"WRONG {outcome.report['wrong']['examples'][0][:60]}")
    print(*words, flush=True)
    if options.profile:
        samples = profile.read_samples(deployment.directory / "perf.data", deployment.nodes[0].pid)
        print(*profile.by_thread(samples, used.cores, options.profile), profile.by_stage(samples, cost_us), sep="\n")
    return outcome.right


def main() -> int:
    options = parse()
    right = []
    for name in options.groups or GROUPS:
        group = GROUPS[name]
        rows = chosen_rows(group, options)
        if not rows:
            continue
        setup = group_setup(group, options)
        if group.load_memory_mb and options.system == "lockstep":
            with Deployment(replace(setup, memory_mb=group.load_memory_mb)) as deployment:
                prepare(deployment, "load", group.load.split(), quiet=True)
        with Deployment(setup) as deployment:
            prepare(deployment, "load", group.load.split(), quiet=True)
            if group.warm and options.system == "lockstep":
                verb, *flags = group.warm.split()
                prepare(deployment, verb, [*flags, "--no-digests"], quiet=True)
            warm_up_s = group.warm_up_s if options.warm_up is None else options.warm_up
            right += [run_row(deployment, row, warm_up_s, options) for row in rows]
    if not right:
        raise RigError("no row matches")
    return 0 if all(right) else FOUND_WRONG


if __name__ == "__main__":
    run_main(main)
