"""The driver for redis-py, with threads or with asyncio. ../README.md says what a driver does.

The jobs are written once, as coroutines. With threads, each has an event loop of its own, and nothing to await.
"""

import asyncio
import importlib
import inspect
import itertools
import logging
import os
import random
import sys
import threading
from typing import Any, Awaitable, Callable

import redis

STYLE, WAY, NAME = sys.argv[1:4]
TIMEOUT_S = int(sys.argv[4]) / 1000
ADDRESSES = [("127.0.0.1", int(port)) for port in sys.argv[5:]]
PASSWORD = os.environ.get("PASSWORD")
COUNTER = f"{{{NAME}}}:counter"


def report(*words: object) -> None:
    os.write(1, (" ".join(" ".join(map(str, words)).split())[:120] + "\n").encode())


async def result(value: Any) -> Any:
    return await value if inspect.isawaitable(value) else value


def connect() -> Any:
    package = "redis.asyncio" if STYLE == "asyncio" else "redis"
    options: dict[str, Any] = {"socket_timeout": TIMEOUT_S} if TIMEOUT_S else {}
    options["password"] = PASSWORD
    if WAY == "sentinel":
        module = importlib.import_module(f"{package}.sentinel")
        sentinel_options = {**options, "retry": None} if TIMEOUT_S else options
        return module.Sentinel(ADDRESSES, sentinel_kwargs=sentinel_options, **options).master_for("lockstep")
    if WAY == "cluster":
        module = importlib.import_module(f"{package}.cluster")
        login = {"password": PASSWORD} if STYLE == "asyncio" else {}  # 4.3 gives these nodes none of its options
        nodes = [module.ClusterNode(*address, **login) for address in ADDRESSES]
        return module.RedisCluster(startup_nodes=nodes, **options)
    return importlib.import_module(package).Redis(host=ADDRESSES[0][0], port=ADDRESSES[0][1], **options)


async def swap(client: Any, attempt: str) -> str:
    transaction = client.pipeline(transaction=True)
    try:
        await result(transaction.watch(COUNTER))
        value = int(await result(transaction.get(COUNTER)) or 0) + 1
        await asyncio.sleep(0.01)
        transaction.multi()
        transaction.set(COUNTER, value)
        transaction.rpush(f"{{{NAME}}}:swaps", f"{attempt}={value}")
        await result(transaction.execute())
        return "done"
    except redis.WatchError:
        return "discarded"
    finally:
        await result(transaction.reset())


async def pipeline(client: Any, attempt: str) -> str:
    commands = client.pipeline(transaction=False)
    for key in range(5):
        commands.hincrby(f"{NAME}:increments:{key}", attempt, 1)
    await result(commands.execute())
    return "done"


async def read_back(client: Any, _: str) -> str:
    written = await result(client.incr(f"{NAME}:own"))
    return f"done {written - int(await result(client.get(f'{NAME}:own')) or 0)}"


async def scan(client: Any, _: str) -> str:
    keys = client.scan_iter("scanned:*", 1000)
    return f"done {len([key async for key in keys] if STYLE == 'asyncio' else list(keys))}"


async def publish(client: Any, attempt: str) -> str:
    await result(client.publish(NAME, attempt.split("-")[1]))
    return "done"


async def listen(client: Any, _: str) -> str:
    subscription = client.pubsub(ignore_subscribe_messages=True)
    try:
        await result(subscription.subscribe(NAME))
        while True:
            if message := await result(subscription.get_message(timeout=1)):
                report("listen", message["data"].decode(), "done")
    finally:
        await result(subscription.reset())


async def repeat(worker: str, pause_s: float, job: Callable[[Any, str], Awaitable[str]], client: Any) -> None:
    report(worker, 0, "started")
    for number in itertools.count(1):
        try:
            report(worker, number, await job(client, f"{worker}-{number}"))
        except Exception as error:
            report(worker, number, "failed", type(error).__name__, error)
            await asyncio.sleep(0.05)
        await asyncio.sleep(2 * pause_s * random.random())


async def main() -> None:
    client = connect()

    def private(needed: bool) -> Any:
        return connect() if needed and (STYLE, WAY) == ("asyncio", "cluster") else client

    # The asyncio cluster client cannot be shared for everything, even while nothing fails. That of 4.3 mixes up the
    # pipelines of two tasks, and that of 7.4 runs a watching transaction on another event loop.
    workers = [repeat(f"pipeline{i}", 0.02, pipeline, private(redis.VERSION < (5,))) for i in range(2)]
    workers += [repeat("scan", 0.2, scan, client), repeat("own", 0.02, read_back, client)]
    if WAY != "cluster" or redis.VERSION >= (7,):  # The cluster client of 4.3 has no transactions.
        workers += [repeat(f"swap{i}", 0.01, swap, private(True)) for i in range(4)]
    if hasattr(client, "pubsub"):
        workers += [repeat("publish", 0.05, publish, client), repeat("listen", 0, listen, client)]
    if STYLE == "asyncio":
        await asyncio.gather(*workers)
    else:
        for worker in workers:
            threading.Thread(target=asyncio.run, args=(worker,)).start()


logging.disable()
sys.unraisablehook = lambda _: None  # The destructors of 4.3 raise by the thousand during a fault.
asyncio.run(main())
