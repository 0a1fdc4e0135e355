#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "node/commands/rules.h"
#include "node/machine/behaviour.h"
#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class StagedTest : public ::testing::TestWithParam<bool> {
 protected:
  StagedTest() { redis.catalog.behaviour = machine::kBehaviourVersion; }

  void stage(std::initializer_list<View> commands, size_t piece_bytes = 7) {
    Bytes encoded;
    for (const View command : commands) {
      const std::vector<Bytes> words = absl::StrSplit(to_absl(command), ' ');
      resp::encode_request(std::vector<View>(words.begin(), words.end()), encoded);
    }
    for (size_t at = 0; at < encoded.size(); at += piece_bytes)
      redis({"RPUSH", "list", View(encoded).substr(at, piece_bytes)});
  }

  testing::Session redis{{.all_cold = GetParam()}};
};

TEST_P(StagedTest, RunsAsATransactionDoes) {
  stage({"SET a 1", "LPUSH a 2", "SELECT 1", "INCR b"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 4"), ::testing::MatchesRegex(R"(\[OK, -WRONGTYPE.*, OK, 1\])"));
  EXPECT_EQ(redis("KEYS *"), R"(["a"])");
}

TEST_P(StagedTest, ReadsPiecesThatFillPages) {
  const Bytes set = "SET a " + Bytes(100'000, 'x');
  stage({set, "APPEND a y", set, "APPEND a z"}, 30'000);
  EXPECT_EQ(redis("LOCKSTEP COMMIT list 4"), "[OK, 100001, OK, 100001]");
}

TEST_P(StagedTest, OutlastsAFlushOrSwapOfItsList) {
  stage({"SET a 1", "FLUSHALL", "RPUSH list mine", "SWAPDB 0 1", "SET b 2"});
  EXPECT_EQ(redis("LOCKSTEP COMMIT list 5"), "[OK, OK, 1, OK, OK]");
  EXPECT_EQ(redis("KEYS *"), R"(["b"])");
  redis.database = 1;
  EXPECT_EQ(redis("LRANGE list 0 -1"), R"(["mine"])");
}

TEST_P(StagedTest, RunsNothingUnlessAllCanRun) {
  for (const View last : {"NOSUCH a", "EVAL return 0", "LOCKSTEP COMMIT list 1", "SUBSCRIBE a"}) {
    stage({"SET a 1", last});
    EXPECT_THAT(redis("LOCKSTEP COMMIT list 2"), StartsWith("-ERR")) << last;
    EXPECT_EQ(redis("DEL a list"), "1");
  }
  stage({"SET a 1", "SET b 1"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 1"), HasSubstr("that many"));
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 3"), HasSubstr("that many"));
  redis({"RPUSH", "list", "*1\r\n:1\r\n"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 3"), HasSubstr("other than commands"));
  EXPECT_EQ(redis("KEYS *"), R"(["list"])");
}

TEST_P(StagedTest, WhatFollowsAFlushCountsOnceAgainstTheMemory) {
  const Bytes value(100'000, 'x');
  const auto commit = [&](View first) {
    stage({first});
    for (int key = 0; key < 40; ++key) stage({fmt::format("SET {} {}", key, value)}, 200'000);
    redis.catalog.settings.work.bytes = 7 * kMiB;
    const Bytes reply = redis("LOCKSTEP COMMIT list 41");
    redis("FLUSHALL");
    return reply;
  };
  ASSERT_THAT(commit("DEL a"), StartsWith("[0, OK"));
  EXPECT_THAT(commit("FLUSHALL"), StartsWith("[OK, OK"));
}

TEST_P(StagedTest, AnAtomicOneIsUndoneByAnyFailureAndListsThem) {
  stage({"LOCKSTEP SET atomic yes", "SET a 1", "LPUSH a 2", "INCR b", "SET b"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 5"), HasSubstr("wrong number"));
  redis("DEL list");
  stage({"LOCKSTEP SET atomic yes", "SET a 1", "LPUSH a 2", "INCR b", "INCRBY b x"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 5"), HasSubstr("commands failed: 2 4: WRONGTYPE"));
  EXPECT_EQ(redis("KEYS *"), R"(["list"])");
}

TEST_P(StagedTest, InAnAtomicOneWhatMayDifferFromASourceFails) {
  for (const View command :
       {"ZADD level 1 a 1 b", "ZADD mixed 1 a 2 b", "XADD jobs 1 a b", "XGROUP CREATE jobs team 0"})
    redis(command);
  stage({"LOCKSTEP SET atomic yes", "ZREMRANGEBYLEX level [a [a", "ZREMRANGEBYLEX none - +",
         "ZREMRANGEBYLEX mixed [a [a", "XCLAIM jobs team ann 0 1 FORCE EXISTING",
         "XCLAIM jobs team ann 0 2 FORCE EXISTING"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 6"), HasSubstr("commands failed: 3 5: ERR the scores"));
  EXPECT_EQ(redis("ZREMRANGEBYLEX mixed - +"), "2");
  EXPECT_THAT(redis("XCLAIM jobs team ann 0 1 EXISTING"), HasSubstr("Unrecognized"));
}

TEST_P(StagedTest, HoldsEachCommandToTheUsersRules) {
  stage({"SET mine 1", "SET theirs 1"});
  const auto args = std::to_array<View>({"LOCKSTEP", "COMMIT", "list", "2"});
  const machine::Step step{lookup(args), args};
  EXPECT_THAT(redis.run({.steps = {&step, 1}, .rules = "+@all ~list ~mine"}), StartsWith("-NOPERM"));
  EXPECT_EQ(redis("EXISTS mine"), "0");
  EXPECT_FALSE(Rules::parse("+lockstep|commit").ok());
}

TEST_P(StagedTest, IsOnlyForThoseWhoMayPopTheList) {
  const auto args = std::to_array<View>({"LOCKSTEP", "COMMIT", "list", "1"});
  EXPECT_TRUE(Rules::parse("-@all +rpush +lpush ~*")->forbidden(*lookup(args), args, redis.catalog.behaviour));
  EXPECT_FALSE(Rules::parse("-@all +lpop ~*")->forbidden(*lookup(args), args, redis.catalog.behaviour));
}

TEST_P(StagedTest, IsUnknownInBehaviour5) {
  redis.catalog.behaviour = 5;
  stage({"SET a 1"});
  EXPECT_THAT(redis("LOCKSTEP COMMIT list 1"), StartsWith("-ERR unknown command"));
}

INSTANTIATE_TEST_SUITE_P(WarmAndCold, StagedTest, ::testing::Bool());

}  // namespace
}  // namespace lockstep::commands
