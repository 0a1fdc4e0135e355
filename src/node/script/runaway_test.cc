// Scripts that would never end: each is stopped, and has by then taken about the time that it was charged for.
#include <gmock/gmock.h>

#include "node/machine/behaviour.h"
#include "testing/costs.h"
#include "testing/session.h"

namespace lockstep::script {
namespace {

// Each of these does much work in few instructions or allocations, or tries to catch being stopped.
constexpr auto kEndless = std::to_array<View>(
    {"while true do end",
     "while true do pcall(function() while true do end end) end",
     "while true do xpcall(function() while true do end end, function() while true do end end) end",
     "while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
     "while true do pcall(coroutine.wrap(function() while true do end end)) end",
     "while true do pcall(load, function() return ' ' end) end",
     "while true do pcall(error, 'x') end",
     "while true do redis.pcall('INCRBY', 'k', 'x') end",
     "while true do redis.pcall('GET', 'k') end",
     "pcall(string.rep, 'x', 2^31 - 1)",
     "local s = 'x' while true do s = s .. s end",
     "local t = {} while true do t = {t} end",
     "local s = ('x'):rep(2^20) local kept = s .. 'y' while true do local same = s .. 'y' end",
     "local s = ('x'):rep(2^20) local a, b = s .. 'a', s .. 'b' while a < b do end",
     "local s = ('0'):rep(2^20) while s + 0 == 0 do end",
     "local s = ('x'):rep(2^20) while true do s:upper() end",
     "local s = ('x'):rep(2^20) while true do s:find('y', 1, true) end",
     "local s = ('x'):rep(2^20) while true do redis.sha1hex(s) end",
     "local s = ('x'):rep(2^20) while true do redis.pcall('GET', s) end",
     "local s = ('x = 1 '):rep(10000) while true do loadstring(s) end",
     "loadstring('return ' .. ('ARGV or '):rep(40000) .. '1')",
     "('a'):rep(200):find(('a*'):rep(10) .. 'b')",
     "('('):rep(2^20):gsub('%b()', '')",
     "local t = {} for i = 1, 10^5 do t[i] = 1 end for i = 1, 10^5 do t[i] = nil end while true do next(t) end",
     "local t = {} for i = 1, 10^4 do t[i] = '' end while true do table.concat(t) end",
     "local t = {} for i = 1, 10^4 do t[i] = i end while true do table.sort(t) end",
     "table.insert({}, -2^31 + 1, 1)",
     "local t = {} for i = 1, 10^5 do t[i] = 1 end for i = 1, 10^9 do t[-i] = 1 t[-i] = nil end",
     "local s = ('0'):rep(2^20) while true do tonumber(s, 16) end",
     "local s, t = ('x'):rep(320), {} for i = 1, 10^9 do t[i] = s .. i .. 'x' end",
     "for i = 1, 10^9 do local s = (i + 0.1) .. '' end",
     "for i = 1, 10^9 do string.format('%99.99f', 1e308) end",
     "for i = 1, 10^9 do local x = i ^ 0.3 + math.sin(i) + math.fmod(1e308, i) end",
     "local function f(...) return f(1, ...) end f()",
     "local t = {} for i = 1, 10^5 do t[i] = {} end while true do collectgarbage() end",
     "local t = {1} for i = 1, 60 do t = {t, t} end return t",
     "local t = {1} for i = 1, 60 do t = {t, t} end cjson.encode(t)",
     "local t = {1} for i = 1, 15 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)",
     "cjson.encode_sparse_array(false, 0) cjson.encode({[2^31 - 2] = 1})",
     "local t = {} for i = 1, 20 do t[i] = ('x'):rep(2^20) .. i end return t",
     "local s, t = ('x'):rep(2^20), {} for i = 1, 100 do t[i] = s end return t"});
// These would take long to stop under behaviour 2, which charges many of them far too little.
constexpr auto kEndlessAndSlow = std::to_array<View>(
    {"local function f(n) if n > 0 then f(n - 1) return end while true do getfenv(15000) end end f(15000)",
     "local function f(n) if n > 0 then f(n - 1) return end while true do pcall(error, 'x', 15000) end end f(15000)",
     "local t = {} for i = 1, 8 do t = setmetatable({}, {__index = t}) end while true do local x = t.none end",
     "local t = {} for i = 1, 99 do t = setmetatable({}, {__index = t}) end while true do local x = t.none end",
     "local t = {} for i = 1, 99 do t = setmetatable({}, {__newindex = t}) end while true do t.x = 1 end",
     "local t = setmetatable({}, {__index = function() end}) while true do local x = t.none end",
     "local m = {__add = function() end} local t = setmetatable({}, m) while true do local x = t + t end",
     "local t = setmetatable({}, {__call = function() end}) while true do t() end",
     "local s = 'x' while true do local x = s.len end",
     "local t = {a = 1} for i = 1, 10^5 do t[i] = 1 end while true do local x = #t end",
     "local t = {} for i = 1, 10^5 do t[-i] = 1 end for i = 1, 3 * 10^4 do t[i] = 1 end while true do local x = #t end",
     "local t = {} for i = 1, 10^9 do t[2^52 + i * 4294967295] = true end",
     "local t = {} for i = 1, 1000 do t[2^52 + i * 4294967295] = true end while true do local x = t[2^52] end",
     "local t = {} for i = 1, 1000 do t[2^52 + i * 4294967295] = true end while true do for _ in pairs(t) do end end",
     "local s, t = ('x'):rep(320), {} for i = 1000, 1999 do t[s .. i .. 'x'] = 1 end while true do for k in pairs(t) "
     "do end end",
     "local s, t = ('x'):rep(10^4), {} for i = 1000, 9999 do t[i] = s .. i .. 'x' end",
     "local s, t = ('x'):rep(320), {} for i = 1000, 2999 do t[i] = s .. i .. 'x' end while true do local x = s .. "
     "'1000x' end",
     "local function f() return (('x'):gsub('x', f)) end while true do pcall(f) end",
     "local t = setmetatable({}, {__index = function(t, k) return t[k] end}) while true do pcall(function() return t.x "
     "end) end",
     "local function f() return 1 + f() end while true do pcall(f) end",
     "local function f() return coroutine.wrap(f)() end while true do pcall(f) end",
     "local function f(n) if n > 0 then return 1, f(n - 1) end end while true do f(5000) end",
     "local s = ('('):rep(300) while true do loadstring('return ' .. s) end",
     "local s = ('['):rep(1001) while true do pcall(cjson.decode, s) end",
     "local t = {} t[1] = t while true do pcall(cjson.encode, t) end",
     "local s = ('\\145'):rep(9000) while true do pcall(cmsgpack.unpack, s) end",
     "local s, p = ('a'):rep(500), ('a?'):rep(500) while true do pcall(string.find, s, p) end",
     "local p = ('x'):rep(2^20) while true do ('y'):find(p .. '') end",
     "local p = ('x'):rep(2^20) .. '.' while true do ('y'):find(p) end",
     "local s, p = ('a'):rep(2^20), ('a'):rep(200) .. 'b' .. ('a'):rep(50) while true do s:find(p, 1, true) end",
     "local s = ('a'):rep(2^20) while true do s:find('aab', 1, true) end",
     "local a = {} for i = 1, 150 do a[i] = 'v' .. i end local s = table.concat(a, ',') "
     "loadstring('local ' .. s .. ' local f = function() return ' .. table.concat(a, ',', 100) .. ' end "
     "while true do f = function() return ' .. table.concat(a, ',', 1, 59) .. ' end end')()",
     "local f = loadstring('local a ' .. ('a = 1 '):rep(10^5) .. 'return a.b') while true do pcall(f) end",
     "local a = {} for i = 1, 190 do a[i] = 'v' .. i end local s = ('local ' .. table.concat(a, ',') .. ' return "
     "function() '):rep(20) .. ('a=a '):rep(5000) .. (' end'):rep(20) while true do loadstring(s) end",
     "local s = ('error(1) --'):rep(10^5) local f = loadstring(s) while true do pcall(f) end",
     "local f = loadstring('local a ' .. ('if a then ' .. ('a=a '):rep(10^5) .. ' end '):rep(3) .. 'return a.b') "
     "while true do pcall(f) end",
     "redis.call('RPUSH', 'l', ('x'):rep(2^21)) while true do redis.call('LPUSH', 'l', 1) redis.call('LPOP', 'l') end",
     "redis.call('ZADD', 'z', 1, ('x'):rep(2^21)) while true do redis.call('ZADD', 'z', 2, 1) redis.call('ZREM', 'z', "
     "1) end",
     "redis.call('HSET', 'h', 1, ('x'):rep(2^21)) while true do redis.call('HSET', 'h', 2, 1) redis.call('HDEL', 'h', "
     "2) end",
     "local x = 0 for i = 1, 10^12 do x = x + i % 7 end",
     "while true do local x = tonumber('1e-320') + tonumber('1.7e308') end",
     "local x = 1e-300 / 3 while true do local s = x .. '' end",
     "local x = 1e300 / 3 while true do local s = tostring(x) end",
     "local x = {1e300 / 3} while true do cjson.encode(x) end",
     "while true do struct.unpack('>I4d', struct.pack('>I4d', 1, 2)) end",
     "while true do bit.tohex(bit.bxor(1, 2)) end",
     "local t = {} for i = 1, 10^4 do t[i] = i end while true do table.insert(t, 1, table.remove(t, 1)) table.maxn(t) "
     "end",
     "local t = {} for i = 1, 7000 do t[i] = i end while true do select('#', unpack(t)) end",
     "while true do redis.pcall('INCRBYFLOAT', 'f', '1e-4900') end",
     "while true do redis.pcall('INCRBYFLOAT', 'f', '1e-4990') end",
     "while true do redis.pcall('HINCRBYFLOAT', 'h', 'f', '1e-4900') end",
     "while true do redis.pcall('BLPOP', 'l', '1e-4900') end",
     "local s = '0.' .. ('1'):rep(5000) while true do redis.pcall('INCRBYFLOAT', 'f', s) end",
     "while true do redis.pcall('ZADD', 'z', '1e-320', 'a') end",
     "redis.call('SET', 'b', ('x'):rep(2^22)) redis.call('SADD', 's', 1) while true do redis.pcall('BITOP', 'AND', "
     "'x', 'b', 's') end",
     "redis.call('SETBIT', 'b', 72e6, 1) redis.call('SADD', 's', 1) while true do redis.pcall('BITOP', 'AND', 'x', "
     "'b', 's') end",
     "redis.call('SETBIT', 'b', 72e6, 1) while true do redis.pcall('LCS', 'b', 'b', 'bad') end",
     "redis.call('SETBIT', 'b', 72e6, 1) while true do redis.pcall('INCR', 'b') redis.pcall('INCRBYFLOAT', 'b', 1) "
     "redis.pcall('PFCOUNT', 'b') end",
     "local s = '' for i = 1, 1000 do s = s .. math.random(4) end redis.call('MSET', 'a', s, 'b', s:reverse()) while "
     "true do redis.call('LCS', 'a', 'b', 'LEN') end"});

constexpr uint64_t kTimedUnits = 150'000;
constexpr double kRatioMax = 10;  // to an empty loop, which takes half of its nominal time. The worst is about 4

class Runaway : public ::testing::TestWithParam<View> {};
INSTANTIATE_TEST_SUITE_P(Scripts, Runaway, ::testing::ValuesIn(kEndless));

// Returns the processor's microseconds for each unit of the limit.
double expect_stopped_and_undone(testing::Session& redis, View source) {
  const double start = testing::processor_microseconds();
  EXPECT_THAT(redis({"EVAL", fmt::format("redis.call('SET', 'k', 1); {}", source), "0"}),
              ::testing::StartsWith("-ERR too much work"));
  const double took = testing::processor_microseconds() - start;
  EXPECT_EQ(redis("GET k"), "nil");
  EXPECT_EQ(redis({"EVAL", "return 1", "0"}), "1");
  return took / static_cast<double>(redis.catalog.settings.work.units);
}

TEST_P(Runaway, IsStoppedAndUndone) {
  testing::Session redis;
  expect_stopped_and_undone(redis, GetParam());
}

class Timed : public ::testing::TestWithParam<View> {};
INSTANTIATE_TEST_SUITE_P(Scripts, Timed, ::testing::ValuesIn(kEndless));
INSTANTIATE_TEST_SUITE_P(SlowScripts, Timed, ::testing::ValuesIn(kEndlessAndSlow));

TEST_P(Timed, IsStoppedAboutAsSoonAsAnEmptyLoop) {
  testing::Session redis;
  redis.catalog.behaviour = machine::kBehaviourVersion;
  redis.catalog.settings.work.units = kTimedUnits;
  double ratio = expect_stopped_and_undone(redis, GetParam());
  if (COSTS_ARE_REAL == 0) return;
  ratio /= expect_stopped_and_undone(redis, kEndless[0]);
  // The run is undone, so it can be made again: a neighbour on the processor is not its own doing.
  for (int again = 0; again < 4 && ratio > kRatioMax; ++again) {
    ratio = expect_stopped_and_undone(redis, GetParam()) / expect_stopped_and_undone(redis, kEndless[0]);
  }
  EXPECT_LT(ratio, kRatioMax);
}

TEST(Prices, OfBehaviour2AreThoseOfItsRelease) {
  constexpr View kMixed = R"(
  local t, similar = {}, {}
  for i = 1, 8 do t = setmetatable({}, {__index = t}) end
  for i = 1, 300 do similar[2^52 + i * 4294967295] = ('x'):rep(320) .. i .. 'x' end
  local function deep(n) if n > 0 then return #similar, t.none, getfenv(1), deep(n - 1) end end
  local function nested() return (('x'):gsub('x', nested)) end
  for i = 1, 20 do
    deep(100) pcall(nested) pcall(cjson.decode, ('['):rep(100)) similar[2^52 + 4294967295]:find('xy', 1, true)
  end
  return os.clock() * 2e6
)";
  testing::Session redis;
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis({"EVAL", kMixed, "0"}), "3819");
}

