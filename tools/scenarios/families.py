"""Every command family beside Valkey: small and large, hot and cold, direct, in MULTI and in scripts.

`#` stands for a key's number, and `%` for an element's. Writes come in pairs where one alone would change the size.
"""

import shlex

from . import Arm, Data, Place, fill

KEYS = 300_000
HOT_KEYS = 1000
SMALL = 20
LARGE = 200_000
CLIENTS = "--connections 64 --pipeline 16"

FIELDS = " ".join(f"f{i} {{bytes:24}}" for i in range(SMALL))
MEMBERS = " ".join(f"m{i}" for i in range(SMALL))
SCORES = " ".join(f"{i} m{i}" for i in range(SMALL))
DATA = Data(
    "families",
    (
        fill(KEYS, "SET s{next} {bytes:500} ; SET n{same} 0"),
        fill(KEYS, f"HSET h{{next}} {FIELDS} ; RPUSH l{{same}} " + "{bytes:24} " * SMALL),
        fill(KEYS, f"SADD t{{next}} {MEMBERS} ; ZADD z{{same}} {SCORES}"),
        fill(LARGE, "HSET hL f{next} {bytes:24} ; RPUSH lL {bytes:24} ; SADD tL m{same} ; ZADD zL {same} m{same}"),
        fill(1, "SET sL {bytes:100000} ; SET huge {bytes:4000000}"),
        fill(HOT_KEYS, "XGROUP CREATE jobs{next} workers 0 MKSTREAM"),
        fill(LARGE, "PFADD visitors e{next}"),
    ),
    kept=False,
)
PLACES = (Place("lockstep", DATA), Place("valkey", DATA, "valkey", server_args="--io-threads 2"))

# Each is (reads, writes). A leading "!" marks what makes no sense on the one large key.
FAMILIES = {
    "keys": (
        ["EXISTS h#", "TYPE z#", "TTL s#", "!SCAN 0 COUNT 10", "!RANDOMKEY", "!DBSIZE", "!DUMP h#"],
        ["EXPIRE h# 100000", "!COPY h# copy REPLACE", "!SET gone# v ; DEL gone#", "RENAME t# away ; RENAME away t#"],
    ),
    "strings": (
        ["GET s#", "!MGET s# s# s# s# s#", "GETRANGE s# 100 120", "STRLEN s#", "BITCOUNT s#", "GETBIT s# %"]
        + ["DIGEST s#"],
        ["!SET s# {bytes:500}", "!INCR n#", "!INCRBYFLOAT n# 1", "SETRANGE s# 100 abc", "SETBIT s# % 1"]
        + ["!SET lease# v IFNE w ; DELEX lease# IFEQ v"],
    ),
    "hashes": (
        ["HGET h# f%", "HMGET h# f% f% f%", "!HGETALL h#", "HLEN h#", "HRANDFIELD h#", "HSCAN h# 0"],
        ["HSET h# f% {bytes:24}", "HINCRBY h# count 1", "HSET h# new v ; HDEL h# new"],
    ),
    "lists": (
        ["LINDEX l# %", "LRANGE l# 0 9", "LLEN l#", "!LPOS l# absent", "!SORT l# ALPHA LIMIT 0 5"],
        ["LPUSH l# {bytes:24} ; RPOP l#", "LSET l# % {bytes:24}", "LMOVE l# l# LEFT RIGHT"],
    ),
    "sets": (
        ["SISMEMBER t# m%", "!SMEMBERS t#", "SRANDMEMBER t# 3", "SINTER t# t0", "!SUNION t# t0"],
        ["SADD t# new ; SREM t# new", "SPOP t# ; SADD t# x{any:1000000000}"],
    ),
    "sorted sets": (
        ["ZSCORE z# m%", "ZRANK z# m%", "ZRANGE z# 5 14 WITHSCORES", "ZRANGEBYSCORE z# % +inf LIMIT 0 10"]
        + ["ZCOUNT z# % +inf"],
        ["ZINCRBY z# 1 m%", "ZADD z# % m%", "ZADD z# -1 new ; ZPOPMIN z#", "!ZUNIONSTORE sum 2 z# z0"],
    ),
    "streams": (
        ["!XRANGE x# - + COUNT 5"],
        ["!XADD x# MAXLEN 20 * field {bytes:24}", "!XDELEX x# IDS 1 1-%", "!XACKDEL jobs# workers IDS 1 1-%"],
    ),
    "others": (
        ["!PFCOUNT p#", "!GEOSEARCH g# FROMLONLAT 5 5 BYRADIUS 300 km", "!PING", '!EVAL "return 1" 0'],
        ["!PFADD p# e{any:1000}", "!GEOADD g# % % m%", "!PUBLISH channel# {bytes:24}"],
    ),
}
LIMITER = "local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.call('PEXPIRE', KEYS[1], 1000) end return n"
UNLOCK = "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0"
# Reads and writes of one key by turns, as programs send them.
MIXES = {
    "counter": "INCR n# ; GET n#",
    "rate limit": "INCR rate# ; PEXPIRE rate# 1000 NX ; PTTL rate#",
    "rate limit by script": f'EVAL "{LIMITER}" 1 rate# ; GET rate#',
    "sliding window": "ZREMRANGEBYRANK w# 0 -20 ; ZADD w# 1 m# ; ZRANGE w# 0 0 WITHSCORES ; ZCARD w#",
    "lock": f'SET lock# me NX PX 1000 ; GET lock# ; EVAL "{UNLOCK}" 1 lock# me',
    "session": "HSET h# f1 {bytes:24} ; EXPIRE h# 100000 ; HGETALL h#",
    "wide hash": "HSET wide f{any:500} {bytes:48} ; HGET wide f{same}",
    "recent items": "LPUSH l# {bytes:24} ; LTRIM l# 0 19 ; LRANGE l# 0 9",
    "queue": "LPUSH l# {bytes:24} ; RPOP l# ; LRANGE l# 0 9",
    "blocking queue": "LPUSH q# {bytes:24} ; BRPOP q# 1",
    "priority queue": "ZADD z# -1 new ; ZPOPMIN z# ; ZRANGE z# 0 9",
    "capped stream": "XADD x# MAXLEN 20 * field {bytes:24} ; XREVRANGE x# + - COUNT 5",
    "consumer group": "XADD jobs# MAXLEN 20 * f v ; XREADGROUP GROUP workers me NOACK STREAMS jobs# > ; XLEN jobs#",
    "read-only script": "INCR n# ; EVAL_RO \"return redis.call('GET', KEYS[1])\" 1 n#",
    "growing string": "APPEND log# {bytes:24} ; GETRANGE log# -24 -1",
    "patched string": "SETRANGE huge {any:3000000} abc ; GETRANGE huge {same} {same}",
    "bitmap": "SETBIT huge {any:30000000} 1 ; GETBIT huge {same}",
    "sketch": "PFADD visitors e{any:100000000} ; PFCOUNT visitors",
}
# Each is (a key's number, the clients).
MIX_VARIANTS = {
    "hot": (f"{{any:{HOT_KEYS}}}", CLIENTS),
    "one key": ("{any:1}", CLIENTS),
    "one connection": ("{any:1}", "--connections 1 --threads 1 --pipeline 256"),
}
# Each is (a write, a read) of one large value, from different clients at the same time.
CONTESTS = {
    "SETRANGE, GET": ("SETRANGE sL {any:90000} abc", "GET sL"),
    "SETBIT, BITCOUNT": ("SETBIT huge {any:30000000} 1", "BITCOUNT huge"),
    "APPEND, GETRANGE": ("APPEND journal {bytes:24}", "GETRANGE journal -4000 -1"),
    "PFADD, PFCOUNT": ("PFADD visitors e{any:100000000}", "PFCOUNT visitors"),
    "HSET, HGETALL": ("HSET wide f{any:500} {bytes:48}", "HGETALL wide"),
    "LSET, LRANGE": ("LSET lL {any:1000} {bytes:24}", "LRANGE lL 0 999"),
    "ZINCRBY, ZRANGE": ("ZINCRBY zL 1 m{any:1000}", "ZRANGE zL 0 999"),
}
VARIANTS = {
    "hot": (f"{{any:{HOT_KEYS}}}", SMALL),
    "cold": (f"{{any:{KEYS}}}", SMALL),
    "large": ("L", LARGE),
    "MULTI": (f"{{any:{HOT_KEYS}}}", SMALL),
    "script": (f"{{any:{HOT_KEYS}}}", SMALL),
}


