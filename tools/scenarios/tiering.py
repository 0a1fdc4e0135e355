"""Cold keys, huge collections and bulk changes, on one node in 256 MB."""

from dataclasses import replace
from itertools import product

from . import GAME, Arm, Data, Place, fill

MILLION = 1_000_000
COLLECTIONS = {
    "hash": ("HSET KEY f{next} {bytes:20}", "HGET KEY f{skew:SIZE} => {bytes:20}", "HSET KEY f{skew:SIZE} {bytes:20}"),
    "set": ("SADD KEY m{next}", "SISMEMBER KEY m{skew:SIZE} => 1", "SREM KEY x{skew:SIZE} ; SADD KEY m{same} => 0"),
    "list": ("RPUSH KEY {next}{bytes:16}", "LINDEX KEY {skew:SIZE}", "LSET KEY {skew:SIZE} {same}{bytes:16} => OK"),
}
BYSTANDERS = "--rate 20000"
HOT_KEYS = 20_000
SOME_PLAYERS = "load --players 100000"


def _places(data: Data) -> list[Place]:
    """Kvrocks does not sync its writes here, or it would take hours to load."""
    return [
        Place("lockstep", data),
        Place("kvrocks", data, "kvrocks", server_args="--rocksdb.write_options.sync no"),
        Place("valkey", data, "valkey", server_args="--io-threads 2"),
    ]


def _slow_disk() -> list[Arm]:
    place = Place("lockstep", GAME, server_args="--read-delay-ms 5")
    load = "--rate 60000 --write-share 0.8333 --cold-share 0 --cold-write-share 0.1 --active 2000 --turnover 0"
    reads = "get_session,hget,hmget,get_profile,get_wallet"
    writes = "set_session,add_xp,set_item,add_wallet,add_score,add_guild_score,push_message,change_friend"
    load += f" --only {reads},{writes} --connections 2048 --read-p99 1 --warm-up 30"
    return [Arm("5 ms disk", place, f"{load} --write-as {how}", how) for how in ("plain", "multi", "script")]


def _large() -> list[Arm]:
    board = Data("board", (f"load --players 1000 --board {40 * MILLION}",), memory_mb=4096)
    load = "--rate 40000 --write-share 0.5 --only add_score,rank,deep_page --read-p99 2 --connections 512"
    arms = [Arm("board of 40 million", Place(system, board, system), load) for system in ("lockstep", "valkey")]

    keys = Data("keys", (fill(40 * MILLION, "SET k{next} {bytes:16}"),))
    present = f"--only custom --read 'GET k{{any:{40 * MILLION}}} => {{bytes:16}}'"
    absent = f"--only custom --read 'GET absent{{any:{40 * MILLION}}} => nil'"
    for place in _places(keys):
        arms.append(Arm("40 million keys, cold GET", place, present))
        arms.append(Arm("40 million keys, absent GET", place, absent))
    return arms + [Arm("40 million keys, restart", _places(keys)[0], f"{present} --rate 1000", events=("1:kill-node",))]


def _collections() -> list[Arm]:
    arms = []
    for place, (kind, templates), size in product(
        _places(Data("collections", kept=False)), COLLECTIONS.items(), (10 * MILLION, 10_000)
    ):
        grow, read, write = (text.replace("KEY", f"{kind}{size}").replace("SIZE", str(size)) for text in templates)
        label = f"{place.label}, {size:,} elements"
        arms.append(Arm(f"huge {kind}, growing", place, fill(size, grow).removeprefix("run "), label))
        arms.append(Arm(f"huge {kind}, reads", place, f"--only custom --turnover 0 --read '{read}'", label))
        arms.append(Arm(f"huge {kind}, writes", place, f"--only custom --turnover 0 --write '{write}'", label))
    return arms


def _bulk() -> list[Arm]:
    """Some keys are made hot before each event and left alone during it. Reading each once shows if they stayed."""
    hot = fill(HOT_KEYS, "SET hot{next} {bytes:400}")
    each_hot = "--only custom --verify nothing --read 'GET hot{next} => {bytes:400}' --operations " + str(HOT_KEYS)
    heating = f"run --only custom --read 'GET hot{{any:{HOT_KEYS}}}' --operations {10 * HOT_KEYS} --pipeline 16"

    def beside(data: Data, row: str, cases: dict[str, tuple[str, ...]], flags: str = BYSTANDERS) -> list[Arm]:
        place = Place("lockstep", replace(data, steps=(*data.steps, hot)))
        return [
            arm
            for label, events in cases.items()
            for arm in (
                Arm(row, place, flags, label, events, before=heating),
                Arm(row, place, each_hot, f"{label}: hot keys afterwards"),
            )
        ]

    def made(name: str, *steps: str) -> Data:
        return Data(name, (SOME_PLAYERS, *steps), kept=False)

    expiring = made("expiring", fill(MILLION, "SET e{next} {bytes:200} EXAT @12"))
    huge = made("huge", fill(2 * MILLION, "HSET huge f{next} {bytes:100}"))
    removal: dict[str, tuple[str, ...]] = {"RENAME, DEL": ("1:send RENAME huge moved", "2:send DEL moved")}
    own_keys = f"{BYSTANDERS} --only custom --read 'GET k{{skew:1000}}' --write 'SET k{{skew:1000}} v'"
    return [
        *beside(expiring, "a million keys expire at once", {"expiry": ()}, f"{BYSTANDERS} --seconds 25"),
        *beside(huge, "bulk changes", {"none": (), "SCAN": ("1:scan",)}),
        *beside(huge, "bulk changes", removal, f"{BYSTANDERS} --seconds 40"),
        Arm(
            "bulk changes", Place("lockstep", replace(huge, name="flushed")), own_keys, "FLUSHALL", ("1:send FLUSHALL",)
        ),
    ]


def _work_limit() -> list[Arm]:
    large = "run --only custom --connections 4 --operations 4000 --verify nothing --write 'SET b{next} {bytes:100000}'"
    steps = (fill(MILLION, "SET k{next} {bytes:100}"), large, SOME_PLAYERS)
    place = Place("lockstep", Data("limit", steps, kept=False))
    script = 'EVAL "for i = 1, {} do redis.call({}) end" 0'
    cases = {
        "100,000 members": script.format(100_000, "'SADD', 'batch', i"),
        "100,000 cold keys": script.format(100_000, "'SETRANGE', 'k' .. i, 0, 'x'"),
        "far over": script.format(100 * MILLION, "'SADD', 'endless', i"),
        "UNLINK of 400 MB": "UNLINK " + " ".join(f"b{key}" for key in range(4000)),
    }
    flags = f"{BYSTANDERS} --seconds 5 --warm-up 2"
    return [Arm("work limit", place, flags, label, (f"1:send {command}",)) for label, command in cases.items()]


def _sizes() -> list[Arm]:
    large = Place("lockstep", Data("large", ("load --players 3000 --save-min 100kb --save-max 300kb",), kept=False))
    rewrites = "--only get_save,set_save --write-share 0.5 --cold-share 1 --rate 400 --seconds 120"
    roomy = Place("lockstep", GAME, memory_mb=8192, warming="verify")
    anyone = [Arm("8 GB of memory", place, "--cold-share 1") for place in (roomy, _places(GAME)[2])]
    return [Arm("100-300 KB values rewritten", large, rewrites), *anyone]


ARMS = _slow_disk() + _large() + _collections() + _bulk() + _work_limit() + _sizes()
