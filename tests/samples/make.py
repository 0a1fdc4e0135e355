"""Stores a sample of all that a release keeps on disk, for test_formats.py. A sample is made once and never again.

Usage, in tests/: LOCKSTEP=PROGRAM python3 -m samples.make
The tests also make one with the program under test, so this is known to work before a release needs it.
"""

import re
import socket
import tarfile
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from datasets import fill
from differential import TEMPLATES, Generator, has_one_reply
from harness import PROGRAM, ROOT, Client, Process, RedisServer, lockstep, wait_until

# A replica's address is part of its log, so every sample uses these ports.
PORT = 12990
LOG = ["--log", f"127.0.0.1:{PORT + 3}"]
SCRIPT = "return 7"
KEPT_DATABASE = 7
KEPT = ("cluster/layout", "cluster/log0", "cluster/node0", "backup", "restored", "redis/dump.rdb")


@contextmanager
def its_ports() -> Iterator[None]:
    with socket.socket(socket.AF_UNIX) as claim:

        def claimed() -> bool:
            claim.bind("\0lockstep-test-sample-ports")
            return True

        wait_until(claimed, "another test's turn to end", 300)
        yield


def up(directory: Path) -> Process:
    flags = ["--logs", 1, "--nodes", 1, "--port", PORT, "--retain", "64mb"]
    return Process([PROGRAM, "up", "--dir", directory / "cluster", *flags], directory / "up.log")


def await_newest_behaviour(client: Client) -> None:
    header = (ROOT / "src/node/machine/behaviour.h").read_text()
    newest: str = re.findall(r"kBehaviourVersion = (\d+)", header)[0]
    wait_until(lambda: client.info("lockstep")["behaviour_version"] == newest, f"behaviour version {newest}")


def write_snapshot(client: Client) -> None:
    fill(client, large=1500)
    for stream in ("stream:3", "stream:1500"):  # the same times of delivery on both servers
        for entry, consumer, *_ in client("XPENDING", stream, "readers", "-", "+", 2000):
            client("XCLAIM", stream, "readers", consumer, 0, entry, "TIME", 1_700_000_000_000)
    client("SETRANGE", "long string", 3_000_000, "end")
    client("GEOADD", "places", 13.36, 38.11, "Palermo")
    client("SWAPDB", 0, KEPT_DATABASE)


def write_log(client: Client) -> None:
    client("SELECT", KEPT_DATABASE)
    client("WATCH", "list:3")
    client.pipeline([("MULTI",), ("LPOP", "list:1500", 300), ("ZREMRANGEBYRANK", "zset:1500", 10, 700), ("EXEC",)])
    client("BLPOP", "list:3", 1)
    client("EVAL", "for i = 1, 200 do redis.call('HSET', 'hash:1500', 'new ' .. i, cjson.encode({i})) end", 0)
    client("SELECT", 0)


def write_and_discard(client: Client) -> None:
    """Leaves nothing that a client can see, but all of it counts in the fingerprint."""
    generator = Generator(seed=1, large=True)
    for _ in range(200):
        commands = [generator.command(generator.random.choice(list(TEMPLATES))) for _ in range(20)]
        client.pipeline(command for command in commands if has_one_reply(command))
    client("SELECT", 0)
    client.pipeline(("XADD", "frames", "MAXLEN", "~", 3, f"{i}-1", "image", "f" * 5000) for i in range(1, 10))
    client.pipeline(("ONCE", f"id {i % 5}", 1 + i // 5 * 2, "INCR", "once") for i in range(20))  # with gaps
    client("EVAL", "redis.call('SET', 'brief', math.random() .. tostring({}), 'PX', 1)", 0)
    time.sleep(11)  # for a sweep and an audit
    client.pipeline([("FLUSHDB",), ("SELECT", 1), ("FLUSHDB",), ("SELECT", 0)])


def make(directory: Path) -> None:
    with up(directory) as cluster:
        wait_until(lambda: "ready" in cluster.output())
        client = Client(PORT)
        await_newest_behaviour(client)
        write_snapshot(client)
        client("SET", "ticket", "used")
        client("SCRIPT", "LOAD", SCRIPT)
        client("ONCE", "me", 1, "GETDEL", "ticket")
        client("CONFIG", "SET", "notify-keyspace-events", "Kl")
        lockstep("backup", *LOG, "--dir", directory / "backup", check=True)
        write_and_discard(client)
        write_log(client)
        time.sleep(1)
        lockstep("backup", *LOG, "--dir", directory / "backup", check=True)
        assert cluster.stop() == 0
    lockstep("restore", "--from", directory / "backup", "--dir", directory / "restored", check=True)

    redis = RedisServer(directory / "redis")
    with redis:
        client = redis.client()
        write_snapshot(client)
        write_log(client)
        client("SAVE")


def store(path: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        with its_ports():
            make(Path(scratch))
        with tarfile.open(path, "x:xz") as sample:
            for name in KEPT:
                sample.add(Path(scratch, name), name)


def main() -> None:
    version = lockstep("--version", check=True).stdout.strip()
    store(Path(__file__).with_name(f"{version}.tar.xz"))


if __name__ == "__main__":
    main()
