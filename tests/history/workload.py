"""What the recorder's clients do. Each public coroutine is one short story, and many run at once."""

import asyncio
import itertools
import random
import uuid
from contextlib import closing, suppress
from dataclasses import replace
from typing import Awaitable, Iterator, Callable, Optional

from .connection import Command, Connection, Pool, Request, SharedConnection, ask_anew
from .deliveries import Deliveries
from .events import OK, Call, Writer, now
from .fixtures import Fixtures
from .ledgers import LOADED, TOKEN_BYTES, request_for

LEDGERS, HOT_LEDGERS, HOT_FOR_S = 3000, 6, 2
# For the ledgers that are written by loaded scripts: how many there are, their share of all keys drawn, and the forms
# of appends and of reads with their weights.
SPECIAL = {
    "large": (10, 0.006, {"large": 1}, {"plain": 1}),
    "blob": (40, 0.02, {"blob": 1}, {"blob": 1}),
    "wide": (3, 0.005, {"wide": 20, "heavy": 12, "excessive": 1}, {"hash": 1, "hash script": 2, "board": 2}),
}
SHARED_SHARE = 0.4
PAUSES_S = (0.001, 0.02, 0.3, 1, 2.2)
ONCE_DISORDER = 300
ONCE_LIFETIMES_S = (0.5, 2, 10, 60)
CACHED_KEYS, CACHE_EVERY_S = 10, 0.05


