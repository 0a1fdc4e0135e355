"""Watches that a lost connection or a lost node leaves behind on the strict port."""

import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Any, Callable, Sequence

import pytest

from harness import Client, Cluster, wait_until
from harness.resp import Error, encode

PURCHASE = [("MULTI",), ("INCR", "gold"), ("EXEC",)]


def outcome(reply: Any) -> str:
    return reply.prefix if isinstance(reply, Error) else "nil" if reply is None else "ran"


def purchase(port: int, source: str = "127.0.0.1", commands: Sequence[tuple[str, ...]] = PURCHASE) -> str:
    """What becomes of it on a new connection, once it is not refused."""

    def attempt() -> str:
        with Client(port, source=source) as client:
            got = outcome(client.pipeline(commands)[-1])
        return "" if got in ("LOADING", "CLUSTERDOWN", "TRYAGAIN") else got

    return wait_until(lambda: attempt() or None, "a verdict")


@pytest.mark.parametrize("fault", ["close", "kill", "pause", "wipe"])
def test_a_watch_left_behind_discards_only_its_own_addresss_transaction(cluster: Cluster, fault: str) -> None:
    holder, other, _ = cluster.nodes
    with holder.client(strict=True) as watcher, other.client() as rival:
        watcher("WATCH", "gold")
        rival("SET", "gold", 0)
        if fault == "close":
            watcher.close()
        elif fault == "wipe":
            holder.kill()
            holder.wipe()
            holder.start()
            holder.wait_for("serving")
        else:
            getattr(holder, fault)()
        for node in cluster.nodes if fault in ("close", "wipe") else [other]:
            assert purchase(node.strict_port) == "EXECABORT"
        assert purchase(other.strict_port, source="127.0.1.1") == purchase(other.port) == "ran"
        assert rival("GET", "gold") == b"2"
    if fault == "pause":
        holder.resume()


def test_a_clean_stop_leaves_no_watch_behind_that_has_just_ended(cluster: Cluster) -> None:
    holder, other, _ = cluster.nodes
    for _ in range(5):
        with holder.client(strict=True) as watcher:
            for command in ("WATCH", "gold"), ("SET", "gold", 0), ("MULTI",), ("GET", "gold"), ("EXEC",):
                watcher(*command)
            holder.stop()
        holder.start()
        holder.wait_for("serving")
    assert purchase(other.strict_port) == "ran"


@pytest.mark.parametrize("fault", ["close", "shutdown", "kill"])
def test_a_discarded_transaction_stays_guarded_until_its_client_has_read_that(cluster: Cluster, fault: str) -> None:
    """A process that stalls finds its timeout due before it looks at its socket, and sends the transaction again."""
    holder, other, _ = cluster.nodes
    with holder.client(strict=True) as watcher:
        watcher.pipeline([("WATCH", "gold"), ("SET", "gold", 0)])
        for command in PURCHASE:
            watcher.send(*command)
        wait_until(lambda: watcher.socket.recv(100, socket.MSG_PEEK).endswith(b"*-1\r\n"), "the reply")
        time.sleep(0.5)  # for TCP to acknowledge it
        if fault == "kill":
            holder.kill()
        if fault == "shutdown":
            holder.pause()  # so that it finds the reset behind the close, however busy the machine is
            watcher.socket.shutdown(socket.SHUT_RDWR)
            watcher.close()
            holder.resume()
    assert purchase(other.strict_port) == "EXECABORT"


def test_a_close_that_came_before_the_reply_ends_no_watch(cluster: Cluster) -> None:
    """A proxy passes on its client's close, and then still takes the reply."""
    holder, other, _ = cluster.nodes
    with holder.client(strict=True) as proxy:
        proxy.pipeline([("WATCH", "gold"), ("SET", "gold", 0)])
        holder.pause()
        proxy.socket.sendall(b"".join(encode(*command) for command in PURCHASE))
        proxy.socket.shutdown(socket.SHUT_WR)
        time.sleep(2.5)  # so that the node refuses it at once
        proxy.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        holder.resume()
        while proxy.socket.recv(100):
            pass
    time.sleep(0.5)  # for the node to end a watch that it takes for finished
    assert purchase(other.strict_port) == "EXECABORT"


