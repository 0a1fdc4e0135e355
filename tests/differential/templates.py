"""The commands that are tried, by family.

`[a]` is optional, `<a | b>` a choice, `{a}` one or more, and `(a)` one or more with their number in front.
Words in lower case are drawn from `generator.POOLS`, and `key` is mostly of the family's own type.
"""

_LIFETIME = "EX seconds | PX millis | EXAT unixtime | PXAT unixmillis"
_COMBINE = "(<key | key | set>) [WEIGHTS {score}] [AGGREGATE <SUM | MIN | MAX>]"
_BLOCK = "0.001"
_TRIM = "<MAXLEN [=] length | MINID [=] id>"
_FOUND = "[WITHCOORD] [WITHDIST] [WITHHASH] [COUNT <count | 9999 ANY>] [<ASC | DESC>]"
_AREA = "<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS distance unit | BYBOX distance distance unit>"
_SORT = "[<BY by | ALPHA>] [LIMIT index index] [GET <by | #>] [GET by] [<ASC | DESC>]"

TEMPLATES = {
    "string": f"""
        APPEND key value; DECR key; DECRBY key integer; GET key; GETDEL key; GETEX key [<{_LIFETIME} | PERSIST>]
        GETRANGE key index index; SUBSTR key index index; GETSET key value; INCR key; INCRBY key integer
        INCRBYFLOAT key real; LCS key key [<LEN | IDX>] [MINMATCHLEN count] [WITHMATCHLEN]; MGET {{key}}
        MSET {{key value}}; MSETNX {{key value}}; PSETEX key millis value; SETEX key seconds value; SETNX key value
        SET key value [<NX | XX>] [GET] [<{_LIFETIME} | KEEPTTL>]; SET key integer; SETRANGE key index value; STRLEN key
    """,
    "generic": f"""
        COPY any any [DB database] [REPLACE]; DEL any [any]; UNLINK any; EXISTS {{any}}; TOUCH {{any}}; TYPE any
        EXPIRE any seconds [<NX | XX>]; PEXPIRE any millis [<NX | XX>]; EXPIREAT any unixtime [<NX | XX | GT | LT>]
        PEXPIREAT any unixmillis [<NX | XX | GT | LT>] [<XX | GT>]; EXPIRETIME any; PEXPIRETIME any; TTL any; PTTL any
        PERSIST any; KEYS pattern; SCAN 0 COUNT 9999 [MATCH pattern] [TYPE type]; MOVE any database; DBSIZE
        RENAME any any; RENAMENX any any; ECHO value; PING [value]
        SORT <list | zset> {_SORT} [STORE list]; SORT_RO <list | zset> {_SORT}; SORT set ALPHA [DESC] [STORE list]
    """,
    "bitmap": """
        SETBIT key offset bit; GETBIT key offset; BITCOUNT key [index index [<BYTE | BIT>]]
        BITPOS key bit [index [index [<BYTE | BIT>]]]; BITOP <AND | OR | XOR | NOT> key {key}
        BITFIELD key {<GET width place | SET width place index | OVERFLOW overflow>}
        BITFIELD key {[OVERFLOW overflow] INCRBY width place <index | 4611686018427387904>}
        BITFIELD_RO key {GET width place}
    """,
    "hyperloglog": "PFADD key [{unique}]; PFADD key {member}; PFCOUNT {key}; PFMERGE {key}",
    "hash": """
        HSET key {member value}; HSET key {member integer}; HMSET key {member value}; HSETNX key member value
        HDEL key {member}; HEXISTS key member; HGET key member; HGETALL key; HINCRBY key member integer
        HINCRBYFLOAT key member real; HKEYS key; HVALS key; HLEN key; HMGET key {member}; HSTRLEN key member
        HRANDFIELD key 9999; HSCAN key 0 COUNT 9999 [MATCH pattern]
    """,
    "list": f"""
        LPUSH key {{member}}; RPUSH key {{<member | value>}}; LPUSHX key {{member}}; RPUSHX key {{member}}; LLEN key
        LINDEX key index; LINSERT key <BEFORE | AFTER> member value; LMOVE key key side side; LRANGE key index index
        LMPOP (key) side [COUNT count]; LPOP key [count]; RPOP key [count]; LREM key index member; LSET key index value
        LPOS key member [RANK index] [COUNT count] [MAXLEN length]; LTRIM key count <-1 | -2 | length>
        RPOPLPUSH key key; BLPOP {{key}} {_BLOCK}; BRPOP {{key}} {_BLOCK}; BRPOPLPUSH key key {_BLOCK}
        BLMOVE key key side side {_BLOCK}; BLMPOP {_BLOCK} (key) side [COUNT count]
    """,
    "set": """
        SADD key {member}; SADD key {integer}; SCARD key; SDIFF {key}; SDIFFSTORE key {key}; SINTER {key}
        SINTERCARD (key) [LIMIT count]; SINTERSTORE key {key}; SISMEMBER key member; SMEMBERS key; SREM key {member}
        SMISMEMBER key {member}; SMOVE key key member; SRANDMEMBER key 9999; SPOP key <0 | 9999>
        SSCAN key 0 COUNT 9999 [MATCH pattern]; SUNION {key}; SUNIONSTORE key {key}
    """,
    "zset": f"""
        ZADD key [<NX | XX>] [<GT | LT>] [CH] [INCR] score member; ZADD key [CH] {{score member}}; ZCARD key
        ZADD key {{score member}}; ZCOUNT key bound bound; ZDIFF (key) [WITHSCORES]; ZDIFFSTORE key (key)
        ZINCRBY key score member; ZINTER {_COMBINE} [WITHSCORES]; ZUNION {_COMBINE} [WITHSCORES]
        ZINTERSTORE key {_COMBINE}; ZUNIONSTORE key {_COMBINE}; ZINTERCARD (key) [LIMIT count]
        ZMPOP (key) <MIN | MAX> [COUNT count]; ZMSCORE key {{member}}; ZPOPMAX key [count]; ZPOPMIN key [count]
        ZRANDMEMBER key 9999; ZRANGE key index index [REV] [WITHSCORES]; ZREVRANGE key index index [WITHSCORES]
        ZRANGE key bound bound BYSCORE [REV] [LIMIT count index] [WITHSCORES]; ZRANK key member; ZREVRANK key member
        ZRANGEBYSCORE key bound bound [WITHSCORES] [LIMIT count index]; ZREM key {{member}}; ZSCORE key member
        ZREVRANGEBYSCORE key bound bound [WITHSCORES] [LIMIT count index]; ZREMRANGEBYRANK key index index
        ZRANGESTORE key key <index index | bound bound BYSCORE> [REV] [LIMIT count index]
        ZREMRANGEBYSCORE key bound bound; ZSCAN key 0 COUNT 9999 [MATCH pattern]
        BZPOPMAX {{key}} {_BLOCK}; BZPOPMIN {{key}} {_BLOCK}; BZMPOP {_BLOCK} (key) <MIN | MAX> [COUNT count]
    """,
    # Ranges by name have a meaning only where all scores are equal.
    "lexicon": """
        ZADD key {0 member}; ZLEXCOUNT key edge edge; ZRANGEBYLEX key edge edge [LIMIT count index]
        ZREVRANGEBYLEX key edge edge [LIMIT count index]; ZREMRANGEBYLEX key edge edge
        ZRANGE key edge edge BYLEX [REV] [LIMIT count index]; ZRANGESTORE key key edge edge BYLEX [REV]
    """,
    "geo": f"""
        GEOADD key [<NX | XX>] [CH] {{longitude latitude member}}; GEOADD key {{longitude latitude member}}
        GEODIST key member member [unit]; GEOHASH key [{{member}}]; GEOPOS key [{{member}}]
        GEORADIUS key longitude latitude distance unit {_FOUND} [STORE key]; GEOSEARCH key {_AREA} {_FOUND}
        GEORADIUS_RO key longitude latitude distance unit {_FOUND}; GEORADIUSBYMEMBER key member distance unit {_FOUND}
        GEORADIUSBYMEMBER_RO key member distance unit {_FOUND}; GEOSEARCHSTORE key key {_AREA} [COUNT count] [DESC]
    """,
    "stream": f"""
        XADD key [NOMKSTREAM] [{_TRIM}] newid {{member value}}; XADD key newid member value; XADD key newid member value
        XDEL key {{id}}; XLEN key; XRANGE key limit limit [COUNT count]; XREVRANGE key limit limit [COUNT count]
        XTRIM key {_TRIM}; XSETID key lastid [ENTRIESADDED 1000] [MAXDELETEDID id]; XACK key group {{id}}
        XREAD [COUNT count] [BLOCK 1] STREAMS <key <id | $> | key key id id>
        XREADGROUP GROUP group name [COUNT count] [NOACK] STREAMS <key <id | fresh | fresh> | key key fresh id>
        XGROUP CREATE key group <id | $ | 0> [MKSTREAM] [ENTRIESREAD count]; XGROUP SETID key group <id | $>
        XGROUP CREATECONSUMER key group name; XGROUP DELCONSUMER key group name; XGROUP DESTROY key <group | g9 | g8>
        XPENDING key group [[IDLE idle] limit limit count [name]]; XINFO STREAM key [FULL [COUNT count]]
        XINFO GROUPS key; XINFO CONSUMERS key group; XAUTOCLAIM key group name idle limit [COUNT count] [JUSTID]
        XCLAIM key group name idle {{id}} [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]
    """,
}

