#!/usr/bin/env python3
"""One machine's part in a stand-in that spans many. Give every machine the same command, with its own --index.

Its place in --hosts gives a machine its role: the log replicas come first, then the data nodes, and the rest generate
load. A machine on which a command has nothing to do exits at once. Without --secret-file, use a closed network.

  tools/machine.py --dir DIR --hosts a,b,c,d,e,f,g,h --nodes 3 --index I serve &
  tools/machine.py --dir DIR --hosts a,b,c,d,e,f,g,h --nodes 3 --index I bench -- load --name load1
  tools/machine.py --dir DIR --hosts a,b,c,d,e,f,g,h --nodes 3 --index I bench -- run --name run1 --search

`serve` runs the member until it is interrupted, and prints what it uses. Every generator prints the whole result.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Callable

from rig.member import Member
from rig.options import add_member_flags, core_list, run_main
from rig.systems import RigError, form_once, node_command, replica_command

USAGE_PERIOD_S = 10
FORM_TRIES = 10


def make_parser(description: str, commands: tuple[str, ...]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_member_flags(parser)
    add = parser.add_argument
    add("--hosts", type=lambda text: text.replace(",", " ").split(), required=True, help="all the machines' names")
    add("--index", type=int, required=True, help="this machine's place in --hosts, from 0")
    add("--nodes", type=int, default=12, help="data nodes")
    add("--cores", type=core_list, default=[], help="pin the member to these, such as 0-1")
    add("--beside", type=core_list, default=[], help="each node's machine makes its own load, on these cores")
    add("--zone", default="", help="this machine's")
    add("--secret-file", help="the members' secret; give clients' passwords and TLS in --server-args and to the bench")
    add("command", choices=commands)
    add("bench", nargs="*", help=argparse.SUPPRESS)
    return parser


def parse(parser: argparse.ArgumentParser) -> argparse.Namespace:
    options = parser.parse_intermixed_args()
    if not 0 <= options.index < len(options.hosts) or options.replicas + options.nodes > len(options.hosts):
        parser.error("--hosts is too short for --index, or for --replicas and --nodes")
    return options


def port_of(options: argparse.Namespace, index: int) -> int:
    """The first of a member's three ports. A host that is named again runs another member, on the next three."""
    return int(options.port + 3 * options.hosts[:index].count(options.hosts[index]))


def address_of(options: argparse.Namespace, index: int, offset: int = 0) -> str:
    return f"{options.hosts[index]}:{port_of(options, index) + offset}"


def replica_addresses(options: argparse.Namespace) -> list[str]:
    return [address_of(options, index, 2) for index in range(options.replicas)]


def secret_flags(options: argparse.Namespace) -> list[str]:
    return ["--secret-file", options.secret_file] if options.secret_file else ["--no-auth"]


def make_member(options: argparse.Namespace, *flags: str) -> Member:
    replicas, port = replica_addresses(options), port_of(options, options.index)
    if options.index < options.replicas:
        directory, memory_mb = options.directory / f"log{options.index}", 256
        command = replica_command(options.binary, directory, f"0.0.0.0:{port + 2}", replicas, options.retain)
    else:
        directory, memory_mb = options.directory / f"node{options.index - options.replicas}", options.memory_mb
        command = node_command(options.binary, directory, f"0.0.0.0:{port}", f"0.0.0.0:{port + 1}", replicas, memory_mb)
        command += options.server_args
    command += ["--advertise", options.hosts[options.index], *secret_flags(options), *flags]
    command += ["--zone", options.zone] if options.zone else []
    return Member(directory, command, options.cores, memory_mb if options.capped else 0)


def form(options: argparse.Namespace) -> None:
    """The other machines may start later than this one."""
    for _ in range(FORM_TRIES):
        try:
            return form_once(options.binary, options.directory, replica_addresses(options), secret_flags(options))
        except RigError as error:
            print(f"not formed: {error}", flush=True)


def supervise(options: argparse.Namespace, member: Member, on_start: Callable[[], object] = lambda: None) -> int:
    try:
        member.start()
        on_start()
        print(f"{member.name} is process {member.pid}, and logs to {member.log}", flush=True)
        if options.index == 0:
            form(options)
        while not (death := member.death()):
            member.meter.reset()
            member.meter.sample(member.pid)
            time.sleep(USAGE_PERIOD_S)
            member.meter.sample(member.pid)
            print(time.strftime("%T"), member.usage(), flush=True)
        raise RigError(death)
    finally:
        member.close()


def bench(options: argparse.Namespace) -> int:
    members = options.replicas + options.nodes
    nodes = ",".join(address_of(options, index) for index in range(options.replicas, members))
    verb, *args = options.bench or ["run"]
    part, parts = options.index - members, len(options.hosts) - members
    if options.beside:
        os.sched_setaffinity(0, options.beside)
        part, parts = options.index - options.replicas, options.nodes
        args += ["--home", str(part), "--spin"] if verb == "run" else []
    command = [str(options.binary), "bench", verb, "--nodes", nodes, "--threads", str(len(os.sched_getaffinity(0)))]
    command += ["--part", str(part), "--parts", str(parts)]
    return subprocess.run(command + args).returncode


def main() -> int:
    options = parse(make_parser(__doc__, ("serve", "bench")))
    is_member = options.index < options.replicas + options.nodes
    if options.command == "serve":
        return supervise(options, make_member(options)) if is_member else 0
    generates = is_member and options.index >= options.replicas if options.beside else not is_member
    return bench(options) if generates else 0


if __name__ == "__main__":
    run_main(main)
