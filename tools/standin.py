#!/usr/bin/env python3
"""Measures Lockstep, or a peer, on this machine: each member pinned to its cores in a memory cgroup.

What follows `--` goes to `lockstep bench run`. The last line printed is the figure. Examples:

  tools/standin.py --dir data/standin --cores 0-15 --players 100000 -- --search
  tools/standin.py --dir data/standin --cores 0-15 --at 20:kill-leader -- --rate 100000 --seconds 40
  tools/standin.py --dir data/standin --cores 0-5 --system kvrocks -- --no-ranks
  tools/standin.py --dir data/standin --cores 0-5 --replica-cores 0 --one-of 12 -- --rate 50000 --multiplexed
"""

import argparse
import json
import shlex
import time
from pathlib import Path

from rig import lines
from rig.measure import FOUND_WRONG, Event, measure, prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import SYSTEMS, Deployment, Setup


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("--system", choices=SYSTEMS, default=Setup.system)
    add("--nodes", type=int, default=Setup.nodes, help="Lockstep's data nodes")
    add(
        "--one-of",
        type=int,
        default=1,
        metavar="N",
        help="measure one node of N: a second, on one core and with memory to spare, takes the others' writes",
    )
    add("--players", type=int, default=1_000_000, help="to load, unless they are there already; 0 for none")
    add("--load-args", type=shlex.split, default=[], metavar="'FLAGS'", help="more flags for `lockstep bench load`")
    # Gains a run on new data; not measured, and with no journal entry. Off, as loading takes time. Turn it on after a
    # change of format or of players.
    add("--fresh", action="store_true", help="discard the kept data first")
    add(
        "--at",
        type=Event.parse,
        action="append",
        default=[],
        metavar="SECOND:ACTION",
        help="{kill,stop,pause}-{leader,node,all}, 'send COMMAND', scan, or profile (the first node, with perf)",
    )
    add("--down", type=float, default=5, help="seconds until what was killed, stopped or paused comes back")
    add("--json", type=Path, help="write the bench's report here, with what each process used")
    # These gain a bare report, and a loaded cluster to use by hand; not measured, and with no journal entry. Off, as
    # the usual run is a person's benchmark. Turn on --quiet in scripts, and --serve for a client of your own.
    add("--quiet", action="store_true", help="no progress")
    add("--serve", action="store_true", help="run no bench: load, print the addresses and wait for Ctrl-C")
    add("bench", nargs="*", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.one_of > 1:
        options.nodes = 2
        options.bench += ["--one-of", str(options.one_of)]
    return options


def main() -> int:
    options = parse()
    with Deployment(setup_from(options)) as deployment:
        if options.players:
            prepare(deployment, "load", ["--players", str(options.players), *options.load_args], options.quiet)
        if options.serve:
            print(f"ready {deployment.endpoints}", *(f"{m.name}={m.pid}" for m in deployment.members), flush=True)
        while options.serve:
            deployment.check_alive()
            time.sleep(1)
        outcome = measure(deployment, options.bench, options.at, options.down, options.quiet)
    if options.json:
        options.json.write_text(json.dumps(outcome.as_json()))
    print(outcome.text, end="")
    print(*outcome.events, *outcome.usage, f"the first node keeps {outcome.disk_mb:.0f} MB on disk", sep="\n")
    result = outcome.report["result"]
    rate = result["achieved_rate"] / (1 if options.one_of > 1 else len(result["nodes"]))
    print(
        f"the first node: {lines.latency(next(iter(result['nodes'].values())))}; {lines.cost(outcome.usage[0], rate)}"
    )
    print(f"figure: {outcome.figure:.0f} ops/s")
    return 0 if outcome.right else FOUND_WRONG


if __name__ == "__main__":
    run_main(main)
