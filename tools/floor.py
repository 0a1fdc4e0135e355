#!/usr/bin/env python3
"""Prints the least that a lone write can cost here: the median times of a bare fsync and of a loopback round trip."""

import argparse
import os
import socket
from pathlib import Path
from statistics import median

from rig import probes

SECONDS = 3


def fsync_ms(directory: Path) -> float:
    with probes.fsyncs(directory) as save:
        return median(probes.times_ms(save, SECONDS))


def round_trip_ms() -> float:
    """Between two processes on different cores."""
    first, second, *_ = os.sched_getaffinity(0)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        far_end, _ = server.accept()
        if os.fork() == 0:
            os.sched_setaffinity(0, [second])
            client.close()
            probes.echo(far_end)
            os._exit(0)
        far_end.close()
        os.sched_setaffinity(0, [first])
        return median(probes.times_ms(probes.round_trips(client), SECONDS))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    directory = parser.parse_args().directory
    print(f"fsync {fsync_ms(directory):.3f} ms, round trip {round_trip_ms():.3f} ms")
