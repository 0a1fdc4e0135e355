"""The rows of docs/reference/performance.md, in groups that share a deployment and its data."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

HOT = "--only get_session --cold-share 0 --active 10000 --turnover 0"
TRADES = "--write-share 0.4 --traders 32 --weights trade_multi=100,trade_watch=100,trade_script=100"
LONE = "--only custom --write 'SET k{any:100} {bytes:100}' --read 'GET k{any:100}' --write-share 0.5 --rate 200"
SETS = "--only custom --write 'SET k{any:100000} {bytes:100}' --pipeline 16"
RANKS = "--rate 40000 --write-share 0.5 --only add_score,rank,deep_page --connections 512"
LOGINS = "--rate 20000 --logins 3000 --login-period 1"
ONCE = "--only custom --write 'ONCE id{any:4000000000} 1 INCR purchases'"  # nearly every id is new
MANY_MULTIPLEXED = "--multiplexed --connections 32"
WARM_ALL = "verify"  # which reads every key
SLOW_SYNC_US = 2000
ABSENCE_S = 8
WRITES_IN = 12  # one operation of the game in so many is a write


@dataclass
class Row:
    name: str
    flags: str
    for_valkey: bool = True
    rate: int = 0  # of a node that is one of twelve
    rebuilds: bool = False  # a client rebuilds the leaderboard meanwhile
    absence_s: int = 0  # the node is killed in the first second, and started again so much later
    applied_rate: int = 0  # if set, the node's time is given for each of so many writes a second


@dataclass
class Group:
    shape: dict[str, Any]  # fields of Setup
    load: str
    warm: str  # a bench command that fills the cache, before the first row
    rows: list[Row]
    row_named: Callable[[str], Row | None] = lambda name: None  # for rows at any rate
    warm_up_s: int = (
        1  # before each row. Every run has active players of its own, which a small cache takes a while to find
    )
    load_memory_mb: int = 0  # if set, the nodes have so much while the data is loaded
    others_on_tmpfs: bool = False  # so that the first node has the disk to itself
    on_tmpfs: bool = False  # since its nodes together would saturate one disk


def one_of_twelve(name: str) -> Row | None:
    """`p50` is 50,000 a second from pooled clients, and `m50` the same from multiplexing ones.

    `s50` is `p50` with a generator that never sleeps, so that the node does not pay for waking it.
    `p50+` searches for the highest rate that holds, from 50,000 on.
    `a50` is apply alone: 50,000 writes a second through other nodes, while this one's clients are nearly idle.
    `k50` is the same, but the node is killed and started 8 s later. It needs `--seconds` enough for its return.
    """
    if not (match := re.fullmatch(r"([psmak])(\d+)(\+?)", name)):
        return None
    kind, rate = match[1], int(match[2]) * 1000
    if kind in "ak":
        nodes = 1000
        flags = f"--one-of {nodes} --rate {rate * WRITES_IN // nodes}"
        return Row(name, flags, for_valkey=False, applied_rate=rate, absence_s=ABSENCE_S if kind == "k" else 0)
    manner = {"p": "", "s": " --spin", "m": " --multiplexed"}[kind]
    return Row(name, f"--rate {rate}{manner}{' --search' if match[3] else ''}", rate=rate)


def whole_cluster(name: str) -> Row | None:
    """`c600` is 600,000 a second from multiplexing clients, over all nodes."""
    match = re.fullmatch(r"c(\d+)", name)
    return Row(name, f"--multiplexed --connections 8 --rate {match[1]}000", for_valkey=False) if match else None


def named(row_named: Callable[[str], Row | None], names: list[str]) -> list[Row]:
    return [row for row in map(row_named, names) if row]


GROUPS = {
    "twelve": Group(
        {"nodes": 2, "one_of": 12, "others_cores": 4, "sync_delay_us": SLOW_SYNC_US},
        "--players 1000000",
        "",
        named(one_of_twelve, ["p50", "m50", "a50"]),
        one_of_twelve,
        warm_up_s=60,
        others_on_tmpfs=True,
    ),
    "cluster": Group(
        {
            "nodes": 12,
            "node_cores": 1,
            "sync_delay_us": SLOW_SYNC_US,
            "server_args": ["--read-delay-ms", "1"],
            "capped": False,  # a cgroup would count the files on tmpfs
        },
        "--players 1000000",
        "",
        named(whole_cluster, ["c150", "c300"]),
        whole_cluster,
        warm_up_s=60,
        on_tmpfs=True,
    ),
    "two": Group(
        {"nodes": 1, "memory_mb": 4096},
        "--players 100000",
        WARM_ALL,
        [
            Row("lone", LONE, for_valkey=False),
            Row("pooled2", ""),
            Row("strict", "--strict", for_valkey=False),
            Row("mux2", MANY_MULTIPLEXED),
            Row("get16", f"{HOT} --pipeline 16"),
            Row("trades", TRADES),
            Row("multi", "--write-share 0.4 --write-as multi"),
            Row("scripts", "--write-share 0.4 --write-as script"),
            Row("once", ONCE, for_valkey=False),
            Row("board", f"{HOT} --rate 20000", for_valkey=False, rebuilds=True),
        ],
    ),
    "port": Group(
        {"nodes": 1, "memory_mb": 4096, "strict_port": True},
        "--players 100000",
        WARM_ALL,
        [Row("port", "--strict", for_valkey=False), Row("port-mux", f"--strict {MANY_MULTIPLEXED}", for_valkey=False)],
    ),
    "tls": Group(
        {"nodes": 1, "memory_mb": 4096, "tls": True},
        "--players 100000",
        WARM_ALL,
        [Row("tls", ""), Row("tls-mux", MANY_MULTIPLEXED)],
    ),
    "eight": Group(
        {"nodes": 1, "memory_mb": 4096, "node_cores": 8},
        "--players 100000",
        WARM_ALL,
        [Row("pooled8", ""), Row("mux8", MANY_MULTIPLEXED), Row("sets8", SETS)],
    ),
    "sixteen": Group(
        {"nodes": 1, "memory_mb": 4096, "node_cores": 16},
        "--players 100000",
        WARM_ALL,
        [Row("pooled16", "--connections 512"), Row("mux16", MANY_MULTIPLEXED)],
    ),
    "cold": Group(
        {"nodes": 1, "node_cores": 8},
        "--players 1000000",
        "run --cold-share 0.8 --seconds 5 --warm-up 0 --verify nothing",
        [Row("cold8", "--cold-share 0.8 --connections 512")],
    ),
    "logins": Group({"nodes": 1}, "--players 1000000", "", [Row("logins", LOGINS)], warm_up_s=5),
    "saves": Group(
        {"nodes": 1},
        "--players 3000 --save-min 20kb --save-max 280kb",
        "",
        [
            Row("heavy", "--write-share 0.4"),
            Row("saves", "--only get_save,set_save --write-share 0.5 --cold-share 1"),
        ],
    ),
    "ranks": Group(
        {"nodes": 1}, "--players 1000 --board 40000000", "", [Row("ranks", RANKS)], warm_up_s=10, load_memory_mb=4096
    ),
}
