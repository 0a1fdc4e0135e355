"""Ports that no other test on this machine will be given until this process has taken many more."""

import random
import socket
from contextlib import ExitStack

# Below the ports that the kernel gives to outgoing connections, so that none takes a stopped member's.
FIRST, LAST = 20000, 32767
BLOCK = 32
CLAIMS_KEPT = 24  # far more than one test makes, and few enough that repeated runs leave some for others

_claims: list[ExitStack] = []
_spare: list[int] = []
_chance = random.SystemRandom()


def _claim(first: int, count: int) -> bool:
    with ExitStack() as claims:
        try:
            for block in range(first, first + count, BLOCK):
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0lockstep-test-ports-{block}")
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            return False
        _claims.append(claims.pop_all())
    if len(_claims) > CLAIMS_KEPT:
        _claims.pop(0).close()
    return True


def free_ports(count: int) -> int:
    """The first of `count` free ports in a row."""
    if len(_spare) < count:
        size = max(count, BLOCK)
        starts = range(FIRST, LAST - size, BLOCK)
        first = next(start for start in _chance.sample(starts, len(starts)) if _claim(start, size))
        _spare[:] = range(first, first + size)
    first = _spare[0]
    del _spare[:count]
    return first


def free_port() -> int:
    return free_ports(1)
