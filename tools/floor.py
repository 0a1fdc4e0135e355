#!/usr/bin/env python3
"""Prints the least that a lone write can cost here: the median times of a bare fsync and of a loopback round trip."""

import argparse
import fcntl
import mmap
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

BLOCK = 4096
TRIES = 300
PAUSE_S = 0.01  # as on an idle cluster, each try finds the cores and the disk asleep


def median_ms(attempt: Callable[[int], None]) -> float:
    times = []
    for number in range(TRIES):
        time.sleep(PAUSE_S)
        began = time.perf_counter()
        attempt(number)
        times.append(time.perf_counter() - began)
    return statistics.median(times) * 1000


def fsync_ms(directory: Path) -> float:
    """As the log does it: a direct write over a block that exists, and then fdatasync."""
    with tempfile.TemporaryFile(dir=directory) as file, mmap.mmap(-1, BLOCK) as block:
        file.write(bytes(BLOCK * TRIES))
        file.flush()
        os.fsync(file)
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)

        def save(number: int) -> None:
            os.pwrite(file.fileno(), block, number * BLOCK)
            os.fdatasync(file)

        return median_ms(save)


def round_trip_ms() -> float:
    """Between two processes on different cores."""
    first, second, *_ = os.sched_getaffinity(0)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        echo, _ = server.accept()
        if os.fork() == 0:
            os.sched_setaffinity(0, [second])
            client.close()
            while echo.send(echo.recv(BLOCK)):
                pass
            os._exit(0)
        echo.close()
        os.sched_setaffinity(0, [first])

        def ask(_: int) -> None:
            client.send(bytes(128))
            client.recv(BLOCK)

        return median_ms(ask)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    directory = parser.parse_args().directory
    print(f"fsync {fsync_ms(directory):.3f} ms, round trip {round_trip_ms():.3f} ms")