def test_a_node_that_wakes_to_many_abandoned_transactions_ends_none_of_their_watches(cluster: Cluster) -> None:
    """It takes hundreds of replies at once for client threads to send some of them."""
    holder, other, _ = cluster.nodes
    for turn in range(3):
        purchases = {key: [("MULTI",), ("INCR", key), ("EXEC",)] for key in (f"gold:{turn}:{n}" for n in range(300))}
        with ExitStack() as closing:
            watchers = {key: closing.enter_context(holder.client(strict=True)) for key in purchases}
            for key, watcher in watchers.items():
                assert watcher.pipeline([("WATCH", key), ("SET", key, 0)]) == ["OK", "OK"]
            holder.pause()
            for key, watcher in watchers.items():
                watcher.socket.sendall(b"".join(encode(*command) for command in purchases[key]))
        time.sleep(2.5)  # so that it wakes to a call to answer for its watches
        holder.resume()
        time.sleep(1)  # for it to end any that it takes for finished
        assert {purchase(other.strict_port, commands=commands) for commands in purchases.values()} == {"EXECABORT"}
        wait_until(lambda: purchase(holder.strict_port) == "ran", "the node to serve again")


@pytest.mark.parametrize("is_pipelined", [False, True])
def test_quit_just_after_exec_leaves_no_watch_behind(cluster: Cluster, is_pipelined: bool) -> None:
    for node in cluster.nodes:
        with node.client(strict=True) as watcher:
            watcher("WATCH", "gold")
            watcher.pipeline([*PURCHASE, ("QUIT",)] if is_pipelined else PURCHASE)
            if not is_pipelined:
                watcher("QUIT")
        assert purchase(node.strict_port) == "ran"


def test_a_script_runs_beside_a_watch_of_many_keys_when_data_is_cold(make_cluster: Callable[..., Cluster]) -> None:
    holder, other = make_cluster(logs=1, nodes=2, node_flags=["--cache", "8mb"]).nodes
    with holder.client(strict=True) as watcher:
        for start in range(0, 40_000, 100):
            watcher("MSET", *(word for key in range(start, start + 100) for word in (key, random.randbytes(1000))))
        time.sleep(3)  # for the caches to let go of it
        purses = [f"gold:{number}" for number in range(150)]
        watcher.pipeline([*(("SET", purse, 100) for purse in purses), ("WATCH", *purses, "stock")])
        restock = [("MULTI",), ("EVAL", "return redis.call('INCR', KEYS[1])", "1", "stock"), ("EXEC",)]
        assert purchase(other.strict_port, commands=restock) == "ran"


class Reconnecting:
    """Sends what got no reply again on a new connection, to any node, as ioredis does."""

    def __init__(self, cluster: Cluster):
        self.ports = [node.strict_port for node in cluster.nodes]
        self.client = Client(self.ports[0])

    def last_reply(self, *commands: tuple[Any, ...]) -> Any:
        while True:
            with suppress(OSError):
                reply = self.client.pipeline(commands)[-1]
                if outcome(reply) not in ("LOADING", "CLUSTERDOWN", "TRYAGAIN"):
                    return reply
            self.reconnect()

    def reconnect(self) -> None:
        self.client.close()
        time.sleep(0.01)
        with suppress(OSError):
            self.client = Client(random.choice(self.ports))


def count_by_check_and_set(cluster: Cluster, stop: threading.Event, confirmed: list[int]) -> None:
    library = Reconnecting(cluster)
    while not stop.is_set():
        if isinstance(library.last_reply(("WATCH", "count")), Error):
            continue
        if isinstance(count := library.last_reply(("GET", "count")), Error):
            continue
        if random.random() < 0.2:
            library.reconnect()
        number = int(count or 0) + 1
        if outcome(library.last_reply(("MULTI",), ("SET", "count", number), ("EXEC",))) == "ran":
            confirmed.append(number)
    library.client.close()


def test_clients_that_reconnect_inside_their_transactions_lose_no_update(cluster: Cluster) -> None:
    stop = threading.Event()
    confirmed: list[int] = []
    with ThreadPoolExecutor(4) as pool:
        clients = [pool.submit(count_by_check_and_set, cluster, stop, confirmed) for _ in range(4)]
        try:
            for node in cluster.nodes:
                goal = len(confirmed) + 50
                wait_until(lambda: len(confirmed) > goal, "updates")
                node.kill()
                node.start()
                node.wait_for("serving")
        finally:
            stop.set()
        for client in clients:
            client.result()
    assert len(set(confirmed)) == len(confirmed)
