"""The command-line flags that say where and how a deployment runs, and a `main` that cleans up after any ending."""

import argparse
import resource
import shlex
import signal
import sys
from collections.abc import Callable
from dataclasses import fields
from pathlib import Path

from .systems import RigError, Setup


def core_list(text: str) -> list[int]:
    cores: list[int] = []
    for part in text.split(","):
        first, _, last = part.partition("-")
        cores += range(int(first), int(last or first) + 1)
    return cores


def add_member_flags(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", dest="directory", type=Path, required=True, help="for data and logs; loaded data is kept there")
    add("--binary", type=Path, default=Setup.binary, help="the lockstep program to measure")
    add("--port", type=int, default=Setup.port, help="the first of the ports to use")
    add("--replicas", type=int, default=Setup.replicas, help="log replicas")
    add("--memory-mb", type=int, default=Setup.memory_mb, help="for each node")
    # Gains a run without root, as for 200 processes in journal/scale.md; its effect was not measured. Off, as nothing
    # then holds a node to its memory. Turn it on where cgroups cannot be made.
    add("--no-cgroup", dest="capped", action="store_false", help="do not enforce memory, which needs root")
    add("--retain", default=Setup.retain, help="of the log")
    add("--server-args", type=shlex.split, default=[], metavar="'FLAGS'", help="more flags for each node or peer")


def add_machine_flags(parser: argparse.ArgumentParser) -> None:
    add_member_flags(parser)
    add = parser.add_argument
    add("--generator", type=Path, help="another lockstep program to run the bench with")
    add("--cores", type=core_list, default=[], help="such as 0-15: nodes first, then replicas, the rest for the bench")
    add("--node-cores", type=int, default=Setup.node_cores)
    add("--replica-cores", type=int, default=Setup.replica_cores, help="0 leaves them unpinned")
    add("--local-reads", action="store_true", help="use the ports that a Sentinel names, as a user with that rule")
    add("--sync-delay-us", type=int, default=0, help="added to each sync of a replica, to stand for a network")


def setup_from(options: argparse.Namespace) -> Setup:
    return Setup(**{each.name: getattr(options, each.name) for each in fields(Setup) if each.name in options})


def run_main(main: Callable[[], int]) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        sys.exit(main())
    except (RigError, OSError) as error:
        sys.exit(f"{Path(sys.argv[0]).name}: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
