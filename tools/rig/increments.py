"""Finds lost writes. All clients increment one counter, so after a loss two of them are told the same number."""

import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from .systems import send

KEY = "increments"
PAUSE_S = 0.1  # of each client
LIMIT_S = 2


@dataclass
class Increments:
    replies: list[int | None] = field(default_factory=list)  # None where the outcome is not known

    def send_one(self, host: str, port: int) -> None:
        try:
            reply = send(port, f"INCR {KEY}", LIMIT_S, host)
        except OSError:
            reply = ""
        self.replies.append(int(reply[1:]) if reply.startswith(":") else None)

    @contextmanager
    def sending(self, nodes: list[tuple[str, int]], clients: int = 8) -> Iterator[None]:
        """Each increment goes through any of the nodes, dead or alive."""
        stop = threading.Event()

        def client() -> None:
            while not stop.wait(PAUSE_S):
                self.send_one(*random.choice(nodes))

        with ThreadPoolExecutor(clients) as pool:
            try:
                for _ in range(clients):
                    pool.submit(client)
                yield
            finally:
                stop.set()

    def check(self, host: str, port: int) -> bool:
        """Once all have ended."""
        self.send_one(host, port)
        return self.replies[-1] is not None and self.judge(self.replies[-1])

    def judge(self, count: int) -> bool:
        """Whether a counter that ends at `count` has each acknowledged increment, and no more than were sent."""
        told = [reply for reply in self.replies if reply is not None]
        lost = len(told) - len({reply for reply in told if reply <= count})
        print(f"increments: {len(self.replies)} sent, {len(told)} acknowledged, {count} counted, {lost} lost")
        return lost == 0 and count <= len(self.replies)
