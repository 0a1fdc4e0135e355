"""Seeded traffic that leaves every kind of operation in a cluster's log, for test_replay.py.

A checkpoint has a fingerprint of every edit, and the sum of the units that requests were charged. That sum leaves out
a small allowance for each request, so many commands here are sent behind one that uses it up.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator, Sequence

from datasets import fill
from differential import TEMPLATES, TEMPLATES_OF_REDIS_8, TEMPLATES_OF_VALKEY, Generator, has_one_reply
from harness import Cluster, Error, lockstep, wait_until
from harness.resp import Argument

Command = Sequence[Argument]

CALL = "return redis.pcall(unpack(ARGV))"
BALLAST = ("LPOS", "ballast", "missing")
LIBRARY = (
    "#!lua name=relay\nredis.register_function('relay', function(keys, args) return redis.pcall(unpack(args)) end)"
)
UNCOMPARED = {  # what has no template, since no other server's reply is the same
    "string": "DELIFEQ key value; MSETEX (key value) [<NX | XX>] [EX seconds]",
    "set": "SADD key {member}; SPOP key [count]; SRANDMEMBER key index; RANDOMKEY",
    "hash": "HSET key {member value}; HRANDFIELD key index; HSCAN key 0 COUNT count",
    "zset": "ZADD key {score member}; ZRANDMEMBER key index; ZSCAN key 0 COUNT count",
}


def drawn(seed: int, count: int) -> Iterator[list[Command]]:
    """Batches of commands of every family, on small collections and then on large ones."""
    for large in (False, True):
        for templates in (TEMPLATES, TEMPLATES_OF_VALKEY, TEMPLATES_OF_REDIS_8, UNCOMPARED):
            generator = Generator(seed, large, templates)
            for family in templates:
                commands = (generator.command(family) for _ in range(count))
                yield [command for command in commands if has_one_reply(command)]


def transaction(*commands: Command) -> list[Command]:
    return [("MULTI",), *commands, ("EXEC",)]


def bounces(cluster: Cluster) -> int:
    with cluster.client() as client:
        return int(client.info("lockstep")["bounced_writes"])


class Recording:
    """`stages` are run in order. The cluster has the program's nodes, and is new."""

    def __init__(self, program: Path, cluster: Cluster):
        self.program = program
        self.cluster = cluster
        self.client = cluster.client()
        self.stages: list[Callable[[], None]] = [
            self.large_collections,
            self.lone_commands,
            self.transactions,
            self.scripts,
            self.once,
            self.watches,
            self.waiting_clients,
            self.game,
            self.bounced_writes,
            self.work_limits,
            self.expiry,
            self.flushes,
        ]

    def large_collections(self) -> None:
        client = self.client
        fill(client, large=3000)
        client("RPUSH", "ballast", *range(2000))
        for start in range(0, 60_000, 1000):  # a tree of three levels
            client(
                "ZADD", "ladder", *(word for i in range(start, start + 1000) for word in (str(i % 977), f"player {i}"))
            )
        draw = random.Random(1).randrange
        for _ in range(300):
            commands: list[Command] = [
                ("ZINCRBY", "ladder", draw(-500, 500), f"player {draw(70_000)}"),
                ("ZREM", "ladder", f"player {draw(70_000)}"),
                ("HINCRBY", "hash:3000", f"field {draw(4000)}", draw(10**9)),
                ("HDEL", "hash:3000", f"field {draw(4000)}"),
                ("SMOVE", "set:3000", "set:3", f"member {draw(4000)}"),
                ("LSET", "list:3000", draw(3000), "x" * draw(300)),
                ("SETRANGE", "compressible", draw(300_000), "y" * draw(3000)),
            ]
            client.pipeline(commands)
            client.pipeline(transaction(BALLAST, *commands))
        for key in ("hash:3000", "zset:3000", "list:3000", "set:3000", "stream:3000", "sketch"):
            client("RESTORE", f"restored {key}", 0, client("DUMP", key))
            client("COPY", key, f"copied {key}")
        client("ZREMRANGEBYRANK", "ladder", 5000, 9000)
        client("MSET", *(word for part in range(4) for word in (f"sent in parts {part}", "z" * 4_000_000)))

    def lone_commands(self) -> None:
        for batch in drawn(seed=1, count=150):
            self.client.pipeline(batch)

    def transactions(self) -> None:
        self.client("CONFIG", "SET", "notify-keyspace-events", "KEA")
        for batch in drawn(seed=2, count=150):
            for command in batch:  # with a write, since one that only reads is not logged
                self.client.pipeline(transaction(BALLAST, command, ("INCR", "transactions")))
        self.client("CONFIG", "SET", "notify-keyspace-events", "")

    def scripts(self) -> None:
        client = self.client
        client("FUNCTION", "LOAD", LIBRARY)
        sha = client("SCRIPT", "LOAD", f"redis.call('LPOS', 'ballast', '') redis.call('INCR', 'scripts') {CALL}")
        forms: list[Command] = [("EVAL", CALL, 0), ("EVALSHA", sha, 0), ("FCALL", "relay", 0)]
        for batch in drawn(seed=3, count=100):
            client.pipeline([*forms[index % 3], *command] for index, command in enumerate(batch))
        chance = "cjson.encode({math.random(), redis.call('TIME'), redis.call('SPOP', 'set:3000'), redis.sha1hex('')})"
        client("EVAL", f"for i = 1, 200 do redis.call('RPUSH', KEYS[1], {chance}) end", 1, "drawn")
        assert isinstance(client.ask("EVAL", "redis.call('INCR', 'scripts') error('late')", 0), Error)

    def once(self) -> None:
        for index, batch in enumerate(drawn(seed=4, count=30)):
            wrapped: list[Command] = [
                ("ONCE", f"id {index}", 1 + 2 * number, *command) for number, command in enumerate(batch)
            ]
            self.client.pipeline([*wrapped, *wrapped[::3]])
        for _ in range(2):
            self.client.pipeline([("MULTI",), BALLAST, ("INCR", "once"), ("ONCE", "other", 1, "EXEC")])
            self.client("ONCE", "other", 2, "EVAL", "return redis.call('SET', 'once drawn', math.random())", 0)
        self.client.pipeline(("ONCE", "busy", number, "INCR", "once") for number in [*range(2, 3000), 1])

    def watches(self) -> None:
        """Those of the strict port are in the log."""
        for strict in (False, True):
            for key in ("hash:3000", "ladder", "missing", "watched"):
                for is_changed in (False, True):
                    with self.cluster.client(strict=strict) as client:
                        client("WATCH", key, "watched")
                        self.client.pipeline([("INCR", "watched")] * is_changed)
                        reply = client.pipeline(transaction(BALLAST, ("INCR", "watched")))[-1]
                        assert (reply is None) == is_changed
        with self.cluster.client(strict=True) as client:
            client("WATCH", "left behind")
        self.client("INCR", "left behind")
        with self.cluster.client(1, strict=True) as client:
            client.pipeline(transaction(("INCR", "left behind")))

    def waiting_clients(self) -> None:
        with self.cluster.client(1) as waiter, self.cluster.client(1) as listener:
            listener("SUBSCRIBE", "news")
            pairs: list[tuple[Command, Command]] = [
                (("BLMOVE", "jobs", "taken", "LEFT", "RIGHT", 30), ("RPUSH", "jobs", "job")),
                (("BZPOPMIN", "timers", 30), ("ZADD", "timers", 1, "timer")),
                (
                    ("XREADGROUP", "GROUP", "waiting", "ann", "BLOCK", 30_000, "STREAMS", "stream:empty", ">"),
                    ("XADD", "stream:empty", "*", "a", 1),
                ),
            ]
            for wait, wake in pairs:
                waiter.send(*wait)
                wait_until(lambda: self.cluster.client(1).info("clients")["blocked_clients"] == "1")
                self.client(*wake)
                assert waiter.read()
            self.client("PUBLISH", "news", "text")

    def game(self) -> None:
        nodes = ["--nodes", ",".join(node.address for node in self.cluster.nodes), "--threads", 1]
        run = ["run", "--operations", 6000, "--write-share", 0.9, "--connections", 8, "--verify", "nothing"]
        ways = [[*run, "--seed", seed, "--write-as", way] for seed, way in enumerate(["plain", "multi", "script"], 1)]
        for job in [["load", "--players", 2000], *ways]:
            lockstep("bench", *job, *nodes, check=True, program=self.program)

    def bounced_writes(self) -> None:
        """Each is much costlier in its turn than its node has foreseen, and has other writes behind it."""

        def send(node: int) -> None:
            with self.cluster.client(node) as client:
                for _ in range(3):
                    name = f"grows {node}"
                    grow = ("ZUNIONSTORE", name, 2, "ladder", "zset:3000")
                    client.pipeline([("DEL", name), grow, ("COPY", name, "grown", "REPLACE"), ("INCR", "behind")])

        before = bounces(self.cluster)
        with ThreadPoolExecutor() as threads:
            list(threads.map(send, range(len(self.cluster.nodes))))
        assert bounces(self.cluster) > before

    def work_limits(self) -> None:
        """No checkpoint counts the bytes that a request holds. So these are logged on both sides of that limit."""
        client = self.client
        client("CONFIG", "SET", "work-limit-bytes", "1mb")
        commands: list[Command] = [
            ("SET", "limited", "x" * 5000),
            ("HSET", "hash:3000", "field 1", 1),
            ("ZADD", "ladder", 1, "player 1"),
            ("LSET", "list:3000", 1500, "x"),
            ("SUNIONSTORE", "limited", "set:3000"),
        ]
        for command in commands:

            def fits(size: int) -> bool:
                pad: list[Command] = [("SET", "pad", "x" * size), ("DEL", "pad")]
                reply = client.pipeline(transaction(command, *pad, ("INCR", "fitted")))[-1]
                return not isinstance(reply, Error)

            low, high = 0, 2**21
            assert fits(low) and not fits(high), command
            while high - low > 1:
                middle = (low + high) // 2
                low, high = (middle, high) if fits(middle) else (low, middle)
        client("CONFIG", "SET", "work-limit-bytes", 0, "work-limit-units", 20_000)
        assert isinstance(client.ask("EVAL", "while true do redis.call('INCR', 'endless') end", 0), Error)
        client("CONFIG", "SET", "work-limit-units", 0)

    def expiry(self) -> None:
        client = self.client
        client("SELECT", 3)
        for number in range(1000):
            life = 1 + number % 200
            client.pipeline(
                [
                    ("SET", f"brief {number}", number, "PX", life),
                    ("HSETEX", f"fields {number % 7}", "PX", life, "FIELDS", 1, number, number),
                    ("APPEND", f"brief {number // 2}", "x"),
                    ("PEXPIRE", f"brief {number // 2}", life),
                ]
            )
        client.pipeline([("ZADD", "large", *range(8000)), ("PEXPIRE", "large", 50)])
        wait_until(lambda: not client("DBSIZE"), "the sweeps")
        client("SELECT", 0)

    def flushes(self) -> None:
        self.client.pipeline([("UNLINK", "ladder"), ("SWAPDB", 0, 1), ("FLUSHDB",), ("SCRIPT", "FLUSH")])
        self.client.pipeline([("FUNCTION", "DELETE", "relay"), ("SELECT", 15), ("FLUSHDB",), ("SELECT", 0)])
