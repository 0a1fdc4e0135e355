#!/usr/bin/env python3
"""Runs a table of benchmarks (tools/scenarios) round after round, so the systems alternate, and prints every figure.

  tools/suite.py --dir data/suite --cores 0-15 peers --rows 'game|cold GET' --rounds 3 --search
  tools/suite.py --dir data/suite --cores 0-15 families --rounds 1 --results families.jsonl
"""

import argparse
import json
import re
import shlex
import shutil
import statistics
import sys
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from rig.measure import Event, measure, prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import Deployment, RigError, send
from scenarios import Arm, Place, families, peers, tiering

TABLES = {"peers": peers.ARMS, "tiering": tiering.ARMS, "families": families.ARMS}
COUNTERS = ("total_commands_processed", "disk_reads", "leases_lost")
Record = dict[str, Any]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("table", choices=TABLES)
    add("--rows", default="", help="a regular expression: run only the rows that it finds")
    add("--systems", default="", help="the same, for the systems")
    add("--rounds", type=int, default=3, help="0 only prints what --results holds")
    add("--seconds", default="10", help="of each run, unless its row says otherwise")
    add("--warm-up", default="5")
    # No gain of these three was measured, and they have no journal entry. --search gains rates within the latency
    # limits, and is off as it takes many runs: turn it on for sizing. --profile gains where time went, and is off as
    # perf disturbs the run: turn it on to explain a figure. --discard gains disk space, and is off as the next run must
    # load again: turn it on when the disk is short.
    add("--search", action="store_true", help="compare the highest rates within the limits, not closed loops")
    add("--profile", action="store_true", help="print where the first node's time went, with perf")
    add("--discard", action="store_true", help="delete each deployment's data after use")
    add("--results", type=Path, help="add each run's report to this file, a line each, and print all that it holds")
    return parser.parse_args()


def run_step(deployment: Deployment, step: str) -> None:
    verb, *args = shlex.split(re.sub(r"@(\d+)", lambda later: str(int(time.time()) + int(later[1])), step))
    prepare(deployment, verb, args, quiet=True)


def make_data(deployment: Deployment, place: Place) -> None:
    marker = deployment.directory / "made"
    if not marker.exists():
        for step in place.data.steps:
            run_step(deployment, step)
        marker.touch()
    if place.warming:
        run_step(deployment, place.warming)


def counters(deployment: Deployment) -> dict[str, int]:
    """Those of the first node that it has, of COUNTERS."""
    text = "".join(send(deployment.ports[0], f"INFO {section}") for section in ("stats", "lockstep"))
    return {name: int(found[1]) for name in COUNTERS if (found := re.search(rf"^{name}:(\d+)", text, re.MULTILINE))}


def run_arm(deployment: Deployment, arm: Arm, options: argparse.Namespace) -> Record:
    args = ["--seconds", options.seconds, "--warm-up", options.warm_up, "--verify-sample", "10", "--no-digests"]
    args += shlex.split(arm.args) + (["--search"] if options.search and arm.searchable else [])
    events = [Event.parse(text) for text in arm.events + (("1:profile",) if options.profile else ())]
    if arm.before:
        run_step(deployment, arm.before)
    before = counters(deployment)
    record = measure(deployment, args, events, quiet=True).as_json()
    # A restart sets them back.
    counted = {name: max(count - before[name], 0) for name, count in counters(deployment).items()}
    return record | {"batch": arm.batch, "counted": counted}


def run_place(place: Place, arms: list[Arm], options: argparse.Namespace) -> Iterator[Record]:
    """An arm that cannot be run gives a record that says why, and the deployment starts again for the rest."""
    setup = replace(
        setup_from(options),
        directory=options.directory / place.data.name,
        system=place.system,
        nodes=place.nodes,
        node_cores=place.node_cores,
        memory_mb=place.memory_mb,
        server_args=shlex.split(place.server_args) + (options.server_args if place.system == "lockstep" else []),
        fresh=not place.data.kept,
    )
    if place.data.memory_mb and place.system == "lockstep":
        with Deployment(replace(setup, memory_mb=place.data.memory_mb)) as roomy:
            make_data(roomy, place)
    waiting = list(arms)
    while waiting:
        deployment, started = Deployment(setup), False
        try:
            with deployment:
                make_data(deployment, place)
                started = True
                while waiting:
                    yield named(waiting[0]) | run_arm(deployment, waiting[0], options)
                    waiting.pop(0)
        except RigError as error:
            for _ in range(1 if started else len(waiting)):
                yield named(waiting.pop(0)) | {"error": str(error)}
    if options.discard or not place.data.kept:
        shutil.rmtree(deployment.directory, ignore_errors=True)


