"""Replies agree if their bytes are equal, or by one of the rules here."""

import os
import re
from decimal import Decimal
from typing import Any, Optional

from harness import Client, Error

from .generator import YEAR_2100

Command = list[str]

UNORDERED = {"KEYS", "HKEYS", "HVALS", "HRANDFIELD", "ZRANDMEMBER", "SRANDMEMBER", "SPOP"}
UNORDERED |= {"SMEMBERS", "SDIFF", "SINTER", "SUNION"}
# Redis promises no order for these either, but programs lean on the one that a small hash has.
IN_ORDER_WHEN_SMALL = {"HKEYS", "HVALS", "HGETALL"}
CLOCK_UNITS_PER_SECOND = {"TTL": 1, "EXPIRETIME": 1, "PTTL": 1000, "PEXPIRETIME": 1000}
CLOCK_UNITS_PER_SECOND |= {"H" + name: units for name, units in CLOCK_UNITS_PER_SECOND.items()}
CLOCK_SLACK_SECONDS = 5
# Of XINFO: times, and the layout in memory.
UNCOMPARED_FIELDS = {b"radix-tree-keys", b"radix-tree-nodes", b"idle", b"seen-time", b"inactive", b"active-time"}
READ_COUNTS = (b"entries-read", b"lag")


def _pairs(reply: Any) -> list[Any]:
    return list(reply.items()) if isinstance(reply, dict) else list(zip(reply[::2], reply[1::2]))


def _stream_info(reply: Any) -> dict[bytes, Any]:
    fields = {name: value for name, value in _pairs(reply) if name not in UNCOMPARED_FIELDS}
    for name in (b"groups", b"consumers"):
        if isinstance(fields.get(name), list):
            fields[name] = [_stream_info(inner) for inner in fields[name]]
    if isinstance(fields.get(b"pending"), list):
        fields[b"pending"] = [[*entry[:-2], entry[-1]] for entry in fields[b"pending"]]
    return fields


def _without_read_counts(reply: Any) -> Any:
    """Redis 7.0 miscounts what a group has read once it passes deleted entries; Valkey 9 does not."""
    if isinstance(reply, dict):
        return {name: _without_read_counts(value) for name, value in reply.items() if name not in READ_COUNTS}
    if isinstance(reply, list):
        named = zip([None, *reply], reply)
        return [None if name in READ_COUNTS else _without_read_counts(value) for name, value in named]
    return reply


def _is_unsorted_search(command: Command) -> bool:
    words = set(command)
    is_sorted = {"ASC", "DESC"} & words or ("COUNT" in words and "ANY" not in words)
    return command[0].startswith(("GEORADIUS", "GEOSEARCH")) and not is_sorted


def _canonical(command: Command, reply: Any) -> Any:
    """Without what is left to chance, to the clock or to a hash table's order. None if nothing is."""
    name = command[0]
    if name in UNORDERED:
        return type(reply), sorted(reply)
    if _is_unsorted_search(command) and isinstance(reply, list):
        return sorted(reply)
    if name == "HGETALL":
        return type(reply), sorted(_pairs(reply))
    if name.endswith("SCAN"):
        return reply[0], sorted(_pairs(reply[1]) if name in ("HSCAN", "ZSCAN") else reply[1])
    if name == "XPENDING" and len(command) > 3:
        return [[entry[0], entry[1], entry[3]] for entry in reply]
    if name == "XINFO":
        return [_stream_info(one) for one in ([reply] if command[1] == "STREAM" else reply)]
    return None


def _same_score(ours: bytes, theirs: bytes) -> bool:
    """Redis 7.0 prints 17 digits where 7.2 prints a whole integer or the fewest that do. Only large sets keep -0."""
    if ours == theirs or (ours, theirs) == (b"0", b"-0"):
        return True
    if not re.fullmatch(rb"-?\d[\d.]*(e[+-]\d+)?", ours):
        return False
    score = float(ours)
    digits = int(score) if score.is_integer() and abs(score) <= 2**62 else Decimal(repr(score))
    return theirs == b"%.17g" % score and Decimal(ours.decode()) == digits


def _same_but_for_scores(our_bytes: bytes, their_bytes: bytes) -> bool:
    """Every other byte has to be equal, and each score of the same type."""
    ours, theirs = (
        re.split(rb"(?m)^(,|\$)(?:(?<=,)|\d+\r\n)(-?\d[\d.e+-]*)\r\n", raw) for raw in (our_bytes, their_bytes)
    )
    return ours[::3] == theirs[::3] and ours[1::3] == theirs[1::3] and all(map(_same_score, ours[2::3], theirs[2::3]))


