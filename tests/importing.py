"""Running `lockstep import`, and looking at what it has left."""

import signal
from pathlib import Path
from typing import Any

from datasets import contents
from harness import PROGRAM, Client, Cluster, Process, RedisServer


def addresses(cluster: Cluster) -> str:
    return ",".join(node.address for node in cluster.nodes)


def held(cluster: Cluster) -> dict[Any, Any]:
    return contents(next(node for node in cluster.nodes if node.running).client(strict=True))


def start_following(redis_server: RedisServer, cluster: Cluster, tmp_path: Path, *flags: str) -> Process:
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", addresses(cluster), "--follow", *flags]
    redis_server.client()("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    return Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log")


def cut_over(importer: Process) -> None:
    importer.signal(signal.SIGINT)
    assert importer.wait() == 0, importer.output()


def field_deadlines(client: Client, key: str | bytes) -> tuple[Any, Any, Any]:
    fields = sorted(client("HKEYS", key))
    asked = ("HPEXPIRETIME", key, "FIELDS", len(fields), *fields)
    return fields, client("HMGET", key, *fields), client(*asked)
