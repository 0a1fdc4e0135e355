"""Keys of every type that never change, so that each read of one has a right reply that tells it from the others."""

import random
from typing import Any

from .connection import Command, Request
from .events import Call

SETS, SETS_A_SCRIPT = 600, 50
# Most of a set's weight is in its string, so that a small cache holds few of them.
FILL_SCRIPT = """local c=redis.call for n=ARGV[2],ARGV[3] do local k=ARGV[1]..n
if c('EXISTS',k..'s')==0 then
  c('SET',k..'s',k:rep(n%50==0 and 4000 or 50)) c('HSET',k..'h','name',k,'n',n) c('SADD',k..'e',k)
  c('ZADD',k..'z',n,k) c('RPUSH',k..'l',k,n) c('XADD',k..'x','1-1','name',k) end end"""
WRONG_TYPE = "WRONGTYPE"


class Fixtures:
    def __init__(self, prefix: str, chance: random.Random):
        self._prefix = prefix
        self._chance = chance

    def fillings(self) -> list[Command]:
        """They may be sent twice."""
        starts = range(0, SETS, SETS_A_SCRIPT)
        return [("EVAL", FILL_SCRIPT, 0, self._prefix, first, first + SETS_A_SCRIPT - 1) for first in starts]

    def read(self, troubled: bool) -> Request:
        """`troubled`: it may be cold or large, or fail."""
        number = self._chance.randrange(SETS) if troubled else self._chance.randint(1, 8)
        key = f"{self._prefix}{number}"
        reads: list[tuple[Command, Any]] = [
            (("GET", f"{key}s"), key * (50 if number % 50 else 4000)),
            (("HMGET", f"{key}h", "n", "none", "name"), [str(number), None, key]),
            (("SMEMBERS", f"{key}e"), [key]),
            (("ZRANGE", f"{key}z", 0, -1, "WITHSCORES"), [key, str(number)]),
            (("LRANGE", f"{key}l", 0, -1), [key, str(number)]),
            (("XRANGE", f"{key}x", "-", "+"), [["1-1", ["name", key]]]),
            (("EXISTS", f"{key}h", f"{key}none", f"{key}l"), 2),
            (("GET", f"{key}none"), None),
        ]
        if troubled and self._chance.random() < 0.3:
            return Request(Call("glance", [], form="failing"), [("HGET", f"{key}l", "name")], _reject, WRONG_TYPE)
        command, right = self._chance.choice(reads)
        return Request(Call("glance", [], form="fixed"), [command], lambda r: [] if r == right else _reject(command))


def _reject(context: object) -> list[Any]:
    raise ValueError(f"not the reply to this read: {context}")
