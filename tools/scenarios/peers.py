"""Lockstep beside Kvrocks and Valkey, and beside itself."""

from . import GAME, NOTHING, Arm, Data, Place

SAVES = Data("saves", ("load --players 40000 --save-min 8kb",))
WARMING = "run --warm-up 0 --no-ranks --verify nothing --seconds"

ONE = Place("lockstep", GAME, warming=f"{WARMING} 10")
KVROCKS = Place("kvrocks", GAME, "kvrocks", warming=f"{WARMING} 40")
VALKEY = Place("valkey", GAME, "valkey", server_args="--io-threads 2")
THREE = Place("lockstep, 3 nodes", NOTHING, nodes=3)
CROWD = Place("lockstep, 3 nodes", Data("crowd", ("load --players 50000",)), nodes=3)

MIXES = {
    "mostly cold players": "--cold-share 0.8",
    "40% writes": "--write-share 0.4",
    "contended trades": "--write-share 0.4 --traders 32 --weights trade_multi=100,trade_watch=100,trade_script=100",
    "mostly ranks": "--weights rank=150,deep_page=150",
    "less skew": "--skew 0.6",
    "connection churn": "--churn 10",
    "10,000 connections": "--connections 10000",
    "bursts of cold logins": "--logins 3000 --login-period 3",
}
SET = "SET key:{any:100000} {bytes:100}"
HOT_GET = "--only get_session --cold-share 0 --active 10000 --turnover 0"
HOT_WRITES = "--cold-share 0 --active 10000 --turnover 0 --pipeline 8"


def _game() -> list[Arm]:
    # First, since the scans by which Kvrocks finds a rank would undo its warming.
    arms = [Arm("game without ranks", place, "--no-ranks", searchable=True) for place in (ONE, VALKEY, KVROCKS)]
    arms += [Arm("game", place, "", searchable=True) for place in (ONE, VALKEY, KVROCKS)]
    arms.append(Arm("game", Place("valkey, no I/O threads", GAME, "valkey"), "", searchable=True))
    arms += [Arm(row, place, args, searchable=True) for row, args in MIXES.items() for place in (ONE, VALKEY)]
    # With I/O threads, Valkey 9.1.0 garbles pipelined replies that hold large values.
    for place in (Place("lockstep", SAVES), Place("valkey", SAVES, "valkey")):
        arms.append(Arm("40% writes, large saves", place, "--write-share 0.4", searchable=True))
        arms.append(Arm("short lifetimes", place, "--lifetime 2 --weights get_save=0,set_save=0", searchable=True))
    arms.append(Arm("strict reads", ONE, "--strict", "strict", searchable=True))
    return arms + [Arm("strict reads", ONE, "", "plain", searchable=True)]


def _reads() -> list[Arm]:
    arms = [Arm("cold GET", place, "--only get_session --cold-share 1") for place in (ONE, KVROCKS)]
    few = Data("few", ("load --players 10000",))
    for cores in (2, 8):
        ours = Place("lockstep", few, node_cores=cores)
        theirs = Place("valkey", few, "valkey", node_cores=cores, server_args=f"--io-threads {cores}")
        for depth in (1, 16):
            row = f"hot GET, {cores} cores, pipeline {depth}"
            arms += [Arm(row, place, f"{HOT_GET} --pipeline {depth}") for place in (ours, theirs)]
    return arms


def _writes() -> list[Arm]:
    arms = []
    durable = Place("valkey with WAITAOF", NOTHING, "valkey-aof")
    for depth in (1, 32):
        row = f"SET on a majority, pipeline {depth}"
        batch = f"--only custom --connections 256 --write '{' ; '.join([SET] * depth)}'"
        arms.append(Arm(row, Place("lockstep", NOTHING), batch, batch=depth))
        arms.append(Arm(row, durable, f"{batch} --after-write 'WAITAOF 1 1 0'", batch=depth))
    return arms + [
        Arm("one counter", CROWD, f"{HOT_WRITES} --only add_counter --counters 1", "one key"),
        Arm("one counter", CROWD, f"{HOT_WRITES} --only add_wallet --skew 0", "spread"),
        Arm("one board", CROWD, f"{HOT_WRITES} --only add_score --skew 0", "one key"),
        Arm("one board", CROWD, f"{HOT_WRITES} --only add_guild_score --skew 0", "spread"),
        Arm("one write on an idle cluster", THREE, f"--only custom --write '{SET}' --rate 100"),
        Arm("an idle cluster", THREE, "--only custom --read 'GET key' --rate 1"),
    ]


def _faults() -> list[Arm]:
    load = "--rate 60000 --write-share 0.33 --seconds 15"
    faults = ("kill-leader", "stop-leader", "pause-leader", "kill-node")
    return [Arm(fault, CROWD, load, events=(f"4:{fault}",)) for fault in faults]


ARMS = _game() + _reads() + _writes() + _faults()
