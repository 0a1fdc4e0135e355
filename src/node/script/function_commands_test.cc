#include <gmock/gmock.h>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::script {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr View kCounters = R"(#!lua name=counters
local calls = 0
redis.register_function('add', function(keys, args) return redis.call('INCRBY', keys[1], args[1]) end)
redis.register_function{function_name = 'calls', flags = {'no-writes'}, description = 'd',
                        callback = function() calls = math.floor(calls + 1) return calls end})";

class Functions : public ::testing::TestWithParam<bool> {
 protected:
  Functions() { EXPECT_EQ(redis({"FUNCTION", "LOAD", kCounters}), R"("counters")"); }
  Bytes load(View code) { return redis({"FUNCTION", "LOAD", "REPLACE", fmt::format("#!lua name=other\n{}", code)}); }

  testing::Session redis{{.all_cold = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, Functions, ::testing::Bool());

TEST_P(Functions, AreCalledByNameInAnyCase) {
  EXPECT_EQ(redis("FCALL add 1 k 5"), "5");
  EXPECT_EQ(redis("FCALL ADD 1 k 5"), "10");
  EXPECT_EQ(redis("FCALL add 1 k x"), "-ERR value is not an integer or out of range script: add, on @user_function:3.");
  EXPECT_EQ(redis("FCALL none 0"), "-ERR Function not found");
  EXPECT_THAT(redis("FCALL_RO add 1 k 5"), HasSubstr("write flag using *_ro"));
}

TEST_P(Functions, StartFromTheStateAfterLoading) {
  EXPECT_EQ(redis("FCALL calls 0"), "1");
  EXPECT_EQ(redis("FCALL_RO calls 0"), "1");
}

TEST_P(Functions, AreListedReplacedAndDeleted) {
  EXPECT_EQ(redis("FUNCTION LIST LIBRARYNAME C*"),
            R"([["library_name", "counters", "engine", "LUA", "functions", [["name", "add", "description", nil, )"
            R"("flags", []], ["name", "calls", "description", "d", "flags", [no-writes]]]]])");
  EXPECT_EQ(redis({"FUNCTION", "LOAD", kCounters}), "-ERR Library 'counters' already exists");
  EXPECT_EQ(load("redis.register_function('a', function() return 1 end)"), R"("other")");
  EXPECT_EQ(load("redis.register_function('Add', function() end)"), "-ERR Function Add already exists");
  EXPECT_EQ(redis("FCALL a 0"), "1");
  EXPECT_EQ(load("redis.register_function('b', function() return 2 end)"), R"("other")");
  EXPECT_EQ(redis("FCALL a 0"), "-ERR Function not found");
  EXPECT_THAT(redis("FUNCTION STATS"), HasSubstr(R"("libraries_count", 2, "functions_count", 3)"));
  EXPECT_EQ(redis("FUNCTION DELETE other"), "OK");
  EXPECT_EQ(redis("FUNCTION DELETE other"), "-ERR Library not found");
  EXPECT_EQ(redis("FUNCTION FLUSH"), "OK");
  EXPECT_EQ(redis("FUNCTION LIST"), "[]");
  EXPECT_EQ(redis("FCALL add 1 k 1"), "-ERR Function not found");
}

TEST_P(Functions, LoadingCanOnlyRegister) {
  EXPECT_THAT(load("redis.call('SET', 'k', 1)"), HasSubstr("nonexistent global variable 'call'"));
  EXPECT_THAT(load("return math.random()"), HasSubstr("nonexistent global variable 'math'"));
  EXPECT_THAT(load("a = 1"), HasSubstr("readonly table"));
  EXPECT_THAT(load("while true do end"), StartsWith("-ERR FUNCTION LOAD timeout"));
  EXPECT_EQ(load(""), "-ERR No functions registered");
  EXPECT_EQ(redis({"FUNCTION", "LOAD", "return 1"}), "-ERR Missing library metadata");
  load("local api = redis redis.register_function('late', function() api.register_function('x', function() end) end)");
  EXPECT_THAT(redis("FCALL late 0"), HasSubstr("can only be called on FUNCTION LOAD"));
}

Bytes library(View name, View function, size_t comment_bytes) {
  return fmt::format("#!lua name={}\nredis.register_function('{}', function() return '{}' end) --{}", name, function,
                     function, Bytes(comment_bytes, 'x'));
}

// The cold run does not see the old library, so it leaves the old function's record pointing into the new source.
TEST(ColdLibrary, IsReplacedAndItsDroppedFunctionCalled) {
  for (const size_t comment_bytes : {0, 100}) {
    testing::Session before;
    before({"FUNCTION", "LOAD", library("app", "old", 100)});
    testing::Session redis;  // has the same records, and has compiled nothing
    redis.transact([&](keyspace::Context& context) {
      before.transact([&](keyspace::Context& source) {
        for (const View name : {"lapp", "fold"}) {
          context.txn.find(context.catalog.functions, name)
              .assign(source.txn.find(source.catalog.functions, name).value());
        }
      });
    });
    redis.go_cold();
    EXPECT_EQ(redis({"FUNCTION", "LOAD", library("other", "old", 0)}), "-ERR Function old already exists");
    const testing::Parsed both(
        {{"FUNCTION", "LOAD", "REPLACE", library("app", "new", comment_bytes)}, {"FCALL", "old", "0"}}, true);
    EXPECT_EQ(resp::describe(redis.run(both.request)), R"(["app", -ERR Function not found])");
    redis({"FUNCTION", "LOAD", "REPLACE", library("app", "old", 100)});
    EXPECT_EQ(redis("FCALL old 0"), R"("old")");
  }
}

}  // namespace
}  // namespace lockstep::script
