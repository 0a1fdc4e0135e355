"""A release's life. It takes a directory, and reads the rendered chart from its input."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import redis

from harness import wait_until

from .pods import Pod, Release

release = Release(Path(sys.argv[1]), sys.stdin.read())
pods = release.pods
LOGS = [f"game-log-{number}" for number in range(3)]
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


def ask(*command: str) -> Any:
    pod = pods[NODES[0]]
    port = pod.port(release.find("Service")["spec"]["ports"][0]["targetPort"])
    with redis.Redis(pod.address, port, password=release.secrets["passwords"].split()[-1]) as client:
        return client.execute_command(*command)


def members() -> list[str]:
    status = pods[LOGS[0]].execute("lockstep", "status", "--json", "--config", "/etc/lockstep/config/lockstep.conf")
    nodes = json.loads(status.stdout)["nodes"]
    assert {node["zone"] for node in nodes} == {"zone0", "zone1", "zone2"}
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
terminate(NODES[3:])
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
