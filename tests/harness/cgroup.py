"""A memory limit, as a child of the cgroup that this process is in. It needs the right to write there."""

import uuid
from pathlib import Path

import pytest


class MemoryCgroup:
    def __init__(self, limit_bytes: int):
        memberships = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        self._v1 = "memory" in memberships
        parent = "memory" + memberships["memory"] if self._v1 else "." + memberships[""]
        self.path = Path("/sys/fs/cgroup", parent, f"lockstep-{uuid.uuid4().hex}")
        try:
            self.path.mkdir()
            (self.path / ("memory.limit_in_bytes" if self._v1 else "memory.max")).write_text(str(limit_bytes))
        except OSError as error:
            self.remove()
            pytest.skip(f"cannot make a memory cgroup here: {error}")

    def wrapper(self) -> list[str]:
        """Put before a command, runs it inside."""
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(self.path / "cgroup.procs")]

    def remove(self) -> None:
        if self.path.exists():
            self.path.rmdir()
