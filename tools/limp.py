#!/usr/bin/env python3
"""The log alone, on this machine, while replicas freeze. It prints log_bench's result, and what each replica did.

  tools/limp.py --dir DIR --bench build/dev/log_bench --freeze leader -- --clients 12 --rate 50000

By default those replicas freeze for 30 ms in every 100, each at its own moments. With `--period-ms 0` they freeze once.
Packets and bytes are those of each replica's TCP connections, in the second half of the run.
"""

import argparse
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from rig.member import MIB, Member
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import Deployment

SETTLE_S = 1


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    add = parser.add_argument
    add("--bench", type=Path, required=True, help="log_bench, of the same commit as --binary")
    add("--freeze", choices=("none", "leader", "follower", "all"), default="none")
    # Gains the case in which no member is a better leader: a p99 of 39 ms, against 68 in turn (journal/limping.md).
    # Off, as machines seldom freeze in step. Turn it on with `--freeze all`, to see that the lead stays put.
    add("--together", action="store_true", help="freeze them at the same moments")
    add("--freeze-ms", type=int, default=30)
    add("--period-ms", type=int, default=100)
    add("--seconds", type=int, default=10, help="the first half is left out of the totals")
    add("bench_args", nargs="*", help=argparse.SUPPRESS)
    parser.set_defaults(nodes=0, fresh=True)
    return parser.parse_args()


def freeze(member: Member, options: argparse.Namespace, delay_s: float, done: threading.Event) -> None:
    due = time.monotonic() + delay_s
    while not done.wait(due - time.monotonic()):
        member.signal(signal.SIGSTOP)
        done.wait(options.freeze_ms / 1000)
        member.signal(signal.SIGCONT)
        due += options.period_ms / 1000 or 2 * options.seconds


def traffic(member: Member) -> Counter[tuple[str, str]]:
    """By connection and counter."""
    counts: Counter[tuple[str, str]] = Counter()
    for line in subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True).stdout.splitlines():
        if f"pid={member.pid}," in line:
            for name, count in re.findall(r" (bytes_sent|segs_out|segs_in):(\d+)", line):
                counts[" ".join(line.split()[3:5]), name] = int(count)
    return counts


def watch(replicas: list[Member], seconds: float) -> list[str]:
    began, before = time.monotonic(), [traffic(replica) for replica in replicas]
    for replica in replicas:
        replica.meter.sample(replica.pid)
    time.sleep(seconds)
    elapsed, lines = time.monotonic() - began, []
    for replica, earlier in zip(replicas, before):
        replica.meter.sample(replica.pid)
        rates: Counter[str] = Counter()
        for (_, name), count in (traffic(replica) - earlier).items():
            rates[name] += int(count / elapsed)
        lines.append(
            f"{replica.name}: {replica.usage().cores:.2f} cores, {rates['bytes_sent'] / MIB:.1f} MB/s out, "
            f"{rates['segs_out']} packets/s out and {rates['segs_in']} in"
        )
    return lines


def main() -> int:
    options = parse()
    with Deployment(setup_from(options)) as log:
        time.sleep(SETTLE_S)
        leader = log.leader()
        followers = [replica for replica in log.replicas if replica is not leader]
        frozen = {"leader": [leader], "follower": followers[:1], "all": log.replicas}.get(options.freeze, [])
        addresses = ",".join(f"127.0.0.1:{options.port + index}" for index in range(options.replicas))
        command = [options.bench, "--log", addresses, "--port", options.port + options.replicas]
        command += ["--seconds", options.seconds, "--warm-up", options.seconds // 2, *options.bench_args]
        done = threading.Event()
        first_s = SETTLE_S if options.period_ms else options.seconds * 0.6
        stagger_s = 0 if options.together else options.period_ms / 1000 / options.replicas
        freezers = [
            threading.Thread(target=freeze, args=(member, options, first_s + index * stagger_s, done))
            for index, member in enumerate(frozen)
        ]
        with subprocess.Popen(list(map(str, command))) as bench:
            try:
                for freezer in freezers:
                    freezer.start()
                time.sleep(options.seconds / 2)
                lines = watch(log.replicas, options.seconds / 2 - SETTLE_S)
                bench.wait()
            finally:
                done.set()
        for freezer in freezers:
            freezer.join()
        changes = sum(replica.log.read_text().count("leading in term") for replica in log.replicas) - 1
        print(*lines, f"{leader.name} led at first, and the leader changed {changes} times", sep="\n")
    return bench.returncode


if __name__ == "__main__":
    run_main(main)
