"""Load for tests of operations: it shows afterwards that no acknowledged write was lost or repeated."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Sequence

from .process import wait_until
from .resp import Client, Error

Form = Callable[[Client, str], Any]


def _plain(client: Client, key: str) -> Any:
    return client("INCR", key)


def _by_script(client: Client, key: str) -> Any:
    return client("EVAL", "return redis.call('INCR', KEYS[1])", 1, key)


def _in_transaction(client: Client, key: str) -> Any:
    reply = client.pipeline([("MULTI",), ("INCR", key), ("PUBLISH", "counts", key), ("EXEC",)])[-1]
    if isinstance(reply, Error):
        raise reply
    return reply[0]


FORMS = (_plain, _by_script, _in_transaction)


class Counting:
    """While the block runs, each of some threads increments a key of its own, connecting again when it must."""

    def __init__(self, connect: Callable[[int], Client], threads: int = 6, forms: Sequence[Form] = (_plain,)):
        self._forms = forms
        self._connect = connect
        self._acknowledged = [0] * threads
        self._unknown = [0] * threads
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(threads)
        self.errors: list[str] = []
        self.lost_connections = 0

    def __enter__(self) -> "Counting":
        self._results = self._pool.map(self._count, range(len(self._acknowledged)))
        self.wait_for_progress()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        list(self._results)
        self._pool.shutdown()

    def wait_for_progress(self) -> None:
        before = list(self._acknowledged)
        wait_until(lambda: all(now > then + 20 for now, then in zip(self._acknowledged, before)), "writes to go on")

    def check(self, client: Client, exactly: bool = False) -> None:
        """`exactly` is for when no process was killed, so that a write without a reply cannot have run."""
        for thread, acknowledged in enumerate(self._acknowledged):
            most = acknowledged + (0 if exactly else self._unknown[thread])
            assert acknowledged <= int(client("STRICT", "GET", f"count:{thread}")) <= most

    def _count(self, thread: int) -> None:
        while not self._stop.is_set():
            try:
                with self._connect(thread) as client:
                    while not self._stop.is_set():
                        self._increment(thread, client)
            except (OSError, Error):
                time.sleep(0.02)

    def _increment(self, thread: int, client: Client) -> None:
        try:
            self._forms[thread % len(self._forms)](client, f"count:{thread}")
            self._acknowledged[thread] += 1
        except Error as error:
            self.errors.append(error.prefix)
            self._unknown[thread] += error.prefix == "INDOUBT"
            raise
        except OSError:
            self.lost_connections += 1
            self._unknown[thread] += 1
            raise
