// What a script cannot do: outlast its budget, leave anything behind, or tell one node from another.
#include <gmock/gmock.h>

#include "node/script/engine.h"
#include "testing/session.h"

namespace lockstep::script {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class Sandboxed : public ::testing::Test {
 protected:
  Bytes eval(View source) { return redis({"EVAL", source, "0"}); }
  testing::Session redis;
};

TEST_F(Sandboxed, GarbageDoesNotCountAsMemory) {
  EXPECT_EQ(eval("local s = '' for i = 1, 2000 do s = s .. ('x'):rep(200) end return #s"), "400000");
  EXPECT_EQ(eval("for i = 1, 1000000 do local t = {i, i, i} end return 1"), "1");
}

TEST_F(Sandboxed, TheLargestValuePassesThrough) {
  const Bytes largest(cache::kValueBytesMax, 'x');
  EXPECT_EQ(redis({"EVAL", "return redis.call('SET', 'k', ARGV[1])", "0", largest}), "OK");
  EXPECT_GT(redis.raw({{"EVAL", "return redis.call('GET', 'k')", "0"}}).size(), largest.size());
}

TEST_F(Sandboxed, DeepRecursionIsAnOrdinaryError) {
  for (const View source :
       {"local function f() return 1 + f() end f()", "local function f() return (('x'):gsub('x', f)) end f()",
        "local function f() return coroutine.wrap(f)() end f()",
        "local t = setmetatable({}, {__index = function(t, k) return t[k] end}) return t.x"}) {
    EXPECT_THAT(eval(source), HasSubstr("stack overflow")) << source;
  }
  EXPECT_THAT(eval("('a'):rep(10^5):find(('a?'):rep(10^5))"), HasSubstr("pattern too complex"));
  EXPECT_THAT(eval("cjson.decode_max_depth(10^9) cjson.decode(('['):rep(10^6))"), HasSubstr("too many nested"));
  EXPECT_THAT(eval("cmsgpack.unpack(('\\145'):rep(10^6))"), HasSubstr("stack overflow"));
  EXPECT_THAT(eval("return unpack({}, -2^31, 2^31 - 1)"), HasSubstr("too many results"));
}

TEST_F(Sandboxed, LibrariesAreReadOnly) {
  for (const View source : {"a = 1", "redis = 1", "KEYS = 1", "string.rep = 1", "rawset(_G, 'a', 1)",
                            "setmetatable(_G, {})", "getmetatable(_G).__index = {}", "getmetatable('').__index = {}",
                            "table.insert(math, 1)", "cjson.encode = 1", "loadstring('a = 1')()"}) {
    EXPECT_THAT(eval(source), HasSubstr("Attempt to modify a readonly table")) << source;
  }
  EXPECT_EQ(eval("KEYS[1] = 'a' table.insert(ARGV, 'b') return {KEYS, ARGV}"), R"([["a"], ["b"]])");
}

TEST_F(Sandboxed, NothingReachesOutside) {
  for (const View name : {"io", "debug", "package", "require", "dofile", "loadfile", "print", "newproxy"}) {
    EXPECT_THAT(eval(fmt::format("return {}", name)), HasSubstr("nonexistent global")) << name;
  }
  EXPECT_EQ(eval("return {next(os), next(os, 'clock')}"), R"(["clock"])");
  EXPECT_EQ(eval("return select(2, loadstring(string.dump(function() end)))"), R"("bytecode is not accepted")");
  EXPECT_THAT(eval("\x1bLua"), StartsWith("-ERR Error compiling script"));
}

TEST_F(Sandboxed, NoStateSurvives) {
  constexpr View kSource =
      "local before = cjson.encode_max_depth() cjson.encode_max_depth(5) setfenv(0, {}) return before";
  EXPECT_EQ(eval(kSource), "1000");
  EXPECT_EQ(eval(kSource), "1000");
  EXPECT_NE(eval("math.randomseed(1) return math.random(10^9)"), eval("return math.random(10^9)"));
  EXPECT_NE(eval("return math.random(10^9)"), eval("return math.random(10^9)"));
}

TEST_F(Sandboxed, MathGivesTheNearestDouble) {
  EXPECT_EQ(eval("local ten = 10 return {ten^15 == 1e15, ten^-3 == 1e-3, 2^ten, (-2)^3, 9^0.5, math.log10(1000)}"),
            "[1, 1, 1024, -8, 3, 3]");
  EXPECT_EQ(eval("return ('%.17g %.17g %.17g'):format(math.exp(1), math.sin(1e22), math.atan2(0, -1))"),
            R"("2.7182818284590451 -0.85220084976718879 3.1415926535897931")");
}

// Shows addresses, the order of keys that are objects, and the collector.
constexpr View kNosy = R"(
  local seen, keyed, weak = {tostring({}), tostring(pcall), collectgarbage('count')}, {}, setmetatable({}, {__mode = 'v'})
  for i = 1, 20 do keyed[{}] = i keyed[function() return i end] = -i end
  for _, i in pairs(keyed) do seen[#seen + 1] = i end
  for i = 1, 20000 do weak[i] = {'garbage ' .. i} end
  local left = 0
  for _ in pairs(weak) do left = left + 1 end
  return redis.sha1hex(table.concat(seen, ' ') .. ' ' .. left .. ' ' .. gcinfo())
)";

void wear_out(testing::Session& redis) {
  for (int round = 0; round < 300; ++round) {
    redis({"EVAL", fmt::format("local t = {{}} for i = 1, {} do t[i] = 'garbage ' .. i end", round * 7), "0"});
  }
  redis({"EVAL", "local s = 'x' while true do s = s .. s end", "0"});
  redis("SCRIPT FLUSH");
}

// The least budget under which the script succeeds.
uint64_t least_budget(testing::Session& redis, uint64_t cache::WorkLimit::* resource, View source) {
  redis({"SCRIPT", "LOAD", source});
  uint64_t& limit = redis.catalog.settings.work.*resource;
  const uint64_t usual = limit;
  uint64_t enough = usual;
  for (uint64_t short_of = 0; enough - short_of > 1;) {
    limit = (short_of + enough) / 2;
    (redis({"EVAL", source, "0"}).starts_with('-') ? short_of : enough) = limit;
  }
  limit = usual;
  return enough;
}

TEST(Determinism, AFreshAndAMuchUsedEngineAgreeAtTheEdgeOfTheBudget) {
  testing::Session used;
  wear_out(used);
  for (const auto resource : {&cache::WorkLimit::units, &cache::WorkLimit::bytes}) {
    const uint64_t edge = least_budget(used, resource, kNosy);
    for (const uint64_t limit : {edge - 1, edge}) {
      testing::Session fresh({.all_cold = true});
      // The script is stored without this engine having compiled it, as on a node that has just restarted.
      fresh.transact([](keyspace::Context& context) {
        context.txn.find(context.catalog.scripts, Digest::of(kNosy).view()).assign(kNosy);
      });
      fresh.catalog.settings.work.*resource = limit;
      const Bytes reply = fresh({"EVAL", kNosy, "0"});
      EXPECT_EQ(reply.starts_with('-'), limit < edge);
      if (limit == edge) EXPECT_EQ(reply, used({"EVAL", kNosy, "0"}));
    }
  }
}

// Nodes of two releases run side by side during an upgrade. Whatever changes this sum (a library function, the
// allocator, another build of Lua) changes the outcome of some scripts, and so needs a new machine::kBehaviourVersion.
TEST(Determinism, TheHeapIsLaidOutAsInEarlierBuilds) {
  testing::Session redis;
  EXPECT_EQ(redis({"EVAL", kNosy, "0"}), R"("b4cc3a9a163d751e2d55ab1fbab18cb4a74f38ba")");
}

}  // namespace
}  // namespace lockstep::script
