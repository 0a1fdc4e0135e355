"""What a test of deadlines needs on a machine that it shares."""

import os
import threading
import time
import uuid
from pathlib import Path
from typing import Any, Optional

from .cluster import Cluster
from .resp import Argument, Client, Error

STARVED_SHARE = 0.2
SLOW_SYNC_S = 0.2


class Starvation:
    """Watches whether the machine lets a cluster run: the times that it promises hold only then."""

    def __init__(self, cluster: Cluster) -> None:
        self.seen = False
        self._cluster = cluster
        self._ended = threading.Event()
        self._syncer = threading.Thread(target=self._try_the_disk)

    def __enter__(self) -> "Starvation":
        self._began, self._waited = time.monotonic(), self._waits_for_a_core()
        self._syncer.start()
        return self

    def __exit__(self, *_: object) -> None:
        waited = max(now - before for now, before in zip(self._waits_for_a_core(), self._waited))
        self.seen |= waited > STARVED_SHARE * (time.monotonic() - self._began)
        self._ended.set()
        self._syncer.join()

    def _waits_for_a_core(self) -> list[float]:
        members = [*self._cluster.logs, *self._cluster.nodes]
        return [int(Path(f"/proc/{member.pid}/schedstat").read_text().split()[1]) / 1e9 for member in members]

    def _try_the_disk(self) -> None:
        with open(self._cluster.directory / "synced", "wb", buffering=0) as file:
            while not self._ended.wait(0.02):
                began = time.monotonic()
                file.write(b".")
                os.fdatasync(file)
                if time.monotonic() - began > SLOW_SYNC_S:
                    self.seen = True


def outcome(
    client: Client,
    *command: Argument,
    passing_errors: Optional[list[Error]] = None,
    resent_after: tuple[str, ...] = ("TRYAGAIN", "INDOUBT"),
) -> Any:
    """A write's own reply, however long it takes: it is sent again under ONCE while it is refused or in doubt."""
    name, end = str(uuid.uuid4()), time.monotonic() + 60
    while True:
        with Client(client.socket.getpeername()[1]) as fresh:  # a connection that has been refused takes no more writes
            reply = fresh.ask("ONCE", name, 1, *command)
        if not isinstance(reply, Error) or reply.prefix not in resent_after:
            return reply
        assert time.monotonic() < end, reply
        if passing_errors is not None:
            passing_errors.append(reply)


def outcome_in_time(cluster: Cluster, client: Client, *command: Argument) -> Any:
    """The first try has it, unless the machine was starved."""
    passing_errors: list[Error] = []
    with Starvation(cluster) as starvation:
        reply = outcome(client, *command, passing_errors=passing_errors)
    assert starvation.seen or not passing_errors
    return reply
