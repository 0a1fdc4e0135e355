"""A slow disk for real processes, which puts no load on the real one."""

from pathlib import Path

from .process import build_library


def slow_disk(directory: Path) -> list[str]:
    """To put before a member's command. It keeps its file in `directory`."""
    return ["env", f"LD_PRELOAD={build_library('slow_disk', directory)}"]
