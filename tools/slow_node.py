#!/usr/bin/env python3
"""Slows one node of three, loads the other two, and prints what a writer on each node sees. Example:

  tools/slow_node.py --dir /dev/shm/slow --no-cgroup --cores 0-11 --replica-cores 1 game:0.33 bulk:0.7

A case is a load and the share of each 10 ms in which the last node runs. `game` is 100,000 writes a second whatever
comes, and `bulk` is pipelines as fast as they are answered. A line has the load's rate, the p99 of the others' writers,
and for the slow node's writer the same, with the time at which it was first told to go elsewhere.
"""

import argparse
import json
import shlex
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from rig.measure import prepare
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import Deployment, send

LOADS = {
    "game": "--multiplexed --connections 4 --write-share 0.9 --rate 110000",
    "bulk": "--only custom --write 'HINCRBY k{any:100000} f{any:10} 1' --pipeline 256 --connections 4",
}
PERIOD_S = 0.01
WRITE_PERIOD_S = 0.02


@dataclass
class Seen:
    times_ms: list[float] = field(default_factory=list)
    errors: int = 0
    sent_away_s: float | None = None

    @property
    def p99_ms(self) -> float:
        return sorted(self.times_ms)[len(self.times_ms) * 99 // 100]


def write_until(stop: threading.Event, port: int) -> Seen:
    seen, began = Seen(), time.monotonic()
    while seen.sent_away_s is None and not stop.wait(WRITE_PERIOD_S):
        sent = time.monotonic()
        reply = send(port, "INCR bystander")
        seen.times_ms.append((time.monotonic() - sent) * 1e3)
        if reply.startswith("-LOADING"):
            seen.sent_away_s = time.monotonic() - began
        elif reply.startswith("-"):
            seen.errors += 1
    return seen


def ration_until(stop: threading.Event, deployment: Deployment, share: float) -> None:
    while share < 1 and not stop.wait(PERIOD_S * share):
        deployment.nodes[-1].signal(signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - share))
        deployment.nodes[-1].signal(signal.SIGCONT)


def run_case(deployment: Deployment, load: str, share: float, seconds: int) -> str:
    prepare(deployment, "load", ["--players", "10000"], quiet=True)
    ports, stop = deployment.ports, threading.Event()
    flags = f"{LOADS[load]} --seconds {seconds} --warm-up 0 --no-digests --verify nothing"
    with ThreadPoolExecutor() as pool:
        rationing = pool.submit(ration_until, stop, deployment, share)
        writers = [pool.submit(write_until, stop, port) for port in ports]
        deployment.ports = ports[:-1]
        report = deployment.directory / "report.json"
        try:
            prepare(deployment, "run", ["--json", str(report), *shlex.split(flags)], quiet=True)
        finally:
            stop.set()
        rationing.result()
    *others, slow = (writer.result() for writer in writers)
    result = json.loads(report.read_text())["result"]
    away = "stays" if slow.sent_away_s is None else f"sent away at {slow.sent_away_s:.1f} s"
    return (
        f"{load}:{share} {result['achieved_rate'] / 1e3:.0f}k, {result['failed']} failed; "
        f"others p99 {max(each.p99_ms for each in others):.0f} ms; slow {slow.p99_ms:.0f}, {slow.errors} errors, {away}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    parser.add_argument("cases", nargs="+", metavar="LOAD:SHARE")
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    for case in options.cases:
        load, _, share = case.partition(":")
        with Deployment(replace(setup_from(options), nodes=3, fresh=True)) as deployment:
            print(run_case(deployment, load, float(share), options.seconds), flush=True)
    return 0


if __name__ == "__main__":
    run_main(main)