// Some processors take 150 cycles for each such instruction, and others hardly longer than usual.
TEST(Prices, OfDenormalArithmeticAreHighHoweverLongTheLoop) {
  testing::Session redis;
  redis.catalog.behaviour = machine::kBehaviourVersion;
  for (int length = 1; length <= 8; ++length) {
    Bytes source = "local a, b, x = 1 / ARGV[1], 1e-160 for i = 1, 1e5 do x = a * b";
    for (int left = length; left > 0; --left) source += " x = a";
    const auto units_with = [&](View divisor) {
      EXPECT_EQ(redis({"EVAL", source + " end", "0", divisor}), "nil");
      return redis.units();
    };
    EXPECT_GT(units_with("1e150"), 2 * units_with("1")) << length;
  }
}

TEST(Prices, OfJumpingAboutALongStringAreHigherThanOfGoingThroughIt) {
  testing::Session redis;
  redis.catalog.behaviour = machine::kBehaviourVersion;
  const auto units_with = [&](View stride) {
    constexpr View kPick =
        "local s, byte, stride = ('x'):rep(4e6), string.byte, ARGV[1] + 0 "
        "for i = 1, 5e5 do byte(s, i * stride % #s) end";
    EXPECT_EQ(redis({"EVAL", kPick, "0", stride}), "nil");
    return redis.units();
  };
  EXPECT_GT(units_with("7919"), units_with("1") * 3 / 2);
}

