"""Counts the writes that a kill leaves done but unconfirmed, which a library that resends doubles. See README.md."""

import argparse
import contextlib
import itertools
import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable, Iterator

from harness import Client, Cluster, Error, Process, RedisServer, wait_until
from harness.slow_disk import slow_syncs

CLIENTS = 40
WRITES_A_SECOND = 1250


@dataclass
class Target:
    process: Process
    port: int
    recover: Callable[[], set[bytes]]  # starts it again, and returns the writes that have outlasted the kill
    waits_for_replica: bool = False


@dataclass
class Round:
    confirmed: set[bytes] = field(default_factory=set)
    seconds: list[float] = field(default_factory=list)


@contextlib.contextmanager
def lockstep_target(directory: Path, slow_disk: list[str]) -> Iterator[Target]:
    with contextlib.closing(Cluster(directory)) as cluster:
        for replica in cluster.logs:
            replica.command[:0] = slow_disk
        cluster.form()
        node = cluster.nodes[0]

        def recover() -> set[bytes]:
            node.start()
            node.wait_for("serving")
            return set(node.client()("SMEMBERS", "writes"))

        yield Target(node, node.strict_port, recover)


@contextlib.contextmanager
def valkey_target(directory: Path, slow_disk: list[str], kind: str) -> Iterator[Target]:
    flags = ["--appendonly", "yes", "--appendfsync", "everysec" if kind == "valkey" else "always"]
    primary = RedisServer(directory / "primary", [*flags, "--repl-diskless-sync-delay", 0])
    names = [] if kind == "valkey-alone" else ["first", "second"]
    replicas = [RedisServer(directory / name, [*flags, "--replicaof", "127.0.0.1", primary.port]) for name in names]

    def wait_for_replicas() -> None:
        with primary.client() as client:
            client("INCR", "starts")
            wait_until(lambda: list(client("WAITAOF", 1, len(replicas), 100)) == [1, len(replicas)])

    def recover() -> set[bytes]:
        copies = [set(replica.client()("SMEMBERS", "writes")) for replica in replicas]
        primary.start()
        wait_for_replicas()
        return max(copies or [set(primary.client()("SMEMBERS", "writes"))], key=len)  # as a failover would choose

    with contextlib.ExitStack() as running:
        for server in primary, *replicas:
            server.command[:0] = slow_disk
            running.enter_context(server)
        wait_for_replicas()
        yield Target(primary, primary.port, recover, waits_for_replica=kind == "valkey-waitaof")


def write_until_killed(target: Target, name: int, result: Round) -> None:
    wait = [("WAITAOF", 1, 1, 0)] if target.waits_for_replica else []
    with contextlib.suppress(ConnectionError), Client(target.port) as client:
        due = time.monotonic()
        for number in itertools.count():
            due += random.expovariate(WRITES_A_SECOND / CLIENTS)
            time.sleep(max(due - time.monotonic(), 0))
            member, sent = b"%d-%d" % (name, number), time.monotonic()
            if not any(isinstance(reply, Error) for reply in client.pipeline([("SADD", "writes", member), *wait])):
                result.confirmed.add(member)
                result.seconds.append(time.monotonic() - sent)


def measure(target: Target, kills: int) -> str:
    unconfirmed, lost, seconds = [], 0, []
    for _ in range(kills):
        Client(target.port)("DEL", "writes")
        result = Round()
        with ThreadPoolExecutor(CLIENTS) as pool:
            writers = [pool.submit(write_until_killed, target, name, result) for name in range(CLIENTS)]
            time.sleep(random.uniform(0.3, 0.4))
            target.process.kill()
        for writer in writers:
            writer.result()
        kept = target.recover()
        unconfirmed.append(len(kept - result.confirmed))
        lost += len(result.confirmed - kept)
        seconds += result.seconds
    error = statistics.stdev(unconfirmed) * kills**0.5
    return (
        f"{kills} kills: {sum(unconfirmed)} +- {error:.0f} writes done but unconfirmed, {lost} confirmed but lost. "
        f"{len(seconds)} were confirmed, in {statistics.median(seconds) * 1000:.1f} ms at the median"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m libraries.unanswered", description=__doc__)
    parser.add_argument("server", choices=["lockstep", "valkey", "valkey-alone", "valkey-synced", "valkey-waitaof"])
    parser.add_argument("--kills", type=int, default=200)
    parser.add_argument("--sync-ms", type=int, default=1, help="added to each sync")
    arguments = parser.parse_args()
    if arguments.kills < 2:
        parser.error("--kills must be at least 2")
    with tempfile.TemporaryDirectory() as name, contextlib.redirect_stdout(sys.stderr):
        directory, kind = Path(name), arguments.server
        disk = slow_syncs(directory, arguments.sync_ms)
        with lockstep_target(directory, disk) if kind == "lockstep" else valkey_target(directory, disk, kind) as target:
            report = measure(target, arguments.kills)
    print(report)


if __name__ == "__main__":
    main()
