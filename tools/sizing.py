#!/usr/bin/env python3
"""Measures, on this machine, what grows with the data: the index, the disk, a restart, a new node and a catch-up.

A copy takes 2.8 KB a player and what merges need. Each donor has one, and the new node another. The donors play the
game while they give. Give a node memory in step with the players:

  tools/sizing.py --dir data/sizing --players 10000000 --memory-mb 2560 --server-args '--disk 80gb'
"""

import argparse
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from rig.measure import measure, prepare
from rig.member import Member
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import HOST, Deployment, RigError, node_command, send

RECORDS_PER_PLAYER = 8
GAME_RATE, GAME_S = 20_000, 8
UNCHECKED = ["--verify", "nothing", "--no-digests"]


def figures(port: int) -> dict[str, str]:
    try:
        return dict(line.split(":", 1) for line in send(port, "INFO lockstep").splitlines() if ":" in line)
    except OSError:
        return {}


def megabytes(port: int, name: str) -> str:
    return f"{name} {int(figures(port)[name]) / 1e6:.1f} MB"


def start(member: Member, port: int) -> str:
    began = time.monotonic()
    member.start()
    while figures(port).get("state") != "serving":
        if death := member.death():
            raise RigError(death)
        time.sleep(0.01)
    return f"serves after {time.monotonic() - began:.2f} s"


def stop(member: Member) -> str:
    began = time.monotonic()
    member.signal(signal.SIGTERM)
    member.reap()
    return f"makes a checkpoint and stops in {time.monotonic() - began:.2f} s"


def play(deployment: Deployment) -> str:
    flags = ["--rate", str(GAME_RATE), "--seconds", str(GAME_S), "--warm-up", "1", *UNCHECKED]
    result = measure(deployment, flags, [], quiet=True).report["result"]
    return f"{result['reads']['p99_ms']:.1f}/{result['writes']['p99_ms']:.1f}"


def copy(deployment: Deployment, newcomer: Member, port: int) -> str:
    before, during = [play(deployment) for _ in range(2)][-1], []
    with ThreadPoolExecutor() as pool:
        started = pool.submit(start, newcomer, port)
        while not started.done():
            during.append(play(deployment))
    return (
        f"{started.result()}, {megabytes(port, 'snapshot_bytes_received')}; "
        f"the donors' read/write p99 in ms was {before}, and then {' '.join(during)}"
    )


def grow(deployment: Deployment, players: int, alone: bool) -> None:
    setup, first = deployment.setup, deployment.nodes[0]
    replicas = [f"{HOST}:{setup.port + 2 * setup.nodes + i}" for i in range(setup.replicas)]
    port = setup.port + 2 * setup.nodes + setup.replicas
    peer, directory = f"{HOST}:{port + 1}", deployment.directory / "newcomer"
    command = node_command(setup.binary, directory, f"{HOST}:{port}", peer, replicas, setup.memory_mb)
    newcomer = Member(directory, command + setup.server_args, [], setup.memory_mb if setup.capped else 0)

    began = time.monotonic()
    prepare(deployment, "load", ["--players", str(players)], True)
    sizes = [megabytes(setup.port, name) for name in ("stored_bytes", "disk_bytes", "store_memory_bytes")]
    print(f"loaded in {time.monotonic() - began:.0f} s:", ", ".join(sizes), flush=True)
    with closing(newcomer):
        if not alone:
            print("an empty node", copy(deployment, newcomer, port), flush=True)
            stop(newcomer)
            removal = [str(setup.binary), "remove-node", peer, "--force", "--log", ",".join(replicas)]
            subprocess.run(removal, check=True, capture_output=True)  # or the log would be kept for it

        ballast = ["--only", "custom", "--write", "SET ballast{any:10} {bytes:20000}", "--operations", "40000"]
        prepare(deployment, "run", ballast + UNCHECKED, True)
        anyone = ["--write-share", "1", "--cold-write-share", "1"]
        prepare(
            deployment, "run", [*anyone, "--operations", str(players * RECORDS_PER_PLAYER // 100), *UNCHECKED], True
        )
        print("after those writes, a node", stop(first), "and", start(first, setup.port), flush=True)
        if not alone:
            print("with one write for every 100 keys, an old copy", copy(deployment, newcomer, port), flush=True)
    print("at the end:", *(megabytes(setup.port, name) for name in ("disk_bytes", "store_memory_bytes")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    parser.add_argument("--players", type=int, default=1_000_000)
    # Gains a shorter run; not measured, and with no journal entry. Off, as catching up is part of sizing. Turn it on
    # when only one node's figures matter.
    parser.add_argument("--alone", action="store_true", help="leave out the new node and the catch-up")
    parser.add_argument("--donors", dest="nodes", type=int, default=1, help="nodes that hold the data from the start")
    parser.set_defaults(fresh=True)
    options = parser.parse_args()
    with Deployment(setup_from(options)) as deployment:
        grow(deployment, options.players, options.alone)
    return 0


if __name__ == "__main__":
    run_main(main)
