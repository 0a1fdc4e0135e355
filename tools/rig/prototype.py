"""Drives a yardstick: a prototype that does only a node's physical work (journal/where-the-time-goes.md).

Its folder holds two programs, `node` and `driver`. They take NAME=VALUE settings, and the driver prints such figures.
"""

import subprocess
import time

from .member import pinned
from .systems import Deployment, RigError
from .timeline import Recorder, Second

SETTINGS = ["threads=shared", "share=56", "gather=0"]  # its best on two cores


def drive(
    deployment: Deployment, rate: int, spin: bool, warm_up_s: int, seconds: int
) -> tuple[dict[str, float], list[Second]]:
    """Pooled clients at `rate`, with the writes of eleven more nodes. Returns the driver's figures."""
    setup = deployment.setup
    assert setup.prototype
    command = [str(setup.prototype.resolve() / "driver"), f"port={setup.port}", *SETTINGS, f"spin={spin:d}"]
    command += [f"rate={rate}", f"warm={warm_up_s}", f"seconds={seconds}"]
    recorder = Recorder(deployment, time.time() + warm_up_s)
    done = subprocess.run(
        pinned(command, deployment.spare_cores), cwd=deployment.directory, capture_output=True, text=True
    )
    timeline = recorder.stop()[:seconds]
    deployment.check_alive()
    if not done.stdout:
        raise RigError(f"the prototype's driver ended with status {done.returncode}: {done.stderr[-500:]}")
    return {name: float(value) for name, value in (word.split("=") for word in done.stdout.split())}, timeline
