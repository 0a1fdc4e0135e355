"""The programs of earlier releases, which `make releases` builds."""

from pathlib import Path

import pytest

from .process import ROOT

VERSIONS = ["0.2.0", "0.3.0"]


def release(version: str) -> Path:
    program = ROOT / "build/releases" / version
    if not program.exists():
        pytest.skip(f"needs {version}: run `make releases` in a clone with its history")
    return program
