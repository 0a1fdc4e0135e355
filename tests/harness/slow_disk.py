"""A slow disk for real processes, which puts no load on the real one."""

import subprocess
from pathlib import Path

from .process import ROOT, build_library


def slow_disk(directory: Path) -> list[str]:
    """To put before a member's command. It keeps its file in `directory`."""
    return ["env", f"LD_PRELOAD={build_library('slow_disk', directory)}"]


def slow_syncs(directory: Path, delay_ms: int) -> list[str]:
    """Likewise. Before a replica's command, it makes a round of the log as long as it is between machines."""
    library, source = directory / f"slow_sync{delay_ms}.so", ROOT / "tools/rig/slow_sync.cc"
    subprocess.run(["g++", "-shared", "-fPIC", f"-DSYNC_DELAY_US={delay_ms * 1000}", source, "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}"]
