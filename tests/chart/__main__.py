"""A release's life. It takes a directory, and reads the rendered chart from its input."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import redis

from harness import wait_until

from .pods import Pod, Release

release = Release(Path(sys.argv[1]), sys.stdin.read())
pods = release.pods
LOGS = [f"game-log-{number}" for number in range(release.find("StatefulSet", "game-log")["spec"]["replicas"])]
NODES = [f"game-node-{number}" for number in range(7)]


def start(names: list[str]) -> None:
    for name in names:
        release.start(name)


def await_ready() -> None:
    for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
        wait_until(lambda: all(pod.passes(probe) for pod in pods.values()), probe)


def terminate(names: list[str]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(Pod.terminate, [pods.pop(name) for name in names]))


def connect(name: str) -> "redis.Redis[bytes]":
    pod = pods[name]
    port = pod.port(release.find("Service")["spec"]["ports"][0]["targetPort"])
    return redis.Redis(pod.address, port, password=release.secrets["passwords"].split()[-1])


def ask(*command: str) -> Any:
    with connect(NODES[0]) as client:
        return client.execute_command(*command)


def write_until_closed(client: "redis.Redis[bytes]") -> None:
    """An error reply is raised, but for `LOADING`, which the library takes for a lost connection."""
    with suppress(redis.ConnectionError):
        while True:
            client.incr("visits")


def members(zones: int = 3) -> list[str]:
    status = pods[LOGS[0]].execute("lockstep", "status", "--json", "--config", "/etc/lockstep/config/lockstep.conf")
    nodes = json.loads(status.stdout)["nodes"]
    assert {node["zone"] for node in nodes} == {f"zone{number}" for number in range(zones)}
    return sorted(node["address"].partition(".")[0] for node in nodes)


print("Installing.")
release.scale_nodes(7)
with Pod(release, "game-form", release.find("Job", "game-form")["spec"]["template"]["spec"]) as job:
    start(NODES + LOGS)
    assert job.wait() == 0, job.output()
await_ready()
assert ask("INCR", "n") == 1

print("Restarting each member at a new address.")
for member in LOGS + NODES:
    terminate([member])
    assert member in LOGS or members() == NODES
    start([member])
    await_ready()
assert (ask("INCR", "n"), members()) == (2, NODES)

print("Scaling from seven nodes to three.")
release.scale_nodes(3)
with ThreadPoolExecutor(16) as writers:
    writing = writers.map(write_until_closed, [connect(name) for name in NODES[3:] * 4])
    wait_until(lambda: int(ask("GET", "visits") or 0) > 100, "the writes to begin")
    terminate(NODES[3:])
    list(writing)
assert (ask("INCR", "n"), members()) == (3, NODES[:3])

print("Scaling to nothing, and to five.")
release.scale_nodes(0)
terminate(NODES[:3])
assert members() == NODES[:3]
terminate(LOGS)
release.scale_nodes(5)
start(NODES[:5] + LOGS)
await_ready()
assert (ask("INCR", "n"), members()) == (4, NODES[:5])

print("Scaling to two, while one of those is away.")
release.scale_nodes(2)
with ThreadPoolExecutor(1) as leavers:
    terminate(NODES[1:2])
    leaving = leavers.submit(terminate, NODES[2:5])
    time.sleep(13)
    start(NODES[1:2])
    leaving.result()
await_ready()
assert ask("INCR", "n") == 5
assert members(zones=2) == NODES[:2]
