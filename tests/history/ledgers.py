"""The commands that write and read ledgers.

Some ledgers have *mirrors*: large values that each append overwrites with its token, in the same script. A read of a
mirror must find one token all over it, and then counts as a read of the ledger.
"""

import hashlib
from typing import Any, Callable

from .connection import Command, Request
from .events import Call

TOKEN_BYTES = 9
# Short, so that a pipeline fits in one packet and the node has received all of it when it refuses a part.
APPEND_SCRIPT = "local c=redis.call return{c(ARGV[1],KEYS[1],ARGV[3]),c(ARGV[2],KEYS[2],ARGV[3])}"
# It keeps the ledger's length in many cold keys too.
LARGE_SCRIPT = """local n=redis.call('RPUSH',KEYS[1],ARGV[1]) local torn
for i=1,2100 do torn=redis.call('INCR',KEYS[1]..':'..i)~=n or torn end
return torn and redis.error_reply('TORN') or n"""
# A string of 40 to 400 KB, which is stored in pieces, replaced in one of four ways and mostly unread.
BLOB_SCRIPT = """local c,blob,token=redis.call,KEYS[1]..':blob',ARGV[1]
local times,way=4500*(1+KEYS[1]:sub(-1)),token%4
if token%3==0 and (c('GET',blob) or '')~=(c('LINDEX',KEYS[1],-1) or ''):rep(times) then
  return redis.error_reply('TORN') end
local all=token:rep(times) local cut=1+token*7919%(#all-1)
if way==0 then c('SET',blob,all)
elseif way==1 then c('SET',blob,all:sub(1,cut)) c('APPEND',blob,all:sub(cut+1))
elseif way==2 then c('SETRANGE',blob,cut,all:sub(cut+1)) c('SETRANGE',blob,0,all:sub(1,cut))
else c('SET',blob..'2',all) c('RENAME',blob..'2',blob) end
return c('RPUSH',KEYS[1],token)"""
# A hash and a sorted set, too large to be written or read at one go. It then reads the hash ARGV[2] times,
# and asks for ARGV[3] bytes of memory.
WIDE_SCRIPT = """local c,token=redis.call,ARGV[1] local n=c('RPUSH',KEYS[1],token)
for first=1,9000,500 do local words={}
  for i=first,first+499 do words[#words+1]=i words[#words+1]=token end c('HSET',KEYS[1]..':hash',unpack(words)) end
for i=1,1000 do c('ZADD',KEYS[1]..':board',token,'member of the board '..i) end
for _=1,ARGV[2] do c('HRANDFIELD',KEYS[1]..':hash',-9000) end
if ARGV[3] then string.rep('x',ARGV[3]) end
return n"""
WIDE_READ_SCRIPT = """local seen,tokens={},{}
for _,token in ipairs(redis.call('HVALS',KEYS[1])) do
  if not seen[token] then seen[token]=1 tokens[#tokens+1]=token end end
return tokens"""
# Keys that have the last token in their names, far apart in any order of keys.
MARKS = 12
MARK_SCRIPT = f"""local c=redis.call local last=c('LINDEX',KEYS[1],-1)
for i=1,{MARKS} do c('SET',i..KEYS[1]..'@'..ARGV[1],1) if last then c('DEL',i..KEYS[1]..'@'..last) end end
return c('RPUSH',KEYS[1],ARGV[1])"""
# A write with a long reply.
LOUD_TIMES = 12000
LOUD_SCRIPT = f"return{{redis.call('RPUSH',KEYS[1],ARGV[1]),ARGV[1]:rep({LOUD_TIMES})}}"
# By an append's form: the script, and what it gets after the token. "heavy" needs a turn, and "excessive" is undone.
LOADED: dict[str, tuple[str, Command]] = {
    "large": (LARGE_SCRIPT, ()),
    "blob": (BLOB_SCRIPT, ()),
    "mark": (MARK_SCRIPT, ()),
    "loud": (LOUD_SCRIPT, ()),
    "wide": (WIDE_SCRIPT, (0,)),
    "heavy": (WIDE_SCRIPT, (14,)),
    "excessive": (WIDE_SCRIPT, (60, 900_000_000)),
}


