"""The recorder's stories of queues and of pub/sub."""

import asyncio
import itertools
import random
import uuid
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any, Optional

from .connection import Command, Connection, Request, Send
from .events import OK, Call, Writer, now

# Pops of the first two are resent under ONCE until they are answered, so those queues may lose nothing at all.
QUEUES = ("list", "stream", "bare list")
PUBLISH_SCRIPT = "local n=redis.call('INCR',KEYS[1]) return{n,redis.call('PUBLISH',KEYS[1],n)}"
ADD_SCRIPT = "redis.pcall('XGROUP','CREATE',KEYS[1],'g',0,'MKSTREAM') redis.call('XADD',KEYS[1],'*','job',ARGV[1])"


def _job_in(reply: Any) -> list[Any]:
    """The last string of the reply, however deep."""
    return _job_in(reply[-1]) if isinstance(reply, list) else [reply] if reply else []


class Deliveries:
    def __init__(self, send: Send, chance: random.Random):
        self._send = send
        self._chance = chance
        self._run = uuid.uuid4().hex[:6]
        self._numbers = itertools.count(1)
        self._queues: set[str] = set()  # those that are known to exist

    async def put(self) -> None:
        queue, job = f"{self._run}:{self._chance.choice(QUEUES)}", f"job{next(self._numbers)}"
        call = Call("put", [queue], basis=job)
        command = ("EVAL", ADD_SCRIPT, 1, queue, job) if queue.endswith("stream") else ("RPUSH", queue, job)
        await self._send([Request(call, [command])])
        if call.outcome == OK:
            self._queues.add(queue)

    async def take(self) -> None:
        if self._queues:
            await self._take(self._chance.choice(sorted(self._queues)), self._chance.randint(1, 100))

    async def drain(self, deadline: float) -> None:
        """Once nothing is put any more."""
        for queue in sorted(self._queues):
            while now() < deadline and await self._take(queue, 1) != []:
                pass

    async def publish(self) -> None:
        await self._send([Request(Call("publish", []), [("EVAL", PUBLISH_SCRIPT, 1, f"{self._run}:news")], list)])

    async def listen(self, node: str, password: Optional[str], record: Writer) -> None:
        """Until it is cancelled."""
        while True:
            with suppress(OSError), closing(await Connection.open(node, password)) as connection:
                call = Call("listen", [], node=node, connection=connection.number, sent=now(), received=now())
                try:
                    await self._hear(connection, call)
                finally:
                    if call.outcome:
                        record.add(call)
            await asyncio.sleep(0.1)

    async def _hear(self, connection: Connection, call: Call) -> None:
        await connection.ask([("HELLO", 3)])
        connection.send([("SUBSCRIBE", f"{self._run}:news")])
        # Any other reply is the refusal of SUBSCRIBE.
        while await connection.ask([("ECHO", "listening")], 120) == ["listening"]:
            call.outcome = OK
            call.values += [int(push[2]) for push in connection.pushes if push[0] == "message"]
            connection.pushes.clear()
            await asyncio.sleep(0.05)

    async def _take(self, queue: str, timeout_ms: int) -> Optional[list[Any]]:
        """The job, or no job, if an answer came."""
        command: Command = ("BLPOP", queue, timeout_ms / 1000)
        if queue.endswith("stream"):
            command = ("XREADGROUP", "GROUP", "g", "worker", "COUNT", 1, "BLOCK", timeout_ms, "STREAMS", queue, ">")
        pop = Call("take", [queue])
        if queue.endswith("bare list"):
            await self._send([Request(pop, [command], _job_in)])
            return pop.values if pop.outcome == OK else None
        pop.once_id, pop.once_seq = f"{self._run}-pop{next(self._numbers)}", 1
        request = Request(pop, [("ONCE", pop.once_id, 1, *command)], _job_in)
        for _ in range(100):
            copies = [replace(request, call=replace(pop)) for _ in range(self._chance.randint(1, 2))]
            await asyncio.gather(*(self._send([copy]) for copy in copies))
            if answered := [copy.call for copy in copies if copy.call.outcome == OK]:
                return answered[0].values
            if any(copy.call.code == "STALESEQ" for copy in copies):
                break
            await asyncio.sleep(self._chance.random())
        return None
