"""Long links between members on one machine."""

import queue
import socket
import threading
import time
from contextlib import suppress
from typing import Callable, Iterable

from harness import Member
from harness.faulty_machine import give_faults


def _in_background(function: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Distance:
    def __init__(self, round_trip_s: float) -> None:
        self._round_trip_s = round_trip_s
        self._listeners: list[socket.socket] = []

    def separate(self, member: Member, replicas: Iterable[Member]) -> None:
        """From its next start on, its calls to those replicas cross the distance."""
        for replica in replicas:
            listener = socket.create_server(("127.0.0.1", 0))
            self._listeners.append(listener)
            give_faults(member, **{f"divert_{replica.port}": listener.getsockname()[1]})
            _in_background(self._accept, listener, replica.port)

    def close(self) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _accept(self, listener: socket.socket, port: int) -> None:
        with suppress(OSError):
            while True:
                _in_background(self._relay, listener.accept()[0], port)

    def _relay(self, caller: socket.socket, port: int) -> None:
        time.sleep(self._round_trip_s)  # as TCP's handshake would take
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", port)) as callee:
            there = _in_background(self._carry, caller, callee)
            self._carry(callee, caller)
            there.join()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        under_way: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def take() -> None:
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    under_way.put((time.monotonic(), data))
            under_way.put((time.monotonic(), b""))

        _in_background(take)
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                sent, data = under_way.get()
                time.sleep(max(0, sent + self._round_trip_s / 2 - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)