def is_list(key: str) -> bool:
    return ":list" in key


def read_whole(key: str) -> Command:
    return ("STRICT", "LRANGE", key, 0, -1) if is_list(key) else ("STRICT", "GET", key)


def tokens_of(reply: Any) -> list[str]:
    if isinstance(reply, str):
        return [reply[at : at + TOKEN_BYTES] for at in range(0, len(reply), TOKEN_BYTES)]
    return list(reply or [])


def _only_token(tokens: list[str], count: int) -> list[Any]:
    if tokens and tokens != tokens[:1] * count:
        raise ValueError(f"{len(tokens)} tokens, of {sorted(set(tokens))[:5]}")
    return list(tokens[:1]) or [""]


def _blob_token(key: str, blob: str) -> list[Any]:
    if blob != blob[:TOKEN_BYTES] * 4500 * (1 + int(key[-1])):
        raise ValueError(f"{len(blob)} bytes, of {sorted(set(tokens_of(blob)))[:5]}")
    return [blob[:TOKEN_BYTES]]


def _loud_length(token: str, length: int, echo: str) -> list[Any]:
    if echo != token * LOUD_TIMES:
        raise ValueError(f"{len(echo)} bytes, of {sorted(set(tokens_of(echo)))[:5]}")
    return [length]


def _mirror_read(form: str, key: str) -> tuple[Command, Callable[[Any], list[Any]]]:
    if form == "blob":
        return ("GET", f"{key}:blob"), lambda blob: _blob_token(key, blob or "")
    if form == "keys":
        return ("KEYS", f"*{key}@*"), lambda names: _only_token([name[-TOKEN_BYTES:] for name in names], MARKS)
    if form == "hash":
        return ("HVALS", f"{key}:hash"), lambda values: _only_token(values, 9000)
    if form == "hash script":
        return ("EVAL_RO", WIDE_READ_SCRIPT, 1, f"{key}:hash"), lambda values: _only_token(values, 1)
    command = ("ZRANGE", f"{key}:board", 0, -1, "WITHSCORES")
    return command, lambda pairs: _only_token([score.zfill(TOKEN_BYTES) for score in pairs[1::2]], 1000)


def request_for(call: Call) -> Request:
    """An append or a read, of one ledger or two."""

    def decode_each(reply: Any) -> list[Any]:
        if call.form == "loud":
            return _loud_length(call.token, *reply)
        pairs = zip(call.keys, reply if len(call.keys) > 1 else [reply], strict=True)
        if call.writes:
            return [length / (1 if is_list(key) else TOKEN_BYTES) for key, length in pairs]
        return [str("" if token is None else token) for _, token in pairs]

    commands: list[Command]
    decode: Callable[[Any], list[Any]] = decode_each
    if call.writes:
        commands = [("RPUSH" if is_list(key) else "APPEND", key, call.token) for key in call.keys]
    else:
        commands = [("LINDEX", key, -1) if is_list(key) else ("GETRANGE", key, -TOKEN_BYTES, -1) for key in call.keys]
    if call.form in ("multi", "watch"):
        commands = [("MULTI",), *commands, ("EXEC",)]
    elif call.form == "script" and not call.writes:
        commands = [("EVAL_RO", "return redis.call(unpack(ARGV))", 1, *call.keys, *commands[0])]
    elif call.form == "script":
        commands = [("EVAL", APPEND_SCRIPT, 2, *call.keys, commands[0][0], commands[1][0], call.token)]
    elif call.writes and call.form in LOADED:
        script, more = LOADED[call.form]
        commands = [("EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, *call.keys, call.token, *more)]
    elif call.form in ("blob", "keys", "hash", "hash script", "board"):
        commands[0], decode = _mirror_read(call.form, call.keys[0])
    until = ("UNTIL", round(call.once_until * 1000)) if call.once_until else ()
    prefix = ("ONCE", *until, call.once_id, call.once_seq) if call.once_id else ("STRICT",) if call.strict else ()
    commands[-1] = (*prefix, *commands[-1])
    return Request(call, commands, decode)