def _consumer_named(command: Command) -> list[Command]:
    """The key, group and consumer for each stream that the command reads or claims from."""
    if command[0] in ("XCLAIM", "XAUTOCLAIM"):
        return [command[1:4]]
    if command[0] != "XREADGROUP":
        return []
    rest = command[command.index("STREAMS") + 1 :]
    return [[key, *command[2:4]] for key in rest[: len(rest) // 2]]


def _agree(command: Command, ours: Any, theirs: Any) -> bool:
    """For replies whose bytes differ."""
    name = command[0]
    if isinstance(ours, Error) or isinstance(theirs, Error):
        return False
    if name in CLOCK_UNITS_PER_SECOND and isinstance(theirs, list):
        return len(ours) == len(theirs) and all(a == b or _agree(command, a, b) for a, b in zip(ours, theirs))
    if name in CLOCK_UNITS_PER_SECOND:
        units = CLOCK_UNITS_PER_SECOND[name]
        from_a_clock = 0 < min(ours, theirs) and max(ours, theirs) < (YEAR_2100 - 1) * units
        return bool(from_a_clock and abs(ours - theirs) <= CLOCK_SLACK_SECONDS * units)
    if _canonical(command, theirs) is None:
        return False
    ours, theirs = _canonical(command, ours), _canonical(command, theirs)
    if name == "ZSCAN" and ours[0] == theirs[0] and len(ours[1]) == len(theirs[1]):
        return all(one[0] == other[0] and _same_score(one[1], other[1]) for one, other in zip(ours[1], theirs[1]))
    return bool(ours == theirs)


def has_one_reply(command: Command) -> bool:
    """Whether its bytes are defined, and the same in Redis 7.0 and 7.2, so that it can be compared inside another."""
    name = command[0]
    loose = name in {*UNORDERED, *CLOCK_UNITS_PER_SECOND, "HGETALL", "XPENDING", "XINFO"} or "nosort" in command
    return not (loose or name.endswith("SCAN") or _is_unsorted_search(command) or _consumer_named(command))


def watch_agrees(command: Command) -> bool:
    """Whether both servers count it as a change, or both do not: see docs/reference/differences.md."""
    grows_without_writing = command[0] == "BITFIELD" and "FAIL" in command
    sets_and_deletes = command[0] == "HSETEX" and "0" in command[2:6]
    differs = grows_without_writing or sets_and_deletes
    return command[0] not in ("PFCOUNT", "XGROUP", "XACK", "XACKDEL", "XSETID") and not differs


class Comparison:
    """Sends each command to both servers."""

    def __init__(self, reference: Client):
        self._reference = reference
        self._old = reference.info("server")["redis_version"].startswith("7.0.")

    def difference(self, lockstep: Client, command: Command, was_sent: bool = False) -> Optional[str]:
        """`was_sent`: to Lockstep, in a pipeline."""
        if "nosort" in command and self._reference("TYPE", command[1]) == "set":
            return None  # which has no order to keep
        self._reference.send(*command)
        ours = lockstep.read() if was_sent else lockstep.ask(*command)
        theirs = self._reference.read()
        wanted = self._reference.last_raw
        # Redis 7.0 creates a consumer only when it gets something, and 7.2 at once.
        if self._old and not isinstance(theirs, Error):
            for named in _consumer_named(command):
                self._reference("XGROUP", "CREATECONSUMER", *named)
        if lockstep.last_raw == wanted:
            return None
        if command[0].startswith(("Z", "BZ", "EXEC", "EVAL")) and _same_but_for_scores(lockstep.last_raw, wanted):
            return None
        ordered = command[0] in IN_ORDER_WHEN_SMALL and self._reference("OBJECT", "ENCODING", command[1]) == b"listpack"
        if self._old and command[0] == "XINFO":
            ours, theirs = _without_read_counts(ours), _without_read_counts(theirs)
        if not ordered and _agree(command, ours, theirs):
            return None
        start = max(len(os.path.commonprefix([lockstep.last_raw, wanted])) - 200, 0)
        return (
            f"{str(command)[:600]}\nLockstep: {lockstep.last_raw[start:][:600]!r}\nRedis:    {wanted[start:][:600]!r}"
        )
