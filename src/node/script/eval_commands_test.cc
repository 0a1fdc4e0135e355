#include <gmock/gmock.h>

#include "node/script/program.h"
#include "testing/session.h"

namespace lockstep::script {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class Eval : public ::testing::TestWithParam<bool> {
 protected:
  Bytes eval(View source) { return redis({"EVAL", source, "0"}); }

  testing::Session redis{{.all_cold = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, Eval, ::testing::Bool());

TEST_P(Eval, PassesKeysAndArguments) {
  EXPECT_EQ(redis({"EVAL", "return {KEYS[1], KEYS[2], ARGV[1], #ARGV}", "2", "a", "b", "c"}), R"(["a", "b", "c", 1])");
  EXPECT_EQ(redis({"EVAL", "return 1", "2", "a"}), "-ERR Number of keys can't be greater than number of args");
  EXPECT_EQ(redis({"EVAL", "return 1", "-1"}), "-ERR Number of keys can't be negative");
}

TEST_P(Eval, ConvertsValuesToReplies) {
  EXPECT_EQ(eval("return {1.9, -1.9, true, false, 'a', {}, nil, 7}"), R"([1, -1, 1, nil, "a", []])");
  EXPECT_EQ(eval("return {ok = 'fine'}"), "fine");
  EXPECT_EQ(eval("return {err = 'MY fault'}"), "-MY fault");
  EXPECT_EQ(eval("return redis.error_reply('plain')"), "-ERR plain");
  EXPECT_EQ(eval("return {map = {a = 1}}"), R"(["a", 1])");
  redis.options.protocol = resp::Protocol::kResp3;
  EXPECT_EQ(eval("return {map = {a = {double = 1.5}}}"), R"({"a": 1.5})");
  EXPECT_EQ(redis.raw({{"EVAL", "return {{set = {a = true}}, {big_number = '12'}, true}", "0"}}),
            "*3\r\n~1\r\n$1\r\na\r\n(12\r\n:1\r\n");
  EXPECT_EQ(
      redis.raw({{"EVAL", "redis.setresp(3) return {false, {verbatim_string = {format = 'md', string = 'x'}}}", "0"}}),
      "*2\r\n#f\r\n=5\r\nmd :x\r\n");
  EXPECT_THAT(redis.raw({{"EVAL", "local a = {} a[1] = a return a", "0"}}), HasSubstr("-ERR reached lua stack limit"));
}

TEST_P(Eval, ConvertsRepliesToValues) {
  EXPECT_EQ(eval("return redis.call('SET', 'k', 200000000).ok"), R"("OK")");
  EXPECT_EQ(eval("return redis.call('INCR', 'k') + 1"), "200000002");
  EXPECT_EQ(eval("return redis.call('GET', 'none') == false"), "1");
  EXPECT_EQ(eval("redis.setresp(3) return type(redis.call('GET', 'none'))"), R"("nil")");
  EXPECT_EQ(eval("return redis.call('MGET', 'k', 'none', 'k')"), R"(["200000001", nil, "200000001"])");
  EXPECT_EQ(eval("return redis.pcall('INCRBY', 'k', 'x').err"), R"("ERR value is not an integer or out of range")");
  EXPECT_EQ(eval("return select(2, pcall(redis.call, 'INCRBY', 'k', 'x'))"),
            R"("ERR value is not an integer or out of range")");
}

TEST_P(Eval, NamesThePlaceOfAnErrorAndKeepsEarlierWrites) {
  constexpr View kSource = "redis.call('SET', 'k', 'v')\nredis.call('INCR', 'k')";
  EXPECT_EQ(eval(kSource), fmt::format("-ERR value is not an integer or out of range script: {}, on @user_script:2.",
                                       Digest::of(kSource).view()));
  EXPECT_EQ(redis("GET k"), R"("v")");
  EXPECT_THAT(eval("return a"),
              StartsWith("-ERR user_script:1: Script attempted to access nonexistent global variable 'a'"));
  EXPECT_THAT(eval("error({})"), StartsWith("-ERR unknown error script: "));
  EXPECT_THAT(eval("return ("), StartsWith("-ERR Error compiling script (new function): user_script:1: "));
  EXPECT_THAT(eval("redis.call('nothing')"), StartsWith("-ERR Unknown command called from script"));
  EXPECT_THAT(eval("redis.call('get')"), StartsWith("-ERR Wrong number of args calling command from script"));
  EXPECT_THAT(eval("redis.call('get', {})"), StartsWith("-ERR Command arguments must be strings or integers"));
  EXPECT_THAT(eval("redis.call('eval', 'return 1', 0)"), HasSubstr("not allowed from script"));
}

TEST_P(Eval, KeepsLoadedScriptsAsData) {
  constexpr View kSha = "b534286061d4b9e4026607613b95c06c06015ae8";
  EXPECT_THAT(redis({"EVALSHA", kSha, "0"}), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(redis({"SCRIPT", "LOAD", "return 'loaded'"}), fmt::format("\"{}\"", kSha));
  EXPECT_EQ(redis("FLUSHALL"), "OK");
  EXPECT_EQ(redis("EVALSHA_RO B534286061D4B9E4026607613B95C06C06015AE8 0"), R"("loaded")");
  EXPECT_EQ(redis({"SCRIPT", "EXISTS", kSha, "other"}), "[1, 0]");
  EXPECT_EQ(redis("SCRIPT FLUSH"), "OK");
  EXPECT_THAT(redis({"EVALSHA", kSha, "0"}), StartsWith("-NOSCRIPT"));  // though it is still compiled
  EXPECT_EQ(eval("return 'loaded'"), R"("loaded")");
  EXPECT_EQ(redis({"EVALSHA", kSha, "0"}), R"("loaded")");
}

TEST_P(Eval, HonoursReadOnlyCallsAndFlags) {
  constexpr View kRefusal = "-ERR Write commands are not allowed from read-only scripts.";
  EXPECT_THAT(redis({"EVAL_RO", "redis.call('DEL', 'k')", "0"}), StartsWith(kRefusal));
  EXPECT_THAT(eval("#!lua flags=no-writes,allow-stale\r\nredis.call('DEL', 'k')"), StartsWith(kRefusal));
  EXPECT_THAT(redis({"EVAL_RO", "#!lua\nreturn 1", "0"}), HasSubstr("write flag using *_ro"));
  EXPECT_EQ(eval("#!lua flags=bad\n"), "-ERR Unexpected flag in script shebang: bad");
  EXPECT_EQ(eval("#!js\n"), "-ERR Unexpected engine in script shebang: #!js");
}

TEST_P(Eval, NeverBlocks) {
  EXPECT_EQ(eval("return {redis.call('BLPOP', 'none', 0), redis.call('WAIT', 1, 0), redis.call('WAITAOF', 1, 1, 0)}"),
            "[nil, 0, [0, 0]]");
  EXPECT_FALSE(redis.outcome.blocked);
}

TEST_P(Eval, InfoTellsWhatHoldsOnEveryNode) {
  redis.catalog.behaviour = 1;
  EXPECT_THAT(eval("return redis.call('INFO')"), HasSubstr("not allowed from script"));
  redis.catalog.behaviour = 2;
  redis("SET k v EX 10");
  EXPECT_EQ(eval("return redis.call('INFO', 'Server'):match('redis_version:(%S+)')"), "\"7.2.4\"");
  EXPECT_EQ(eval("return redis.call('INFO'):match('db0:(%S+)')"), "\"keys=1,expires=1,avg_ttl=0\"");
  EXPECT_EQ(eval("return redis.call('INFO', 'nosuch')"), "\"\"");
  EXPECT_THAT(eval("return redis.call('CLIENT', 'ID')"), HasSubstr("not allowed from script"));
}

TEST_P(Eval, SelectEndsWithTheScript) {
  EXPECT_EQ(eval("redis.call('SELECT', 1) return redis.call('SET', 'k', 'v')"), "OK");
  EXPECT_EQ(redis("GET k"), "nil");
  redis.database = 1;
  EXPECT_EQ(redis("GET k"), R"("v")");
}

TEST_P(Eval, HasItsCallersPrivilege) {
  const std::array<View, 3> args = {"EVAL", "return redis.call('LOCKSTEP', 'SET', 'a', 'b')", "0"};
  const machine::Step step{commands::lookup(args), args};
  EXPECT_THAT(redis.run({.steps = {&step, 1}, .privilege = commands::Privilege::kReadWrite}), StartsWith("-ERR"));
  const std::array<View, 3> check = {"EVAL_RO",
                                     "return {redis.acl_check_cmd('GET', 'k'), redis.acl_check_cmd('DEL', 'k')}", "0"};
  const machine::Step checking{commands::lookup(check), check};
  EXPECT_EQ(redis.run({.steps = {&checking, 1}, .privilege = commands::Privilege::kReadOnly}), "*2\r\n:1\r\n$-1\r\n");
}

TEST_P(Eval, AFullClusterUndoesAScriptThatAddsData) {
  redis("SET old 1");
  redis.full = true;
  EXPECT_THAT(eval("redis.call('DEL', 'old') pcall(redis.call, 'SET', 'new', 1)"), StartsWith("-OOM"));
  EXPECT_EQ(eval("return redis.call('DEL', 'old')"), "1");
}

TEST(ColdScript, MeetsAllItsKeysInOneDryRun) {
  testing::Session redis({.all_cold = true});
  redis({"EVAL", "for i = 1, 200 do redis.call('SET', i, i) end", "0"});
  EXPECT_EQ(redis({"EVAL", "local sum = 0 for i = 1, 200 do sum = sum + redis.call('INCR', i) end return sum", "0"}),
            "20300");
  EXPECT_EQ(redis.restarts, 1);
}

TEST(Time, RisesWithEachLoggedScriptAndStandsStillWithinOne) {
  constexpr View kTwice = "return {redis.call('TIME')[2], redis.call('TIME')[2]}";
  testing::Session redis;
  redis.now = 5'000'123;
  redis.catalog.behaviour = 2;
  for (int times = 0; times < 2; ++times) EXPECT_EQ(redis({"EVAL", kTwice, "0"}), R"(["123000", "123000"])");
  redis.catalog.behaviour = 3;
  EXPECT_EQ(redis({"EVAL", kTwice, "0"}), R"(["123000", "123000"])");
  EXPECT_EQ(redis({"EVAL", kTwice, "0"}), R"(["123001", "123001"])");
  EXPECT_EQ(redis("TIME"), R"(["5000", "123001"])");
  for (int times = 0; times < 1000; ++times) redis({"EVAL", kTwice, "0"});
  ++redis.now;
  EXPECT_EQ(redis({"EVAL", kTwice, "0"}), R"(["124002", "124002"])");
  ++redis.now;
  EXPECT_EQ(redis({"EVAL", kTwice, "0"}), R"(["125000", "125000"])");
}

TEST(Numbers, MinusZeroReachesACommandAsZero) {
  constexpr View kPay = "return redis.call('HINCRBY', 'player', 'gold', -tonumber(ARGV[1]))";
  testing::Session redis;
  redis("HSET player gold 7");
  redis.catalog.behaviour = 2;
  EXPECT_TRUE(redis({"EVAL", kPay, "0", "0"}).starts_with("-ERR value is not an integer"));
  redis.catalog.behaviour = 3;
  EXPECT_EQ(redis({"EVAL", kPay, "0", "0"}), "7");
}

}  // namespace
}  // namespace lockstep::script
