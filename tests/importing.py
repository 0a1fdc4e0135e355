"""Running `lockstep import`, and looking at what it has left."""

import signal
import subprocess
from pathlib import Path
from typing import Any, Iterable

from datasets import contents
from harness import PROGRAM, Client, Cluster, Process, RedisServer, lockstep


def addresses(cluster: Cluster) -> str:
    return ",".join(node.address for node in cluster.nodes)


def held(cluster: Cluster) -> dict[Any, Any]:
    return contents(next(node for node in cluster.nodes if node.running).client(strict=True))


def import_keys(
    cluster: Cluster, tmp_path: Path, keys: Iterable[str], *flags: str, deadline: bytes = b""
) -> subprocess.CompletedProcess[str]:
    """Imports a file with these keys."""
    records = b"".join(deadline + b"\0%c%s\1x" % (len(key), key.encode()) for key in keys)
    (tmp_path / "keys.rdb").write_bytes(b"REDIS0011\xfe\0" + records + b"\xff" + bytes(8))
    return lockstep("import", "--from", tmp_path / "keys.rdb", "--to", addresses(cluster), *flags)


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
