"""Starts a cluster on this machine, loads more data than its memory holds, makes faults while the recorder and the
benchmark run, and checks the record. Exits with 1 if a promise was broken. The records and logs stay in --dir."""

import argparse
import asyncio
import math
import os
import random
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from harness import Process, lockstep, wait_until

from . import network
from .check import check_files
from .connection import Connection
from .events import Span, Writer, now
from .faults import Faults
from .testbed import Testbed

RECORD = "record.jsonl"
WRONG_DATA = 3
INSIDE = "--in-private-network"


def _play_game(options: argparse.Namespace, nodes: list[str], stop: threading.Event) -> None:
    """In short runs, since a run gives its verdict at its end. One that begins during a fault may not start at all."""
    mix = ["--rate", options.load, "--write-share", 0.3, "--cold-share", 0.5, "--connections", 16]
    finished = 0
    while not stop.wait(0.1):
        style = ["--multiplexed"] if finished % 2 == 0 else []
        run = lockstep("bench", "run", *nodes, *mix, *style, "--seconds", 8, "--warm-up", 0, "--verify", "nothing")
        assert run.returncode != WRONG_DATA, f"the benchmark got wrong answers: {run.stdout}{run.stderr}"
        finished += run.returncode == 0
    assert finished, "the benchmark never ran"


def _keep_full(bed: Testbed, stop: threading.Event, filled: threading.Event) -> None:
    """Fills the cluster until it refuses, and then frees a little, over and over."""
    bed.kept_full = True
    bed.spans.append(Span("full", now(), math.inf))
    pieces, ballast = 0, os.urandom(100_000).hex()

    async def ask(*command: object) -> str:
        node = random.choice(bed.nodes)
        with suppress(OSError), closing(await Connection.open(node.address, bed.password)) as connection:
            return str((await connection.ask([command], 2))[0])
        return ""

    while not stop.is_set():
        reply = asyncio.run(ask("SET", f"filling{pieces}", ballast))
        pieces += reply == "OK"
        if not reply.startswith("OOM"):
            continue
        filled.set()
        stop.wait(random.random())
        if pieces > 2 and asyncio.run(ask("DEL", f"filling{pieces - 1}", f"filling{pieces - 2}")).isdigit():
            pieces -= 2
            stop.wait(random.random())
    for piece in range(max(0, pieces - 20), pieces + 1):  # The benchmark's last check writes too.
        asyncio.run(ask("DEL", f"filling{piece}"))


def _strike_under_load(options: argparse.Namespace, bed: Testbed) -> None:
    nodes = ["--nodes", ",".join(node.address for node in bed.nodes), "--password-file", str(bed.password_file)]
    lockstep("bench", "load", *nodes, "--players", options.players, check=True, timeout=600)
    record = ["-m", "history.record", *nodes, "--out", options.dir / RECORD, "--seed", options.seed]
    record += ["--boost", options.boost, "--strict", ",".join(node.strict_address for node in bed.nodes)]
    faults, stop, filled = Faults(bed, options.seed), threading.Event(), threading.Event()
    with Process([sys.executable, *record, "--seconds", 86400], options.dir / "recorder.log") as recorder:
        with ThreadPoolExecutor() as pool:
            game = pool.submit(_play_game, options, nodes, stop)
            try:
                wait_until(lambda: "recording" in recorder.output(), "the recorder to start")
                filling = pool.submit(_keep_full, bed, stop, filled) if options.full else game
                assert not options.full or filled.wait(300), "the cluster did not fill: give a smaller --disk"
                for fault in (fault for _ in range(options.rounds or 1) for fault in faults.draw(options.rounds > 0)):
                    if not options.only or fault.__name__ in options.only.split(","):
                        print(f"{now():.3f} {fault.__name__}", flush=True)
                        faults.strike(fault)
            finally:
                stop.set()
                recorder.signal(signal.SIGTERM)
                assert recorder.wait(300) == 0, recorder.output()
    game.result()
    filling.result()
    verdict = lockstep("bench", "verify", *nodes, timeout=600)
    assert verdict.returncode == 0, f"the benchmark's data is wrong: {verdict.stdout}{verdict.stderr}"
    bed.check_alive()
    bed.check_repairs()
    bed.check_disk_use()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m history.run", description=__doc__)
    parser.add_argument("--dir", required=True, type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults; timing still differs from run to run")
    parser.add_argument("--rounds", type=int, default=0, help="of every fault; with 0, one fault of each kind")
    parser.add_argument("--only", metavar="FAULT,...", help="names from faults.py")
    parser.add_argument("--logs", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=3, help="over 16 makes relays")
    parser.add_argument("--node-flags", type=str.split, default="--cache 4mb")
    # Gains checks of OOM and of a full disk; not measured. Off, as many writes are then refused. Turn it on after a
    # change to capacity (journal/bugs/full-history-run-was-not-full.md).
    parser.add_argument("--full", action="store_true", help="keeps the cluster at its capacity; give a small --disk")
    parser.add_argument("--cgroup-mb", type=int, help="runs each node in a memory cgroup of this size")
    parser.add_argument("--cores", type=int, help="holds each node to this many, which decides what its threads do")
    # Gains checks of expiry beside a wrong clock; not measured. Off, as a jump can stop writes while a replica is down.
    # Turn it on after a change to the log's time (journal/bugs/one-wrong-clock-expires-keys.md).
    parser.add_argument("--wrong-clock", action="store_true", help="one replica's clocks jump, all through the faults")
    parser.add_argument("--sync-ms", type=int, help="added to the replicas' syncs, so more reads lie between writes")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True, help="between the members")
    parser.add_argument("--players", type=int, default=15000, help="about 3 KB each")
    parser.add_argument("--load", type=int, default=2000, help="the benchmark's operations a second")
    parser.add_argument("--boost", type=float, default=1, help="multiplies the recorder's large and costly calls")
    parser.add_argument(INSIDE, action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_private_network:
        if network.available():
            os.execvp(network.PRIVATE[0], [*network.PRIVATE, *sys.orig_argv, INSIDE])
        print("no network namespaces can be made here, so the network is never cut")
    options.dir.mkdir(parents=True)
    record = options.dir / RECORD
    with ExitStack() as stack:
        cuts = stack.enter_context(closing(network.Network(options.dir))) if options.in_private_network else None
        bed = stack.enter_context(
            closing(Testbed(options.dir, cuts, options.logs, options.nodes, options.node_flags, options.tls))
        )
        try:
            if options.cgroup_mb:
                bed.confine_nodes(options.cgroup_mb << 20)
            if options.cores:
                bed.pin_nodes(options.cores)
            if options.sync_ms:
                bed.slow_down_log(options.sync_ms)
            if options.wrong_clock:
                bed.derange_a_clock(options.seed)
            bed.form()
            _strike_under_load(options, bed)
        finally:
            with closing(Writer(options.dir / "faults.jsonl")) as faults:
                for span in bed.spans:
                    faults.add(span)
            # Also after a crash or a stall, since the record may say why.
            kept = record.exists() and check_files(record, options.dir / "faults.jsonl")
    sys.exit(0 if kept else 1)


if __name__ == "__main__":
    main()
