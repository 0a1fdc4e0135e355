"""Bare fsyncs and round trips, which tell a stall of the machine or its network from one of the program."""

import fcntl
import mmap
import os
import socket
import socketserver
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

BLOCK = 4096
BLOCKS = 300
PAUSE_S = 0.01  # as on an idle cluster, each try finds the cores and the disk asleep

Attempt = Callable[[], None]


def times_ms(attempt: Attempt, seconds: float) -> list[float]:
    """Sorted."""
    times, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(PAUSE_S)
        began = time.perf_counter()
        attempt()
        times.append((time.perf_counter() - began) * 1000)
    return sorted(times)


def describe(times: list[float]) -> str:
    return f"{times[len(times) // 2]:.1f}/{times[len(times) * 99 // 100]:.1f}/{times[-1]:.0f} ms"


@contextmanager
def fsyncs(directory: Path) -> Iterator[Attempt]:
    """As the log does it: a direct write over a block that exists, and then fdatasync."""
    with tempfile.TemporaryFile(dir=directory) as file, mmap.mmap(-1, BLOCK) as block:
        file.write(bytes(BLOCK * BLOCKS))
        file.flush()
        os.fsync(file)
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        numbers = count()

        def save() -> None:
            os.pwrite(file.fileno(), block, next(numbers) % BLOCKS * BLOCK)
            os.fdatasync(file)

        yield save


def round_trips(connection: socket.socket) -> Attempt:
    def ask() -> None:
        connection.sendall(b"?")
        if not connection.recv(1):
            raise ConnectionError("the echo has ended")

    return ask


def echo(connection: socket.socket) -> None:
    while connection.send(connection.recv(1)):
        pass


class _EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


@contextmanager
def echoing(host: str, port: int) -> Iterator[None]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            echo(self.request)

    with _EchoServer((host, port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()
