#!/usr/bin/env python3
"""Runs the rows of docs/reference/performance.md once, and prints a short line for each. Examples:

  tools/headline.py --dir data/headline --cores 0-31
  tools/headline.py --dir data/headline --cores 0-31 --system valkey --server-args '--io-threads 8' eight
  tools/headline.py --dir data/headline --cores 0-31 cluster --rows c200,c250 --seconds 60
  tools/headline.py --dir data/headline --cores 0-31 twelve --rows p50 --seconds 600 --explain
  tools/headline.py --dir data/headline --cores 0-31 twelve --rows p50+,m75+ --seconds 120 --system lockstep,valkey

A line has the operations a second and, at a set rate, whether the limits held and in how many seconds a p99 broke them.
Then come read/write latencies in ms on the worst node; the first node's cores, by thread, and its processor time for
each operation; its disk reads for each operation, their mean time at the device, and what it writes; its peak memory;
the share of its cores' time that a virtual machine's host took, which spoils a run; and the load generator's cores.
Each row's whole report, second by second, is left in --dir as JSON.
"""

import argparse
import json
import re
import shlex
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from rig import profile, prototype, timeline
from rig.measure import FOUND_WRONG, PROFILE_S, Event, Outcome, measure, prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.rows import GROUPS, Group, Row, named
from rig.systems import Deployment, RigError, Setup, send

REBUILD = "ZUNIONSTORE copy 1 board"
REBUILD_PERIOD_S = 0.5
GENERATOR_CORES = 10
NOTABLE_CORES = 0.02
READ_LIMIT_MS = 5
WRITE_LIMIT_MS = 20
RANKS = {"50": "p50", "99": "p99", "999": "p99.9"}
SYSTEMS = ("lockstep", "valkey", "prototype")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(GROUPS)}; all by default")
    add("--rows", type=lambda text: text.split(","), help="only these; twelve and cluster take any rate")
    add("--tmpfs", type=Path, default=Path("/dev/shm/lockstep-headline"), help="for cluster, and twelve's others")
    add("--system", dest="systems", type=lambda text: text.split(","), default=SYSTEMS[:1], help=", ".join(SYSTEMS))
    add("--prototype", type=Path, metavar="DIR", help="holds its programs. It runs twelve's pooled rows at set rates")
    add("--seconds", type=int, default=5, help="of each row")
    add("--step", type=int, default=15, help="seconds of each step of a search, whose last trial takes --seconds")
    add("--verify-sample", type=int, default=1, metavar="N", help="read back one player in N after a row")
    add("--bench-args", type=shlex.split, default=[], metavar="'FLAGS'", help="more flags for `lockstep bench run`")
    # These gain detail, and cost the run nothing (journal/where-the-time-goes.md). Off, as it takes many lines. Turn
    # them on to find out why a row missed.
    add("--classes", action="store_true", help="add each class of operation's latency")
    add("--explain", action="store_true", help="add what the node and its disk did in the seconds that missed")
    add("--warm-up", type=int, help="seconds before each row; by default 1, or 60 where the cache is small")
    add("--profile", type=int, default=0, metavar="N", help="add time by stage, and each thread's N costliest places")
    options = parser.parse_args()
    if unknown := set(options.groups) - set(GROUPS):
        parser.error(f"no such group: {', '.join(unknown)}")
    if unknown := set(options.systems) - set(SYSTEMS):
        parser.error(f"no such system: {', '.join(unknown)}")
    if options.profile and options.seconds < PROFILE_S + 2:
        parser.error(f"--profile needs --seconds of {PROFILE_S + 2} or more")
    return options


def chosen_rows(group: Group, system: str, options: argparse.Namespace) -> list[Row]:
    rows = group.rows
    if options.rows:
        rows = named(group.row_named, options.rows) or [row for row in rows if row.name in options.rows]
    if system == "prototype":
        return [row for row in rows if row.rate and not re.search("--multiplexed|--search", row.flags)]
    return [row for row in rows if row.for_valkey or system == "lockstep"]


