"""Plays clients against running nodes and records what they see. Somebody else makes the faults.

After --seconds, or on SIGINT or SIGTERM, it stops writing, waits for every node to serve, and records what each
holds. It writes only keys of its own, under a random prefix, and leaves them there.
"""

import argparse
import asyncio
import json
import re
import signal
from contextlib import closing
from pathlib import Path
from typing import Any, Optional, Sequence

from .connection import LOCAL_READER, Command, Connection, ask_anew
from .events import Digest, Final, Span, Writer, now
from .ledgers import read_whole, tokens_of
from .workload import Workload

TICK_S = 0.01
WITNESS_EVERY_S = 0.05
DIGEST_EVERY_S = 15
# They show whether the stories reach the rarer paths.
COUNTS = (
    "passed_reads",
    "repeated_reads",
    "snapshot_reads",
    "pinned_reads",
    "sliced_writes",
    "bounced_writes",
    "heavy_writes",
    "snapshots_installed",
)


class Recorder:
    def __init__(self, options: argparse.Namespace, record: Writer):
        self._options = options
        self._nodes: list[str] = options.nodes.split(",")
        self._password = options.password_file.read_text().strip() if options.password_file else None
        self._record = record
        strict_addresses = dict(zip(self._nodes, options.strict.split(","), strict=True)) if options.strict else {}
        self._workload = Workload(self._nodes, strict_addresses, self._password, record, options.seed, options.boost)

    async def run(self) -> None:
        stop, loop = asyncio.Event(), asyncio.get_running_loop()
        loop.call_later(self._options.seconds, stop.set)
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, stop.set)
        await self._workload.prepare()
        async with asyncio.TaskGroup() as group:
            watchers = [self._pulse(), self._sample_digests(), *map(self._witness, self._nodes)]
            watchers += [self._workload.deliveries.listen(node, self._password, self._record) for node in self._nodes]
            watchers += map(self._workload.keep_cache, self._nodes)
            tasks = [group.create_task(watcher) for watcher in watchers]
            print("recording", flush=True)
            await self._play(stop)
            await self._finish()
            for task in tasks:
                task.cancel()

    async def _play(self, stop: asyncio.Event) -> None:
        async with asyncio.TaskGroup() as stories:
            while not stop.is_set():
                for _ in range(max(1, round(self._options.rate * TICK_S))):
                    stories.create_task(self._workload.any_story())
                await asyncio.sleep(TICK_S)

    async def _pulse(self) -> None:
        while True:
            due = now() + TICK_S
            await asyncio.sleep(TICK_S)
            if now() > due + TICK_S:
                self._record.add(Span("stalled", due, now()))

    async def _witness(self, node: str) -> None:
        """INFO answers in every state, so it tells a node that is dead or stopped from one that misbehaves."""
        while True:
            asked = opened = lived = now()
            counts: dict[str, int] = {}
            outages = "0"
            still = Span("still", asked, asked, [node])
            try:
                with closing(await Connection.open(node, self._password)) as connection:
                    opened = now()
                    while True:
                        info = dict(re.findall(r"(\w+):(\d+)", (await connection.ask([("INFO", "lockstep")], 30))[0]))
                        counts = {name: max(counts.get(name, 0), int(info.get(name, 0))) for name in COUNTS}
                        if info.get("applied_operations", "") != still.note:
                            if still.end > still.start + 2 * WITNESS_EVERY_S:
                                self._record.add(still)
                            still = Span("still", now(), now(), [node], info.get("applied_operations", ""))
                        if info.get("out_of_service_checks", "0") != outages:
                            outages = info["out_of_service_checks"]
                            self._record.add(Span("unserved", lived, now(), [node]))
                        still.end = lived = asked
                        if now() > asked + WITNESS_EVERY_S:
                            self._record.add(Span("silent", asked - WITNESS_EVERY_S, now(), [node]))
                        await asyncio.sleep(WITNESS_EVERY_S)
                        asked = now()
            except OSError:
                await asyncio.sleep(WITNESS_EVERY_S)
                self._record.add(Span("silent", asked - WITNESS_EVERY_S, now(), [node]))
            finally:
                if lived > opened:
                    self._record.add(Span("alive", opened, lived, [node], json.dumps(counts)))

    async def _ask(self, node: str, commands: Sequence[Command]) -> list[Any]:
        return await ask_anew(node, self._password, commands, self._options.settle)

    async def _digest(self, node: str) -> str:
        replies = await self._ask(node, [("STRICT", "EXISTS", "any key"), ("LOCKSTEP", "DIGEST")])
        if not replies:
            return ""
        self._record.add(Digest(node, *replies[1]))
        return str(replies[1][1])

    async def _sample_digests(self) -> None:
        while True:
            await asyncio.sleep(DIGEST_EVERY_S)
            await asyncio.gather(*map(self._digest, self._nodes))

    async def _ledgers(self, node: str, keys: list[str], deadline: float) -> Optional[dict[str, list[str]]]:
        ledgers: dict[str, list[str]] = {}
        while part := keys[len(ledgers) : len(ledgers) + 200]:
            if replies := await self._ask(node, [read_whole(key) for key in part]):
                ledgers.update(zip(part, map(tokens_of, replies)))
            elif now() > deadline:
                return None
            else:
                await asyncio.sleep(0.2)
        return ledgers

    async def _finish(self) -> None:
        keys, deadline = sorted(self._workload.written), now() + self._options.settle
        # A node that has only just come back may still hold writes in doubt. Let them land first.
        await asyncio.gather(*(self._ledgers(node, keys[:1], deadline) for node in self._nodes))
        await asyncio.sleep(2)
        await self._workload.deliveries.drain(deadline)
        contents = await asyncio.gather(*(self._ledgers(node, keys, deadline) for node in self._nodes))
        # Other clients' keys may be expiring, so digests taken a moment apart can differ.
        while True:
            digests = await asyncio.gather(*map(self._digest, self._nodes))
            if (all(digests) and len(set(digests)) == 1) or now() > deadline:
                break
            await asyncio.sleep(0.2)
        for final in map(Final, self._nodes, contents, digests):
            self._record.add(final)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m history.record", description=__doc__)
    parser.add_argument("--nodes", required=True, metavar="HOST:PORT,...", help="the nodes' client addresses")
    parser.add_argument("--out", required=True, type=Path, help="the record to write")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rate", type=int, default=600, help="stories a second, of about two calls each")
    parser.add_argument("--settle", type=float, default=90, help="seconds to wait at the end for all nodes to agree")
    parser.add_argument("--boost", type=float, default=1, help="multiplies the share of large and costly calls")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--password-file", type=Path, help="holds only the password")
    parser.add_argument(
        "--strict",
        metavar="HOST:PORT,...",
        help=f"the nodes' strict ports, where the user `{LOCAL_READER}` has `local-reads` and the same password",
    )
    options = parser.parse_args()
    with closing(Writer(options.out)) as record:
        asyncio.run(Recorder(options, record).run())


if __name__ == "__main__":
    main()
