"""Clients that set a scene, and clients that look on."""

import random
import resource
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Callable, Iterable, Iterator, Sequence

from harness import Client, Cluster, Error, Node, wait_until
from harness.resp import Argument

PASSING_ERRORS = ("LOADING", "CLUSTERDOWN", "TRYAGAIN", "NOTRUN", "INDOUBT")


def prefix(reply: Any) -> str:
    """Of an error. Any other reply has none."""
    return reply.prefix if isinstance(reply, Error) else ""


def errors_in(replies: Iterable[Any]) -> Counter[str]:
    return Counter(filter(None, map(prefix, replies)))


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def ask(node: Node, *command: Argument) -> Any:
    """On a new connection, since one that has been refused takes no more writes."""
    with node.client(timeout=120) as client:
        return client.ask(*command)


def insist(node: Node, *command: Argument) -> Any:
    """The reply to a command that is safe to repeat, once it is no error."""

    def attempt() -> list[Any]:
        with node.client() as client:
            return [client(*command)]

    return wait_until(attempt, str(command[0]))[0]


def settle(node: Node, *command: Argument) -> Any:
    """The same, but it may be an error that would not pass."""
    return wait_until(lambda: [] if prefix(reply := ask(node, *command)) in PASSING_ERRORS else [reply])[0]


def figure(client: Client, name: str) -> int:
    return int(client.info("everything")[name])


def takes_writes(cluster: Cluster) -> bool:
    return not any(prefix(ask(node, "SET", "probe", 1)) for node in cluster.nodes)


def fill(node: Node, megabytes: int) -> None:
    """With strings of 1,000 bytes, from `fill:0` on."""
    for first in range(0, megabytes * 1000, 500):
        pairs: list[Argument] = []
        for number in range(first, first + 500):
            pairs += [f"fill:{number}", random.randbytes(1000)]
        insist(node, "MSET", *pairs)


def allow_many_connections() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@contextmanager
def repeating(*jobs: Callable[[], object]) -> Iterator[None]:
    """Repeats each job on a thread of its own while the block runs. Their exceptions are raised at its end."""
    ended = threading.Event()

    def repeat(job: Callable[[], object]) -> None:
        while not ended.is_set():
            job()

    with ThreadPoolExecutor(len(jobs)) as pool:
        results = pool.map(repeat, jobs)
        try:
            yield
        finally:
            ended.set()
            list(results)


@dataclass
class Experience:
    errors: Counter[str] = field(default_factory=Counter)
    longest_wait_s: float = 0

    @property
    def is_undisturbed(self) -> bool:
        return not self.errors and self.longest_wait_s < 2


@contextmanager
def bystanders(nodes: Sequence[Node]) -> Iterator[Experience]:
    """A client on each of the nodes sends a small write every 20 ms."""
    experience, lock = Experience(), threading.Lock()

    def write(node: Node) -> None:
        sent = time.monotonic()
        reply = ask(node, "INCR", f"bystander:{node.name}")
        with lock:
            experience.longest_wait_s = max(experience.longest_wait_s, time.monotonic() - sent)
            experience.errors += errors_in([reply])
        time.sleep(0.02)

    with repeating(*(partial(write, node) for node in nodes)):
        yield experience
