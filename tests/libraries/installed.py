"""The libraries that a trial can run, and how each is installed."""

import fcntl
import shutil
import subprocess
import sys
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Sequence

from harness import ROOT

from .servers import WAYS

DRIVERS = Path(__file__).parent / "drivers"
NODE_PROJECT = ROOT / "tests/node"
CONDA_PACKAGES = ("python=3.12", "redis-py=7.4", "celery=5.6", "rq=2.4")


@dataclass(frozen=True)
class Library:
    name: str
    command: Sequence[object]  # starts its driver
    ways: Sequence[str] = WAYS


@contextmanager
def _only_installer() -> Iterator[None]:
    """Other test processes may be installing too."""
    with open(NODE_PROJECT / "package.json") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def node() -> list[str]:
    """The command that runs Node.js with the packages of tests/node."""
    with _only_installer():
        installed = NODE_PROJECT / "node_modules/.package-lock.json"
        if not installed.exists() or installed.stat().st_mtime < (NODE_PROJECT / "package-lock.json").stat().st_mtime:
            command = ["npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"]
            subprocess.run(command, cwd=NODE_PROJECT, stdout=subprocess.DEVNULL, check=True)
    return ["env", f"NODE_PATH={NODE_PROJECT}/node_modules", "node"]


def pythons() -> dict[str, str]:
    """Debian's Python and, if micromamba is here, one with newer libraries, each by its release of redis-py."""
    found = {"4.3": sys.executable}
    if shutil.which("micromamba"):
        prefix = ROOT / "build/python-libraries"
        with _only_installer():
            if not (prefix / "bin/celery").exists():
                create = ["micromamba", "create", "-y", "-q", "-p", str(prefix), "-c", "conda-forge"]
                subprocess.run([*create, *CONDA_PACKAGES], check=True)
        found["7.4"] = str(prefix / "bin/python")
    return found


def libraries() -> list[Library]:
    script = [*node(), DRIVERS / "driver.js"]
    no_sentinel = [way for way in WAYS if way != "sentinel"]
    return [
        *(Library(name, [*script, name]) for name in ("ioredis-5", "ioredis-6", "node-redis-5", "node-redis-6")),
        *(Library(name, [*script, name], no_sentinel) for name in ("node-redis-4", "glide-2")),
        *(
            Library(f"redis-py-{release}{suffix}", [python, DRIVERS / "driver.py", style])
            for release, python in pythons().items()
            for style, suffix in (("threads", ""), ("asyncio", "-asyncio"))
        ),
    ]