def named(arm: Arm) -> Record:
    return {"row": arm.row, "arm": arm.label or arm.place.label}


def rate_of(record: Record) -> float:
    """A search that confirmed nothing counts as 0, and so do wrong answers."""
    if "error" in record or record["wrong"]["count"]:
        return 0
    rate = record["figure"] if len(record["trials"]) > 1 else record["result"]["achieved_rate"]
    return float(rate * record.get("batch", 1))


def remarks(record: Record) -> list[str]:
    if "error" in record:
        return [record["error"]]
    result = record["result"]
    notes: list[str] = record["wrong"]["examples"][:1] + record["events"]
    if record["counted"].get("leases_lost"):
        notes.append("a lease was lost")
    if record["events"] and result["writes"]["count"]:
        notes.append(f"write pause {result['longest_write_pause_ms']} ms")
    notes += result["misses"][:1] if result["offered_rate"] or result["failed"] else []
    return notes + ([] if result["generator_kept_up"] else ["the generator fell behind"])


def details(record: Record) -> str:
    if "error" in record:
        return " | | | | | "
    result, node = record["result"], record["usage"][0]
    times = [f"{result[side]['p50_ms']:.2f}/{result[side]['p99_ms']:.2f}" for side in ("reads", "writes")]
    slowest = max(result["reads"]["max_ms"], result["writes"]["max_ms"])
    each_us = node["cores"] * 1e6 / max(rate_of(record), 1)
    disk = f"{node['read_mb_s']:.0f}/{node['written_mb_s']:.0f}, {record['disk_mb']:.0f} MB"
    counted = record["counted"]
    reads = (
        f"{counted['disk_reads'] / max(counted['total_commands_processed'], 1):.3f}" if "disk_reads" in counted else ""
    )
    return " | ".join([*times, f"{slowest:.0f}", f"{node['cores']:.2f}, {each_us:.1f}", disk, reads])


def print_table(records: list[Record], arms: list[Arm]) -> None:
    """The details are those of the run with the median rate."""
    print("| work | arm | ops/s, each run | first arm / this | read p50/p99 ms | write p50/p99 ms | max ms ", end="")
    print("| node cores, µs/op | disk MB/s in/out, kept | disk reads a command | remarks |\n" + "| --- " * 11 + "|")
    for row in dict.fromkeys(arm.row for arm in arms):
        first: float | None = None
        for name in (named(arm) for arm in arms if arm.row == row):
            if not (runs := [record for record in records if name.items() <= record.items()]):
                continue
            median = statistics.median_low(map(rate_of, runs))
            middle = next(run for run in runs if rate_of(run) == median)
            ratio = f"{first / median:.2f}" if first is not None and median else ""
            first = median if first is None else first
            rates = " ".join(f"{rate_of(run):,.0f}" for run in runs)
            print(f"| {row} | {name['arm']} | {rates} | {ratio} | {details(middle)} | {'; '.join(remarks(middle))} |")


def main() -> int:
    options = parse()
    arms = [
        a
        for a in TABLES[options.table]
        if re.search(options.rows, a.row) and re.search(options.systems, a.place.system)
    ]
    records: list[Record] = []
    if options.results and options.results.exists():
        records += map(json.loads, options.results.read_text().splitlines())
    for _ in range(options.rounds):
        for place in dict.fromkeys(arm.place for arm in arms):
            for record in run_place(place, [arm for arm in arms if arm.place == place], options):
                print(f"{record['row']}, {record['arm']}: {rate_of(record):,.0f}", *remarks(record), file=sys.stderr)
                records.append(record)
                if options.results:
                    with options.results.open("a") as results:
                        print(json.dumps(record), file=results)
    print_table(records, arms)
    return 0


if __name__ == "__main__":
    run_main(main)
