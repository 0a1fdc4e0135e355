"""Searching a member's files for values that should be gone."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Iterable


def make_secret() -> bytes:
    """It repeats nothing, so compression leaves it as it is where it first occurs, but perhaps for its ends."""
    return os.urandom(24)


def traces(directories: Iterable[Path], secrets: dict[str, bytes]) -> dict[str, list[Path]]:
    """For the name of each secret that is found, the files that hold it."""
    found: dict[str, list[Path]] = {}
    for path in (Path(top, name) for each in directories for top, _, names in os.walk(each) for name in names):
        with suppress(FileNotFoundError):
            content = path.read_bytes()
            for name in (name for name, secret in secrets.items() if secret[4:-4] in content):
                found.setdefault(name, []).append(path)
    return found