def _template(command: str, variant: str) -> str:
    key, size = VARIANTS[variant]
    if command.startswith("MGET") or variant == "large":
        command = command.replace("#", key)
    command = command.replace("#", key, 1).replace("#", "{same}").replace("%", f"{{any:{size}}}")
    if variant == "MULTI":
        return f"MULTI ; {command} ; EXEC"
    if variant == "script":
        return " ; ".join(f'EVAL "return redis.call(unpack(ARGV))" 0 {each}' for each in command.split(" ; "))
    return command


def _applies(command: str, variant: str) -> bool:
    if variant == "large":
        return not command.startswith("!") and "away" not in command
    if "away" in command:  # two of these pairs must not interleave
        return variant == "MULTI"
    return ("#" in command or variant != "cold") and not ("EVAL" in command and variant == "script")


def _compare(row: str, flag: str, template: str, clients: str) -> list[Arm]:
    args = f"--only custom {flag} {shlex.quote(template)} {clients} --seconds 1 --warm-up 0.3 --verify nothing"
    return [Arm(row, place, args) for place in PLACES]


def _arms() -> list[Arm]:
    arms = []
    for family, (reads, writes) in FAMILIES.items():
        for flag, command in [("--write", each) for each in writes] + [("--read", each) for each in reads]:
            name = "+".join(each.split()[0] for each in command.lstrip("!").split(" ; "))
            for variant in (each for each in VARIANTS if _applies(command, each)):
                template = _template(command.lstrip("!"), variant)
                arms += _compare(f"{family}: {name}, {variant}", flag, template, CLIENTS)
    for name, commands in MIXES.items():
        for variant, (key, clients) in MIX_VARIANTS.items():
            if "#" in commands or variant != "hot":
                template = commands.replace("#", key, 1).replace("#", "{same}")
                arms += _compare(f"mixes: {name}, {variant}", "--write", template, clients)
    for name, (write, read) in CONTESTS.items():
        arms += _compare(f"contests: {name}", "--write", write, f"--read {shlex.quote(read)} --write-share 0.9")
    return arms


ARMS = _arms()
