"""Prints what became of each library's work through some events. See README.md."""

import argparse
import contextlib
import fnmatch
import shlex
import sys
import tempfile
from pathlib import Path

from .installed import Library, libraries
from .servers import WAYS, Lockstep, Valkey
from .trial import Trial, rows

SERVERS = {"lockstep": Lockstep, "valkey": Valkey}
COUNTS = "swaps pipelines unguarded vanished doubled_swaps doubled_pipelines".split()
COUNTS += "stale_reads wrong_scans heard_twice".split()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m libraries", description=__doc__)
    parser.add_argument("server", choices=SERVERS)
    parser.add_argument("way", choices=WAYS)
    parser.add_argument("events", nargs="+", choices=Trial.EVENTS)
    parser.add_argument("--rounds", type=int, default=1, help="how often the events are repeated")
    parser.add_argument("--only", default="*", help="a pattern for the libraries' names")
    parser.add_argument("--driver", action="append", default=[], metavar="NAME=COMMAND", help="one more library")
    parser.add_argument("--timeout-ms", type=int, default=0, help="the libraries' socket timeout, if not their default")
    parser.add_argument("--patience", type=float, default=10, help="seconds to wait for the workers after an event")
    parser.add_argument("--errors", action="store_true", help="also print the commonest errors")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    more = [Library(name, shlex.split(command)) for name, command in (one.split("=", 1) for one in arguments.driver)]
    chosen = [library for library in [*libraries(), *more] if fnmatch.fnmatch(library.name, arguments.only)]
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(sys.stderr):
        with contextlib.closing(SERVERS[arguments.server](Path(directory), arguments.way)) as servers:
            trial = Trial(servers, chosen, arguments.timeout_ms, arguments.patience)
            results = trial.run(arguments.events * arguments.rounds)
    print("library", "event", *COUNTS, "longest_wait_s", "stuck", sep="\t")
    for library, event, tally in rows(results):
        counts = [getattr(tally, name) for name in COUNTS]
        print(library, event, *counts, f"{tally.longest_wait_s:.1f}", ",".join(sorted(tally.stuck)) or "-", sep="\t")
        for error, count in tally.errors.most_common(4 if arguments.errors else 0):
            print(f"# {count} x {error}")


main()
