"""An operation that really crashes or hangs the program that runs it."""

from pathlib import Path

from .process import build_library

POISON = ("EVAL", "redis.call('DEL', 'board') redis.log(redis.LOG_WARNING, 'poison' .. 'ed')", 0)


def with_bug(directory: Path, effect: str = "abort") -> list[str]:
    """To put before a command, on which POISON then has the effect `abort`, `kill`, `spin` or `sleep`."""
    return ["env", f"LD_PRELOAD={build_library('poison', directory)}", f"POISON_EFFECT={effect}"]
