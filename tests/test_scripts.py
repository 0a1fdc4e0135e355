"""Scripts give what they give on a real Redis, above all in the libraries that are written here anew."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Error, wait_until

# Shows any values, with their types and in the order of a traversal.
SHOW = """
local function show(value)
  if type(value) == 'number' then return value ~= value and 'nan' or string.format('%.17g', value) end
  if type(value) ~= 'table' then return type(value) .. ' ' .. tostring(type(value) ~= 'userdata' and value) end
  local parts = {}
  for key, item in pairs(value) do parts[#parts + 1] = show(key) .. '=' .. show(item) end
  return '{' .. table.concat(parts, ',') .. '}'
end
local function try(...) return show({pcall(...)}) end
"""


def compare(client, reference, body, cases):
    sha = client("SCRIPT", "LOAD", SHOW + body)
    reference("SCRIPT", "LOAD", SHOW + body)
    for start in range(0, len(cases), 500):
        commands = [("EVALSHA", sha, 0, *case) for case in cases[start : start + 500]]
        for command, ours, theirs in zip(commands, client.pipeline(commands), reference.pipeline(commands)):
            assert not isinstance(theirs, Error), theirs
            assert ours == theirs, command[3:]


def texts(rng, pieces, most):
    return b"".join(rng.choices(pieces, k=rng.randrange(most + 1)))


@pytest.fixture
def reference(redis_server):
    return redis_server.client()


def test_patterns(client, reference):
    rng = random.Random(1)
    items = rb"a b 1 . %a %d %S %z %% %. [ab] [^a] [a-c] [%d-] []] ( ) () * + - ? ^ $ %b() %f[%w] %1 %2 [ %".split()
    letters = [bytes([letter]) for letter in b"aaabb1 ().-]\0"]
    forms = [b"x", b"%0", b"%1", b"%2", b"%%", b"%"]
    cases = [
        (texts(rng, letters, 10), texts(rng, items, 6), rng.randint(-12, 12), texts(rng, forms, 2))
        for _ in range(20_000)
    ]
    body = """
    local subject, pattern, start, form = unpack(ARGV)
    local function all()
      local found = {}
      for a, b in subject:gmatch(pattern) do found[#found + 1] = {a, b} end
      return found
    end
    return {try(string.find, subject, pattern, start), try(string.find, subject, pattern, start, true),
            try(string.match, subject, pattern), try(all), try(string.gsub, subject, pattern, form),
            try(string.gsub, subject, pattern, {a = 1, b = false, ab = {}}, start),
            try(string.gsub, subject, pattern, string.upper)}
    """
    compare(client, reference, body, cases)


def random_json(rng, depth=0):
    scalars = rb"""0 -0 1.5e3 -12 1e999 0.1 123456789012345678 01 0x1f +1 - 1. inf nan null true false tru "" "a/b"
        "\u00e9\ud83d\ude00" "\ud83d" "\u12" "\n\t\\\"" "\x" "\u0000\u007f" " """.split()
    roll = rng.random()
    if depth > 3 or roll < 0.5:
        return rng.choice(scalars)
    items = [random_json(rng, depth + 1) for _ in range(rng.randrange(4))]
    if roll < 0.75:
        return b"[ " + b",".join(items) + b"]"
    return b"{" + b",\n".join(b'"k%d":%s' % (rng.randrange(9), item) for item in items) + b"}"


def test_json_and_messagepack(client, reference):
    rng = random.Random(2)
    documents = [random_json(rng) for _ in range(10_000)]
    documents += [text[:cut] + text[cut + 1 :] for text in documents[:5000] for cut in [rng.randrange(len(text))]]
    body = """
    local decoded, value = pcall(cjson.decode, ARGV[1])
    if not decoded then return value end
    local packed = cmsgpack.pack(value, 1)
    return {show(value), try(cjson.encode, value), packed, try(cmsgpack.unpack, packed),
            try(cmsgpack.unpack_one, packed), try(cmsgpack.unpack, packed:sub(1, -3))}
    """
    compare(client, reference, body, [(text,) for text in documents])


def test_struct(client, reference):
    rng = random.Random(3)
    codes = b"b B h H l L T i I i3 I2 i8 f d x s c2 Bc0 sc0 < > ! !4 !3 ?".split()
    cases = [(texts(rng, codes, 4), *rng.choices([0, 1, -1, 2, 300, -70000, 2**40, 1.5], k=4)) for _ in range(10_000)]
    body = """
    local ok, packed = pcall(struct.pack, unpack(ARGV))
    return {packed, try(struct.size, ARGV[1]), try(struct.unpack, ARGV[1], ok and packed or 'short'),
            try(struct.unpack, ARGV[1], 'abc\\0efghijklmnop', 2)}
    """
    compare(client, reference, body, cases)


EXPRESSIONS = r"""
cjson.encode({[1] = 1, [3] = 3})
cjson.encode({[100] = 1})
cjson.encode({[1700000000123] = 1, [2^31] = 2})
cjson.encode({1, 2, x = 3, [2.5] = 4})
cjson.encode({[true] = 1})
cjson.encode(pcall)
cjson.encode({1e100, 0.1 + 0.2, 2^53, -0.0, 1e-7, 100000000000000})
cjson.encode_sparse_array()
cjson.encode_number_precision(15)
cmsgpack.pack(-33, 128, 65536, 2^32, -2^31 - 1, 2^63, 0.5, 1/0, ('x'):rep(32), {[2] = 1}, pcall)
cmsgpack.unpack('\196\1a')
cmsgpack.unpack('\129\192\1')
cmsgpack.unpack_limit('\1\2\3', 2, 1)
bit.tohex(255, -4), bit.rol(1, 33), bit.bswap(1), bit.tobit(2^32 + 5)
('ab'):rep(3), ('ab'):rep(-1), (''):rep(9), ('%5s|%-5d|%q'):format('a', 3, 'b\n')
unpack({1, 2, 3}, 0, 4)
tonumber('0x10'), tonumber('z', 36), tostring(1e15), tostring(nil), 'a\0b' < 'a\0c'
coroutine.wrap(function(a) return a + coroutine.yield(2) end)(1)
coroutine.wrap(function() error('inside') end)()
coroutine.resume(coroutine.create(function() error({}) end))
xpcall(error, function(text) return 'handled' end)
loadstring('return 1 +')
load(coroutine.wrap(function() coroutine.yield('return ') coroutine.yield('5') end))()
load(function() error('unreadable') end)
load(function() return {} end)
math.randomseed(42), math.random(), math.random(10), math.random(-5, 5)
redis.error_reply('MY text'), redis.error_reply(''), redis.error_reply('-x\r\n'), redis.status_reply('fine')
redis.sha1hex('abc'), redis.sha1hex(5)
redis.call('SET', 'k', 0.5), redis.call('GET', 'k'), redis.pcall('LPUSH', 'k', 1).err
redis.setresp(3), redis.call('ZADD', 'z', 1.5, 'a'), redis.call('ZRANGE', 'z', 0, -1, 'WITHSCORES')
redis.setresp(3), redis.call('HSET', 'h', 'f', 'v'), redis.call('HGETALL', 'h'), redis.call('SMEMBERS', 'none')
redis.call('TYPE', 'none')
""".strip().splitlines()


@pytest.mark.parametrize("expression", EXPRESSIONS, ids=lambda text: re.sub(r"\W+", "-", text)[:40])
def test_expression(client, reference, expression):
    compare(client, reference, f"return try(function() return {expression} end)", [()])


def test_nodes_with_different_pasts_agree(cluster):
    """The script stores what differs between two runs on Redis: addresses, the collector and chance."""
    client = cluster.client()
    nosy = """
    local keyed, order = {}, {}
    for i = 1, 30 do keyed[{}] = i end
    for _, i in pairs(keyed) do order[#order + 1] = i end
    redis.call('RPUSH', 'seen', tostring(keyed), gcinfo(), math.random(), os.clock(), table.concat(order, ' '))
    """
    for turn in range(3):
        for size in range(50):
            client("EVAL_RO", f"local t = {{}} for i = 1, {size * 100} do t[i] = {{i}} end", 0)
        cluster.client(turn)("EVAL", nosy, 0)
        cluster.nodes[2].restart()
        cluster.wait_until_serving()
    assert cluster.agreed_digest()
    assert client("LLEN", "seen") == 15


TAKE_JOBS = """
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
redis.call('SET', KEYS[1], 1, 'PX', 60000)
local left = redis.call('PTTL', KEYS[1])
if ARGV[1] == 'by time' then math.randomseed(time[2]) end
for _, job in ipairs(redis.call('LPOP', 'jobs', 200)) do
  redis.call('GET', ARGV[1] == 'by time' and math.random(20000) or job)
end
return redis.call('PEXPIRETIME', KEYS[1]) - left - now"""


@pytest.mark.parametrize("choice", ["from a queue", "by time"])
def test_time_agrees_with_expiry_in_scripts_over_cold_keys(make_cluster, choice):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--read-delay-ms", "1"])
    fill = "for job = 1, 20000 do redis.call('SET', job, 1) redis.call('RPUSH', 'jobs', job) end"
    cluster.client()("EVAL", fill, 0)
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    cluster.wait_until_serving()
    cluster.client().pipeline([("SET", f"session:{key}", 1, "PX", 10 * key) for key in range(1, 2000)])

    def work(worker: int) -> list[int]:
        client = cluster.client()
        return [wait_until(lambda: [client("EVAL", TAKE_JOBS, 1, f"lease:{worker}", choice)])[0] for _ in range(4)]

    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(work, range(3))) == [[0] * 4] * 3