TEST(Prices, LeaveRoomForOrdinaryWork) {
  constexpr auto kJobs = std::to_array<View>(
      {"local t = {} for i = 1, 1e6 do t[i] = i end local sum = 0 for _, n in ipairs(t) do sum = sum + n end",
       "local t = {} for i = 1, 2e5 do t[i] = math.random(1e9) end table.sort(t)",
       "local t = {} for i = 1, 1e5 do t[i] = 'user:' .. math.random(1e9) end table.sort(t)",
       "local t = {} for i = 1, 5e4 do t[i] = {id = i, score = math.random()} end "
       "table.sort(t, function(a, b) return a.score < b.score end)",
       "local seen = {} for i = 1, 2e5 do seen['item:' .. i] = true end for name in pairs(seen) do end",
       "local t = {} for i = 1, 4e4 do t[i] = {id = i, name = 'n' .. i} end cjson.decode(cjson.encode(t))",
       "for i = 1, 5e4 do redis.call('HSET', 'h', i, i) end local all = redis.call('HGETALL', 'h')",
       "local s = '' for i = 1, 2e4 do s = s .. 'word ' end for word in s:gmatch('%a+') do end",
       "local function fib(n) return n < 2 and n or fib(n - 1) + fib(n - 2) end fib(30)",
       "local t = {} for i = 1, 3e6 do t[i % 100] = math.floor(i / 7) end"});
  for (const View job : kJobs) {
    testing::Session redis;
    redis.catalog.settings.work.bytes = 48 * kMiB;
    redis.catalog.behaviour = machine::kBehaviourVersion;
    EXPECT_EQ(redis({"EVAL", job, "0"}), "nil") << job;
  }
}

