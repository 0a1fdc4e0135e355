"""Running `lockstep export --follow` and `lockstep changes`, and looking at what they have given."""

import base64
import json
import random
import signal
from pathlib import Path
from typing import Any

from datasets import contents
from harness import PROGRAM, Client, Cluster, Process, wait_until


def exporter(cluster: Cluster, target: str, tmp_path: Path, name: str = "export", *flags: object) -> Process:
    command = [PROGRAM, "export", "--log", cluster.log_list, "--to", target, "--follow", "--dir", tmp_path / "follower"]
    return Process([*command, *flags], tmp_path / f"{name}.log")


def feed(cluster: Cluster, tmp_path: Path, name: str, *flags: object) -> Process:
    return Process(
        [PROGRAM, "changes", "--log", cluster.log_list, "--dir", tmp_path / "follower", *flags], tmp_path / name
    )


def await_output(process: Process, text: str, times: int = 1) -> None:
    wait_until(lambda: process.output().count(text) >= times or not process.running, repr(text))
    assert process.running, process.output()


def finish(process: Process) -> None:
    process.signal(signal.SIGINT)
    assert process.wait() == 0, process.output()


def lines_of(process: Process) -> list[Any]:
    return [json.loads(line) for line in process.output().split("\n")[:-1] if line.startswith("{")]


def replay(lines: list[Any], client: Client) -> None:
    for line in lines:
        for database, *words in line["commands"]:
            client("SELECT", database)
            client(*(base64.b64decode(word["base64"]) if isinstance(word, dict) else word for word in words))


def trim_past(cluster: Cluster, position: int) -> None:
    client = cluster.client()

    def trimmed() -> bool:
        for _ in range(10):
            client.ask("SET", "filler", random.randbytes(50_000))
        return bool(cluster.status()["first"] > position + 1)

    wait_until(trimmed, "the log to be trimmed")


def without_bookmark(client: Client) -> dict[Any, Any]:
    (bookmark,) = client("KEYS", "lockstep:export:*")
    client("DEL", bookmark)
    return contents(client)