def group_setup(group: Group, system: str, options: argparse.Namespace) -> Setup:
    """Groups with the same data and number of nodes share a directory."""
    setup = replace(setup_from(options), system=system, **group.shape)
    setup.others_directory = options.tmpfs if group.others_on_tmpfs else None
    setup.server_args = group.shape.get("server_args", []) + options.server_args
    members = setup.node_cores * (1 if setup.one_of > 1 else setup.nodes)
    if setup.system == "lockstep":
        members += setup.replicas * setup.replica_cores + (setup.others_cores if setup.one_of > 1 else 0)
    directory = (options.tmpfs if group.on_tmpfs else setup.directory) / "-".join(re.findall(r"\d+", group.load))
    return replace(setup, directory=directory, cores=setup.cores[: members + GENERATOR_CORES])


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


def latency(rank: str, *times_ms: float) -> str:
    return f"{rank} " + "/".join(f"{ms:.3g}" if ms < 100 else f"{ms:.0f}" for ms in times_ms)


def latencies(nodes: list[dict[str, Any]]) -> list[str]:
    def worst(side: str, key: str) -> float:
        return float(max(node[side][key] for node in nodes))

    return [latency(rank, worst("reads", f"p{key}_ms"), worst("writes", f"p{key}_ms")) for key, rank in RANKS.items()]


def costs(seconds: list[timeline.Second], rate: float) -> list[str]:
    threads = timeline.threads(seconds)
    cores = sum(threads.values())
    by_thread = " ".join(f"{name} {used:.2f}" for name, used in threads.items() if used >= NOTABLE_CORES)
    words = [f"{cores:.2f}c ({by_thread}) {cores / rate * 1e6:.1f}us"]
    if reads := timeline.rate(seconds, "disk_reads") or timeline.rate(seconds, "device_reads"):
        written = timeline.rate(seconds, "disk_bytes_written") / 1e6 or timeline.rate(seconds, "device_written_mb")
        words.append(f"disk {reads / rate:.2f} {timeline.disk_read_ms(seconds):.2f}ms {written:.0f}MB/s")
    return [*words, f"{seconds[-1].usage.peak_rss_mb:.0f}MB steal {timeline.rate(seconds, 'stolen'):.1%}"]


def print_details(deployment: Deployment, outcome: Outcome, node_rate: float, options: argparse.Namespace) -> None:
    if any("kill" in news for news in outcome.events[:1]):
        applied = (f"{second.count('applied_operations') / 1e3:.0f}" for second in outcome.timeline)
        print(f"  {outcome.events[0]}. Thousands of writes applied in each second:", *applied)
    if options.classes:
        classes = outcome.report["result"]["classes"].items()
        print("  p50/p99:", ", ".join(latency(name, times["p50_ms"], times["p99_ms"]) for name, times in classes))
    if options.profile:
        cores = outcome.usage[0].cores
        samples = profile.read_samples(deployment.directory / "perf.data", deployment.nodes[0].pid)
        print(*profile.by_thread(samples, cores, options.profile), sep="\n")
        print(profile.by_stage(samples, cores / node_rate * 1e6))
    if options.explain:
        print(*timeline.explain(outcome.timeline), sep="\n")
    if len(trials := outcome.report["trials"]) > 1:
        steps = (f"{each['offered_rate'] / 1e3:.0f}{'' if each['passed'] else '!'}" for each in trials)
        print("  tried, ! for a miss:", *steps)


def measure_row(
    deployment: Deployment, row: Row, warm_up_s: int, options: argparse.Namespace
) -> tuple[Outcome, list[float]]:
    """Also returns the seconds that each rebuild took."""
    setup = deployment.setup
    flags = f"--seconds {options.seconds} --step {options.step} --warm-up {warm_up_s} --no-digests"
    flags += f" --verify-sample {options.verify_sample}"
    flags += "" if setup.nodes > 1 else " --verify nothing"
    flags += f" --one-of {setup.one_of}" if row.rate and setup.system == "lockstep" else ""
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        rebuilds = pool.submit(rebuild_until, stop, deployment.ports[0]) if row.rebuilds else None
        try:
            events = [Event(1, "kill-first")] if row.absence_s else []
            events += [Event(2 + row.absence_s if events else 1, "profile")] if options.profile else []
            args = shlex.split(f"{flags} {row.flags}") + options.bench_args
            outcome = measure(deployment, args, events, row.absence_s, quiet=True)
        finally:
            stop.set()
    del outcome.timeline[options.seconds :]
    read_limit_ms = WRITE_LIMIT_MS if "--multiplexed" in row.flags else READ_LIMIT_MS
    for second in outcome.timeline:
        second.missed = not 0 < second.read_p99_ms <= read_limit_ms or second.write_p99_ms > WRITE_LIMIT_MS
    (deployment.directory / f"{row.name}.json").write_text(json.dumps(outcome.as_json()))
    return outcome, rebuilds.result() if rebuilds else []