# For a reference that has deadlines on fields as Valkey 9.1 does.
_FIELDS = "FIELDS (member)"
_IF = "[<NX | XX | GT | LT>]"
_CORNER = "longitude latitude "
TEMPLATES_OF_VALKEY = {
    "generic": "COPY any any [DB database] [REPLACE]; DEL any; MOVE any database; RENAME any any; EXISTS any",
    "hash": f"""{TEMPLATES["hash"]}
        HEXPIRE key seconds [<NX | XX>] {_FIELDS}; HPEXPIRE key millis [<NX | XX>] {_FIELDS}; HPERSIST key {_FIELDS}
        HEXPIREAT key unixtime {_IF} {_FIELDS}; HPEXPIREAT key unixmillis {_IF} [<XX | GT>] {_FIELDS}
        HTTL key {_FIELDS}; HPTTL key {_FIELDS}; HEXPIRETIME key {_FIELDS}; HPEXPIRETIME key {_FIELDS}
        HGETDEL key {_FIELDS}; HGETEX key [<{_LIFETIME} | PERSIST>] {_FIELDS}
        HSETEX key [<NX | XX>] [<FNX | FXX>] [<{_LIFETIME} | KEEPTTL>] FIELDS (member value)
        HSETEX key <{_LIFETIME}> FIELDS (member integer)
    """,
    "geo": f"""
        GEOADD key {{longitude latitude member}}
        GEOSEARCH key BYPOLYGON <3 | 5 {2 * _CORNER}> {3 * _CORNER} {_FOUND}
    """,
}

# For a reference that has the commands of Redis 8.8.
_COMPARISON = "<IFEQ bit | IFNE bit | IFDEQ digest | IFDNE digest>"
_DELETED = "[<KEEPREF | DELREF | ACKED | ACKED>] IDS (id)"
TEMPLATES_OF_REDIS_8 = {
    "string": f"""
        SET key bit [{_COMPARISON}]; SET key bit IFNE bit GET; DIGEST key
        DELEX key [{_COMPARISON}]; DELEX key {_COMPARISON}
    """,
    "stream": f"""
        XADD key newid member value; XADD key newid member value; XGROUP CREATE key group <0 | $> MKSTREAM
        XREADGROUP GROUP group name COUNT count STREAMS key fresh; XPENDING key group; XRANGE key - +
        XDELEX key {_DELETED}; XACKDEL key group {_DELETED}; XACKDEL key group ACKED IDS (id)
    """,
}

# Commands on data that have no template, since their replies depend on the server's layout or on chance.
LEFT_OUT = {"dump", "restore", "lockstep", "memory", "randomkey", "object"}
LEFT_OUT |= {"delifeq", "msetex"}  # the Redis that is compared with lacks them