class Workload:
    def __init__(
        self,
        nodes: list[str],
        strict_addresses: dict[str, str],
        password: Optional[str],
        record: Writer,
        seed: int,
        boost: float,
    ):
        self.written: set[str] = set()
        self._nodes = nodes
        self._strict_addresses = strict_addresses
        self._boost = boost
        self._password = password
        self._record = record
        self._chance = random.Random(seed)
        self._run = uuid.uuid4().hex[:6]
        self._tokens = (f"{number:0{TOKEN_BYTES}}" for number in itertools.count(1))
        self._once_numbers = [self._shuffled_numbers(block) for block in (1, 1, 16, ONCE_DISORDER)]
        self._old_onces: list[Call] = []
        # Reads have connections of their own as well, so that they go on while writes hang.
        self._pools = {(node, reading): Pool(node, password) for node in nodes for reading in (False, True)}
        self._shared = {node: SharedConnection(node, password) for node in nodes}
        self.deliveries = Deliveries(self._send, self._chance)
        self._fixtures = Fixtures(f"{self._run}:fixed", self._chance)
        self._weights: dict[Callable[[], Awaitable[None]], float] = {
            self.plain_read: 40,
            self.single: 25,
            self.pipeline: 6,
            self.weave: 2,
            self.multiplex: 0.3,
            self.runs_of_reads: 0.8,
            self.pipeline_in_pieces: 1,
            self.read_late: 0.03 * boost,
            self.list_keys: 0.05 * boost,
            self.write_then_read: 8,
            self.write_then_log_in: 1 if strict_addresses else 0,
            self.watched: 5,
            self.once: 6,
            self.once_much_later: 1,
            self.carry_position: 2,
            self.wait_for_all: 0.5,
            self.glance: 3,
            self.hang_up: 0.5,
            self.lease: 1,
            self.deliveries.put: 2,
            self.deliveries.take: 2.5,
            self.deliveries.publish: 2,
        }

    async def prepare(self) -> None:
        """Only this once, so they must outlast every fault."""
        commands: list[Command] = [("SCRIPT", "LOAD", script) for script, _ in LOADED.values()]
        steps = [(self._nodes[0], [filling]) for filling in self._fixtures.fillings()]
        for node, step in steps + [(node, commands) for node in self._nodes]:
            while not await ask_anew(node, self._password, step, 5):
                await asyncio.sleep(0.2)

    async def keep_cache(self, node: str) -> None:
        """Until it is cancelled. What it holds, and has not been told to forget, is recorded as read from the node."""
        while True:
            with suppress(OSError), closing(await Connection.open(node, self._password)) as connection:
                if (await connection.ask([("HELLO", 3), ("CLIENT", "TRACKING", "ON")]))[1] == "OK":
                    await self._cache_reads(connection)
            await asyncio.sleep(0.1)

    async def any_story(self) -> None:
        await self._chance.choices(list(self._weights), list(self._weights.values()))[0]()

    async def plain_read(self) -> None:
        await self._send([request_for(self._read(strict=False))], reading=True)

    async def single(self) -> None:
        await self._send([request_for(self._any_call())])

    async def pipeline(self) -> None:
        await self._send([request_for(self._any_call()) for _ in range(self._chance.randint(2, 6))])

    async def weave(self) -> None:
        await self._send(self._woven())

    async def multiplex(self) -> None:
        """Keeps many calls under way on one connection, and sends each at a moment of its own."""
        if connection := await self._shared[self._chance.choice(self._nodes)].get():
            under_way = []
            for request in (request for _ in range(8) for request in self._woven()):
                under_way.append(asyncio.create_task(connection.run(self._record, [request])))
                await asyncio.sleep(self._chance.choice((0, 0, 0, 0.001)))
            await asyncio.gather(*under_way)

    async def runs_of_reads(self) -> None:
        """Long runs between appends. In half of them, a few reads are cold or large, or fail."""
        keys, requests = self._keys(3), []
        for length in self._chance.choices((2, 3, 8, 31, 32, 33, 40), k=self._chance.randint(1, 3)):
            trouble = self._chance.choice((0, 0, 0.05, 0.3))
            requests.append(request_for(self._append_to([self._chance.choice(keys)])))
            requests += (self._read_in_run(keys, self._chance.random() < trouble) for _ in range(length))
        last = self._append() if self._chance.random() < 0.3 else self._append_to(keys[:1])
        await self._send([*requests, request_for(last)])

    async def read_late(self) -> None:
        """As a library that sends a whole pipeline before it reads, here with more than the kernels' buffers hold."""
        key, padding = f"{self._run}:list-loud{self._chance.randrange(50)}", "." * 100_000
        steps = []
        for _ in range(self._chance.choice((20, 140))):
            calls = self._append_to([key], "loud"), self._read_of(key, strict=False)
            steps += [list(map(request_for, calls)), [Request(Call("glance", []), [("EXISTS", padding)])]]
        for request in itertools.chain(*steps):
            request.call.unread = True
        with suppress(OSError), closing(await self._connect()) as connection:
            await connection.run_unread(self._record, steps, self._chance.uniform(0, 3))

    async def list_keys(self) -> None:
        """The keys that it looks for are renamed again and again while it runs."""
        key = f"{self._run}:list-marked"
        with suppress(OSError), closing(await self._connect()) as connection:
            read = Call("read", [key], form="keys", strict=self._chance.random() < 0.3)
            listing = asyncio.create_task(connection.run(self._record, [request_for(read)]))
            for _ in range(20):
                await self._send([request_for(self._append_to([key], "mark"))])
                await asyncio.wait([listing], timeout=0.01)
            await listing

    async def pipeline_in_pieces(self) -> None:
        """Cut at any byte, and slow enough for an outage to begin or end in between."""
        cuts = {self._chance.random(): self._chance.choice(PAUSES_S) for _ in range(self._chance.randint(1, 3))}
        with suppress(OSError), closing(await self._connect()) as connection:
            await connection.run_in_pieces(self._record, self._woven(), cuts)

    async def write_then_read(self) -> None:
        """At once, on another connection: plainly from the same node, or strictly from any."""
        write = self._append()
        await self._send([request_for(write)])
        if write.outcome == OK:
            read = self._read_of(write.keys[0], strict=self._chance.random() < 0.5)
            await self._send([request_for(read)], None if read.strict else write.node, reading=True)

    async def write_then_log_in(self) -> None:
        """At any node, as a user with local reads, who then reads on for long enough to meet a fault."""
        write, node = self._append(), self._chance.choice(self._nodes)
        await self._send([request_for(write)])
        with suppress(OSError), closing(
            await Connection.open(node, self._password, self._strict_addresses[node])
        ) as to:
            for pause_s in (0, 0, *self._chance.choices(PAUSES_S, k=2), 0):
                reads = [self._read_of(write.keys[0], strict=False), self._read(strict=False)]
                await to.run(self._record, [request_for(replace(read, local=True)) for read in reads])
                await asyncio.sleep(pause_s)
                if to.closed:
                    break

    async def watched(self) -> None:
        keys = self._keys(2)
        pool = self._pools[self._chance.choice(self._nodes), False]
        if connection := await pool.take():
            with pool.lending(connection):
                await self._watch_and_append(connection, keys)

    async def once(self) -> None:
        """Races two copies, or not; resends until it is answered; then resends, or reuses the number."""
        client = self._chance.randrange(len(self._once_numbers))
        write = replace(self._append(), once_id=f"{self._run}-{client}", once_seq=next(self._once_numbers[client]))
        if self._chance.random() < 0.4:  # an id that is used no more, so this reply stays its latest
            write = replace(write, once_id=f"{self._run}-{write.token}", once_seq=self._chance.randint(1, 1000))
            if self._chance.random() < 0.5:
                write.once_until = now() + self._chance.choice(ONCE_LIFETIMES_S)
        for _ in range(10):
            copies = [replace(write) for _ in range(self._chance.randint(1, 2))]
            await asyncio.gather(*(self._send([request_for(c)], abandon=self._chance.random() < 0.05) for c in copies))
            if any(copy.outcome == OK for copy in copies):
                self._old_onces.append(write)
                again = self._chance.choice([replace(write), replace(write, kind="reuse", token=next(self._tokens))])
                await self._send([request_for(again)])
                return
            if any(copy.code == "STALESEQ" for copy in copies):
                return
            await asyncio.sleep(self._chance.random())

    async def once_much_later(self) -> None:
        if self._old_onces:
            await self._send([request_for(replace(self._chance.choice(self._old_onces[-6000:])))])

    async def carry_position(self) -> None:
        write, position = self._append(), Call("other", [])
        await self._send([request_for(write)])
        if write.outcome == OK:
            await self._send([Request(position, [("LOCKSTEP", "POSITION")])], write.node)
        if position.outcome == OK:
            wait = Call("other", [], form="awaiting")
            await self._send([Request(wait, [("LOCKSTEP", "AWAIT", position.values[0])])])
            if wait.outcome == OK:
                read = Call("read", write.keys[:1], form="await", basis=write.token)
                await self._send([request_for(read)], wait.node, reading=True)

    async def wait_for_all(self) -> None:
        write, wait, others = self._append(), Call("wait", []), len(self._nodes) - 1
        await self._send([request_for(write), Request(wait, [("WAIT", others, 300)])])
        if write.outcome == OK and wait.outcome == OK and wait.values[0] >= others:
            reads = {node: Call("read", write.keys[:1], form="await", basis=write.token) for node in self._nodes}
            await asyncio.gather(*(self._send([request_for(read)], node, reading=True) for node, read in reads.items()))

    async def glance(self) -> None:
        command = self._chance.choice([("PING",), ("DBSIZE",), ("RANDOMKEY",), ("SCAN", 0, "COUNT", 1)])
        await self._send([Request(Call("glance", []), [command], lambda _: [])], reading=True)

    async def hang_up(self) -> None:
        await self._send([request_for(self._append()) for _ in range(3)], abandon=True)

    async def lease(self) -> None:
        """Sets a key or a field with a lifetime, perhaps renews it at the last moment, and watches it go."""
        key, lifetime_ms = f"{self._run}:lease{next(self._tokens)}", self._chance.randint(500, 5000)
        form = self._chance.choice(["plain", "field"])
        holder = f"{self._run}:fields{self._chance.choice([0, 0, key])}"
        commands: dict[str, Command] = {
            "plain lease": ("SET", key, 1, "PX", lifetime_ms),
            "plain renew": ("PEXPIRE", key, 1000),
            "plain look": ("EXISTS", key),
            "field lease": ("HSETEX", holder, "PX", lifetime_ms, "FIELDS", 1, key, 1),
            "field renew": ("HPEXPIRE", holder, 1000, "FIELDS", 1, key),
            "field look": ("HEXISTS", holder, key),
        }
        lease = Call("lease", [key], form=form, lifetime=lifetime_ms / 1000)
        await self._send([Request(lease, [commands[f"{form} lease"]])])
        if not lease.outcome:
            return

        async def after(seconds: float, kind: str = "look") -> Call:
            await asyncio.sleep(lease.sent + lease.lifetime + seconds - now())
            call = Call(kind, [key], form=form, lifetime=1, strict=kind == "look" and self._chance.random() < 0.3)
            command = (*["STRICT"] * call.strict, *commands[f"{form} {kind}"])
            await self._send([Request(call, [command], lambda r: [int(r in (1, [1]))])], reading=kind == "look")
            return call

        async def chase() -> None:
            """The moment that one node shows it gone, asks others."""
            for _ in range(40):
                if (await after(-0.002)).values != [1]:
                    break
            await asyncio.gather(*(after(0) for _ in range(3)))

        looks = [after(seconds) for seconds in (-1, -0.4, -0.28, -0.01, 0, 0.005, 0.01, 0.05, 0.7, 2.1, 3.2, 6)]
        renewals = [after(self._chance.uniform(-0.05, 0.02), "renew")] if self._chance.random() < 0.4 else []
        await asyncio.gather(chase(), *looks, *renewals)

    async def _watch_and_append(self, connection: Connection, keys: list[str]) -> None:
        watch, read = Call("other", [], form="watching"), Call("read", keys[:1])
        await connection.run(self._record, [Request(watch, [("WATCH", keys[0])]), request_for(read)])
        if watch.outcome != OK or read.outcome != OK:
            connection.close()
            return
        self.written.update(keys)
        write = Call("append", keys, next(self._tokens), "watch", basis=read.values[0])
        await connection.run(self._record, [request_for(write)])

    async def _cache_reads(self, connection: Connection) -> None:
        cache: dict[str, Call] = {}
        while not connection.closed:
            read = Call("read", self._keys(1))
            await connection.run(self._record, [request_for(read)])
            for _, keys in connection.pushes:
                cache = {key: call for key, call in cache.items() if keys and key not in keys}
            connection.pushes.clear()
            if cache and not read.in_doubt:
                held = self._chance.choice(list(cache.values()))
                hit = replace(held, form="cached", sent=read.sent, received=read.received)
                self._record.add(replace(hit, connection=next(Connection.numbers)))
            if read.outcome == OK:
                cache = dict([*cache.items(), (read.keys[0], read)][-CACHED_KEYS:])
            await asyncio.sleep(CACHE_EVERY_S)

    async def _send(
        self, requests: list[Request], node: Optional[str] = None, reading: bool = False, abandon: bool = False
    ) -> None:
        """Leaves the calls without an outcome, and unrecorded, if there is no connection to be had."""
        node = node or self._chance.choice(self._nodes)
        pool = self._pools[node, reading]
        blocks = any(request.call.kind in ("take", "wait", "other") for request in requests)
        if not abandon and not blocks and self._chance.random() < SHARED_SHARE:
            if connection := await self._shared[node].get():
                await connection.run(self._record, requests)
        elif connection := await pool.take():
            with pool.lending(connection):
                await connection.run(self._record, requests, abandon)

    async def _connect(self) -> Connection:
        return await Connection.open(self._chance.choice(self._nodes), self._password)

    def _read_in_run(self, keys: list[str], troubled: bool) -> Request:
        if self._chance.random() < 0.5:
            return self._fixtures.read(troubled)
        key = (self._special_key(boost=8) or self._keys(1)[0]) if troubled else self._chance.choice(keys)
        return request_for(self._read_of(key, strict=False))

    def _keys(self, count: int) -> list[str]:
        """Mostly from a few that all nodes fight over. Those move on, so no ledger grows long and most are cold."""
        first = int(now() / HOT_FOR_S)
        numbers = range(first, first + (HOT_LEDGERS if self._chance.random() < 0.8 else LEDGERS))
        return [f"{self._run}:{('list', 'text')[n % 2]}{n % LEDGERS}" for n in self._chance.sample(numbers, count)]

    def _special_key(self, boost: float = 1) -> Optional[str]:
        for family, (count, share, _, _) in SPECIAL.items():
            if self._chance.random() < share * boost * self._boost:
                return f"{self._run}:list-{family}{self._chance.randrange(count)}"
        return None

    def _form(self, key: str, writes: bool) -> str:
        for family, (_, _, appends, reads) in SPECIAL.items():
            if f":list-{family}" in key:
                forms = appends if writes else reads
                return self._chance.choices(list(forms), list(forms.values()))[0]
        return "plain"

    def _append_to(self, keys: list[str], form: str = "") -> Call:
        self.written.update(keys)
        return Call("append", keys, next(self._tokens), form or self._form(keys[0], writes=True))

    def _read_of(self, key: str, strict: bool) -> Call:
        return Call("read", [key], form=self._form(key, writes=False), strict=strict)

    def _append(self) -> Call:
        if key := self._special_key():
            return self._append_to([key])
        form = self._chance.choice(["plain", "plain", "multi", "script"])
        return self._append_to(self._keys(1 if form == "plain" else 2), form)

    def _read(self, strict: bool) -> Call:
        if key := self._special_key():
            return self._read_of(key, strict)
        if strict or self._chance.random() < 0.7:
            return Call("read", self._keys(1), form=self._chance.choice(["plain"] * 4 + ["script"]), strict=strict)
        return Call("read", self._keys(2), form="multi")

    def _any_call(self) -> Call:
        return self._append() if self._chance.random() < 0.5 else self._read(strict=self._chance.random() < 0.5)

    def _woven(self) -> list[Request]:
        """Appends and reads by turns on a few keys, so that a read that runs a moment early or late shows it."""
        keys = [*self._keys(1), self._special_key(boost=8) or self._keys(1)[0], *self._keys(1)]
        calls = [
            self._append_to([key]) if self._chance.random() < 0.5 else self._read_of(key, self._chance.random() < 0.2)
            for key in self._chance.choices(keys, k=self._chance.randint(4, 10))
        ]
        return list(map(request_for, calls))

    def _shuffled_numbers(self, block: int) -> Iterator[int]:
        for first in itertools.count(1, block):
            yield from self._chance.sample(range(first, first + block), block)
