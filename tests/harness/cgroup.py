"""A memory limit, as a child of the cgroup that this process is in. It needs the right to write there."""

import uuid
from pathlib import Path

import pytest


def own_cgroup() -> tuple[Path, str]:
    """Its folder, and the name of the file with a limit, which depends on the version."""
    memberships = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in memberships:
        return Path("/sys/fs/cgroup/memory" + memberships["memory"]), "memory.limit_in_bytes"
    return Path("/sys/fs/cgroup" + memberships[""]), "memory.max"


def need_memory(flag_bytes: int) -> None:
    """Skips the test where a node would refuse so large a --memory."""
    folder, name = own_cgroup()
    for file in (group / name for group in (folder, *folder.parents)):
        if file.exists() and (limit := file.read_text().strip()) != "max" and int(limit) < flag_bytes:
            pytest.skip(f"the tests run in a cgroup of {int(limit) >> 20} MB")


class MemoryCgroup:
    def __init__(self, limit_bytes: int):
        parent, limit_file = own_cgroup()
        self.path = parent / f"lockstep-{uuid.uuid4().hex}"
        try:
            self.path.mkdir()
            (self.path / limit_file).write_text(str(limit_bytes))
        except OSError as error:
            self.remove()
            pytest.skip(f"cannot make a memory cgroup here: {error}")

    def wrapper(self) -> list[str]:
        """Put before a command, runs it inside."""
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(self.path / "cgroup.procs")]

    def remove(self) -> None:
        if self.path.exists():
            self.path.rmdir()