def run_row(deployment: Deployment, row: Row, warm_up_s: int, options: argparse.Namespace) -> bool:
    """Whether every reply was right."""
    outcome, rebuilds = measure_row(deployment, row, warm_up_s, options)
    result, seconds = outcome.report["result"], outcome.timeline
    nodes = timed_nodes(outcome, deployment.setup)
    node_rate = max(row.applied_rate or result["achieved_rate"] / len(nodes), 1)
    words = [deployment.setup.system, row.name, f"{result['achieved_rate'] / 1e3:.1f}k"]
    if result["offered_rate"]:
        held = result["passed"] and not any(node["misses"] for node in nodes)
        words.append(f"{'ok' if held else 'MISS'} missed {sum(each.missed for each in seconds)}/{len(seconds)}s")
    words += [*latencies(nodes), *costs(seconds, node_rate), f"gen {outcome.usage[-1].cores:.1f}"]
    if result["offered_rate"] and not result["generator_kept_up"]:
        words.append("BEHIND")
    if len(nodes) > 1:
        words.append(f"busiest {max(usage.cores for usage in outcome.usage[: len(nodes)]):.2f}c")
    if rebuilds:
        words.append(f"rebuild {statistics.median(rebuilds) * 1e3:.0f}ms")
    if result["failed"]:
        words.append(f"FAILED {result['failed']}")
    if not outcome.right:
        words.append(f"WRONG {outcome.report['wrong']['examples'][0][:60]}")
    print_details(deployment, outcome, node_rate, options)
    print(*words, flush=True)
    return outcome.right


def run_prototype_row(deployment: Deployment, row: Row, warm_up_s: int, options: argparse.Namespace) -> bool:
    """Its driver judges seconds by their reads alone, and has no classes of operation."""
    figures, seconds = prototype.drive(deployment, row.rate, "--spin" in row.flags, warm_up_s, options.seconds)
    limits = (("r", READ_LIMIT_MS), ("w", WRITE_LIMIT_MS))
    held = all(figures[f"{side}99"] <= ms and figures[f"{side}999"] <= 10 * ms for side, ms in limits)
    words = ["prototype", row.name, f"{figures['ops'] / 1e3:.1f}k", "ok" if held else "MISS"]
    words.append(f"missed {options.seconds - figures['good_seconds']:.0f}/{options.seconds}s")
    words += [latency(rank, figures[f"r{key}"], figures[f"w{key}"]) for key, rank in RANKS.items()]
    print(*words, *costs(seconds, figures["ops"]), *(["WRONG"] if figures["wrong"] else []), flush=True)
    return not figures["wrong"]


def run_group(group: Group, system: str, options: argparse.Namespace) -> list[bool]:
    rows = chosen_rows(group, system, options)
    if not rows:
        return []
    setup = group_setup(group, system, options)
    load = group.load.split()
    warm_up_s = group.warm_up_s if options.warm_up is None else options.warm_up
    if group.load_memory_mb and system == "lockstep":
        with Deployment(replace(setup, memory_mb=group.load_memory_mb)) as deployment:
            prepare(deployment, "load", load, quiet=True)
    with Deployment(setup) as deployment:
        if system == "prototype":
            return [run_prototype_row(deployment, row, warm_up_s, options) for row in rows]
        prepare(deployment, "load", load, quiet=True)
        if group.warm and system == "lockstep":
            verb, *flags = group.warm.split()
            prepare(deployment, verb, [*flags, "--no-digests"], quiet=True)
        if system == "valkey":
            warm_up_s = min(warm_up_s, 1)  # it has no cache to fill
        return [run_row(deployment, row, warm_up_s, options) for row in rows]


def main() -> int:
    options = parse()
    right = []
    for name in options.groups or GROUPS:
        for system in options.systems:
            right += run_group(GROUPS[name], system, options)
    if not right:
        raise RigError("no row matches")
    return 0 if all(right) else FOUND_WRONG


if __name__ == "__main__":
    run_main(main)
