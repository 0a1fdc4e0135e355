"""A slow disk for real processes, which puts no load on the real one."""

import subprocess
from pathlib import Path


def slow_disk(directory: Path) -> list[str]:
    """To put before a member's command. It keeps its file in `directory`."""
    library = directory / "slow_disk.so"
    subprocess.run(["g++", "-shared", "-fPIC", Path(__file__).with_name("slow_disk.cc"), "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}"]