TEST(Prices, OnlyAReadCanBeGivenMoreThanTheDefault) {
  constexpr View kLong = "for i = 1, 1100 do redis.sha1hex(ARGV[1]) end return 1";
  const Bytes text(256 * kKiB, 'x');
  testing::Session redis;
  redis.catalog.settings.work.units = 100'000'000;
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis({"EVAL", kLong, "0", text}), "1");
  redis.catalog.behaviour = 3;
  EXPECT_THAT(redis({"EVAL", kLong, "0", text}), ::testing::HasSubstr("the limit is 1000000 units"));
  EXPECT_EQ(redis({"EVAL_RO", kLong, "0", text}), "1");
}

TEST(Prices, NorCanAWriteBeGivenHundredsOfMegabytes) {
  constexpr View kWrite = "for i = 1, 14 do redis.call('SET', i, ARGV[1]) end return 1";
  constexpr View kRead = "for i = 1, 14 do redis.call('STRLEN', i) end return 1";
  const Bytes value(cache::kValueBytesMax, 'x');
  testing::Session redis;
  redis.catalog.settings.work.bytes = 400 * kMiB;
  redis.catalog.behaviour = 3;
  EXPECT_THAT(redis({"EVAL", kWrite, "0", value}), ::testing::HasSubstr("and 134217728 bytes"));
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis({"EVAL", kWrite, "0", value}), "1");
  redis.catalog.behaviour = 3;
  EXPECT_EQ(redis({"EVAL_RO", kRead, "0"}), "1");

  redis("FLUSHALL");
  for (const char letter : {'a', 'c', 'd', 'b'}) {  // the largest members, side by side
    const Bytes member(cache::kValueBytesMax, letter);
    EXPECT_EQ(redis({"ZADD", "z", "1", member}), "1");
  }
  EXPECT_EQ(redis({"ZINCRBY", "z", "1", Bytes(cache::kValueBytesMax, 'b')}), R"("2")");
}

}  // namespace
}  // namespace lockstep::script
