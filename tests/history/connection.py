"""Connections that never retry, and that note when each call left and when its reply came."""

import asyncio
import itertools
import random
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from typing import Any, Awaitable, Callable, Iterator, Optional, Sequence

from .events import ABANDONED, CLOSED, CONFLICT, OK, TIMEOUT, Call, Writer, now

Command = Sequence[object]
PATIENCE_S = 12.0
LOCAL_READER = "local"  # a user with `local-reads`, and the same password as the default user


class ErrorReply(str):
    pass


class Push(list[Any]):
    pass


@dataclass
class Request:
    """One command, or MULTI to EXEC. `decode` turns the last reply into the call's values."""

    call: Call
    commands: Sequence[Command]
    decode: Callable[[Any], list[Any]] = lambda reply: [reply]
    right_error: str = ""  # the prefix of an error that is the right answer


Send = Callable[[list[Request]], Awaitable[None]]  # as one pipeline, to any node


class Connection:
    numbers = itertools.count(1)

    def __init__(self, node: str, opened: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        self.node = node
        self.number = next(self.numbers)
        self.pushes: list[Push] = []  # in RESP3, those that came ahead of the replies read so far
        self._opened = opened
        self._reader = reader
        self._writer = writer
        self._reading = asyncio.Lock()  # first come, first served
        self._failure = ""
        self.bursts = 0  # that are unanswered

    @classmethod
    async def open(cls, node: str, password: Optional[str], strict_address: str = "") -> "Connection":
        """With the address of the node's strict port, it logs in there as LOCAL_READER."""
        host, port = (strict_address or node).rsplit(":", 1)
        login = ("AUTH", LOCAL_READER, password) if strict_address else ("AUTH", password)
        async with asyncio.timeout(2):
            connection = cls(node, now(), *await asyncio.open_connection(host, port))
        if password and (reply := (await connection.ask([login]))[0]) != "OK":
            raise SystemExit(f"{node} refuses the password: {reply}")
        return connection

    @property
    def closed(self) -> bool:
        return self._writer.is_closing() or self._reader.at_eof()

    def close(self) -> None:
        self._writer.close()

    async def ask(self, commands: Sequence[Command], seconds: float = PATIENCE_S) -> list[Any]:
        """Not recorded. Raises OSError, and then the connection is closed."""
        self.send(commands)
        try:
            async with asyncio.timeout(seconds):
                return [await self.read() for _ in commands]
        except OSError:
            self.close()
            raise

    async def run(self, record: Writer, requests: Sequence[Request], abandon: bool = False) -> None:
        """Sends the requests as one burst, and fills in and records their calls. Several may run at once."""
        sent = now()
        self.send([command for request in requests for command in request.commands])
        self._failure = self._failure or ABANDONED * abandon
        await self._collect(record, requests, sent)

    async def run_in_pieces(self, record: Writer, requests: Sequence[Request], cuts: dict[float, float]) -> None:
        """`cuts` has the seconds to wait after each share of the bytes. A call counts as sent with its last byte."""
        parts = [_encode(request.commands) for request in requests]
        everything, ends, start = b"".join(parts), list(itertools.accumulate(map(len, parts))), 0
        async with asyncio.TaskGroup() as bursts:
            for share, seconds in [*sorted(cuts.items()), (1, 0)]:
                if self.closed:
                    break
                end, sent = round(share * len(everything)), now()
                self._writer.write(everything[start:end])
                burst = [request for request, its_end in zip(requests, ends) if start < its_end <= end]
                bursts.create_task(self._collect(record, burst, sent))
                start = end
                await asyncio.sleep(seconds)

    async def run_unread(self, record: Writer, steps: Sequence[Sequence[Request]], seconds: float) -> None:
        """Sends each step as a burst, and reads nothing until it has sent all and waited for `seconds`."""
        async with asyncio.TaskGroup() as bursts, self._reading:
            for step in steps:
                bursts.create_task(self.run(record, step))
                await asyncio.sleep(0.001)
            await asyncio.sleep(seconds)

    def send(self, commands: Sequence[Command]) -> None:
        self._writer.write(_encode(commands))

    async def _collect(self, record: Writer, requests: Sequence[Request], sent: float) -> None:
        self.bursts += 1
        async with self._reading:
            for request in requests:
                call = request.call
                try:
                    if not self._failure:
                        async with asyncio.timeout(PATIENCE_S):
                            _judge(request, [await self.read() for _ in request.commands])
                except OSError as error:
                    self._failure = TIMEOUT if isinstance(error, TimeoutError) else CLOSED
                call.node, call.connection, call.sent, call.received = self.node, self.number, sent, now()
                call.opened, call.outcome = self._opened, self._failure or call.outcome
            if self._failure:
                self.close()
            for request in requests:
                record.add(request.call)
        self.bursts -= 1

    async def read(self) -> Any:
        while isinstance(reply := await self._read_any(), Push):
            self.pushes.append(reply)
        return reply

    async def _read_any(self) -> Any:
        try:
            line = (await self._reader.readuntil(b"\r\n")).decode(errors="replace")
            kind, rest = line[0], line[1:-2]
            if kind == "_" or (kind in "$*" and rest == "-1"):
                return None
            if kind in "$=":
                return (await self._reader.readexactly(int(rest) + 2))[:-2].decode(errors="replace")
        except asyncio.IncompleteReadError as error:
            raise ConnectionError("closed by the node") from error
        if kind in "*%>":
            items = [await self._read_any() for _ in range(int(rest) * (2 if kind == "%" else 1))]
            return Push(items) if kind == ">" else items
        return {"+": str, "-": ErrorReply, ":": int}[kind](rest)


def _encode(commands: Sequence[Command]) -> bytes:
    parts = []
    for command in commands:
        words = [str(word).encode() for word in command]
        parts += [b"*%d\r\n" % len(words), *(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)]
    return b"".join(parts)


async def ask_anew(node: str, password: Optional[str], commands: Sequence[Command], seconds: float) -> list[Any]:
    """On a connection of its own, and not recorded. No replies if anything fails."""
    with suppress(OSError), closing(await Connection.open(node, password)) as connection:
        replies = await connection.ask(commands, seconds)
        if not any(isinstance(reply, ErrorReply) for reply in replies):
            return replies
    return []


def _judge(request: Request, replies: list[Any]) -> None:
    call, (*opening, reply) = request.call, replies
    if opening and opening != ["OK"] + ["QUEUED"] * (len(opening) - 1):
        call.outcome = f"malformed {replies}"
    elif isinstance(reply, ErrorReply):
        call.outcome = OK if reply.split()[0] == request.right_error else reply
    elif reply is None and call.form == "watch":
        call.outcome = CONFLICT
    else:
        try:
            call.values, call.outcome = request.decode(reply), OK
        except (TypeError, ValueError) as error:
            call.outcome = f"malformed {str(reply)[:100]}: {error}"


class Pool:
    """Connections to one node. A node that hangs still gets a new call ten times a second, all through its fault."""

    FREELY, AT_MOST, RATION_S = 4, 130, 0.1

    def __init__(self, node: str, password: Optional[str]):
        self._node = node
        self._password = password
        self._idle: list[Connection] = []
        self._busy = 0
        self._not_before = 0.0

    async def take(self) -> Optional[Connection]:
        if now() < self._not_before or self._busy >= self.AT_MOST:
            return None
        self._busy += 1
        if self._busy > self.FREELY:
            self._not_before = now() + self.RATION_S
        while self._idle:
            connection = self._idle.pop(random.randrange(len(self._idle)))
            if not connection.closed:
                return connection
            connection.close()
        try:
            return await Connection.open(self._node, self._password)
        except OSError:
            self._busy -= 1
            self._not_before = now() + self.RATION_S / 5
            return None

    @contextmanager
    def lending(self, connection: Connection) -> Iterator[None]:
        try:
            yield
        finally:
            self._busy -= 1
            self._idle.append(connection)


class SharedConnection:
    """One connection to a node for many stories at once, as ioredis and Lettuce have."""

    BURSTS_AT_MOST = 150

    def __init__(self, node: str, password: Optional[str]):
        self._node = node
        self._password = password
        self._connection: Optional[Connection] = None
        self._opening = False

    async def get(self) -> Optional[Connection]:
        if (not self._connection or self._connection.closed) and not self._opening:
            self._opening = True
            with suppress(OSError):
                self._connection = await Connection.open(self._node, self._password)
            self._opening = False
        connection = self._connection
        return connection if connection and not connection.closed and connection.bursts < self.BURSTS_AT_MOST else None
