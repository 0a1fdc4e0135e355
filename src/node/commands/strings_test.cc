// The string commands that Redis 7 lacks. The replies are those of Valkey 9.1.
#include <gmock/gmock.h>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class NewerStrings : public ::testing::TestWithParam<bool> {
 protected:
  NewerStrings() { redis.catalog.behaviour = 2; }
  testing::Session redis{{.all_cold = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, NewerStrings, ::testing::Bool());

TEST_P(NewerStrings, SetAndDeleteIfEqual) {
  EXPECT_EQ(redis("SET a 1 IFEQ 1"), "nil");
  redis("SET a 1");
  EXPECT_EQ(redis("SET a 2 IFEQ 1 EX 10"), "OK");
  EXPECT_EQ(redis("SET a 3 IFEQ 1 GET"), R"("2")");
  EXPECT_EQ(redis("TTL a"), "10");
  for (const char* words : {"SET a 3 IFEQ 2 NX", "SET a 3 XX IFEQ 2", "SET a 3 IFEQ 9 IFEQ 2", "SET a 3 IFEQ"}) {
    EXPECT_EQ(redis(words), "-ERR syntax error");
  }
  EXPECT_EQ(redis("DELIFEQ a 3"), "0");
  EXPECT_EQ(redis("DELIFEQ a 2"), "1");
  EXPECT_EQ(redis({"DELIFEQ", "a", ""}), "0");
  redis("LPUSH list 1");
  EXPECT_THAT(redis("SET list 1 IFEQ 1"), StartsWith("-WRONGTYPE"));
  EXPECT_THAT(redis("DELIFEQ list 1"), StartsWith("-WRONGTYPE"));

  const Bytes large(100 * kKiB, 'v');
  redis({"SET", "a", large + "1"});
  EXPECT_EQ(redis({"DELIFEQ", "a", large + "2"}), "0");
  EXPECT_EQ(redis({"DELIFEQ", "a", large + "1"}), "1");
}

// These replies are those of Redis 8.8.
TEST_P(NewerStrings, SetAndDeleteByValueOrDigest) {
  EXPECT_EQ(redis("SET a hello IFNE 1"), "-ERR syntax error");
  redis.catalog.behaviour = 4;
  EXPECT_EQ(redis("SET a hello IFNE 1"), "OK");
  EXPECT_EQ(redis("DIGEST a"), R"("9555e8555c62dcfd")");
  EXPECT_EQ(redis("SET a 1 IFDNE 9555E8555C62DCFD"), "nil");
  EXPECT_EQ(redis("DELEX a IFNE hello"), "0");
  EXPECT_THAT(redis("DELEX a IFDEQ 95"), HasSubstr("16 hexadecimal"));
  EXPECT_EQ(redis("DELEX a IFDEQ 9555e8555c62dcfd"), "1");
  redis("LPUSH list 1");
  EXPECT_THAT(redis("DELEX list IFEQ 1"), HasSubstr("string type"));
  EXPECT_EQ(redis("DELEX list"), "1");
}

TEST_P(NewerStrings, SetSeveralWithOneLifetime) {
  EXPECT_EQ(redis("MSETEX 1 a 1 EX 100 EX 200"), "1");
  EXPECT_EQ(redis("MSETEX 2 a 2 b 2 NX"), "0");
  EXPECT_EQ(redis("MSETEX 2 a 2 b 2 XX"), "0");
  EXPECT_EQ(redis("MGET a b"), R"(["1", nil])");
  EXPECT_EQ(redis("MSETEX 2 a 3 b 3 KEEPTTL"), "1");
  EXPECT_EQ(redis("TTL a"), "200");
  EXPECT_EQ(redis("TTL b"), "-1");
  EXPECT_EQ(redis("MSETEX 2 a 4 b 4 XX PXAT 1"), "1");
  EXPECT_EQ(redis("EXISTS a b"), "0");
  EXPECT_EQ(redis("MSETEX 1 a 1 EX 0"), "-ERR invalid expire time in 'msetex' command");
  EXPECT_EQ(redis("MSETEX 0 a 1"), "-ERR invalid numkeys value or out of range");
  for (const char* words : {"MSETEX 2 a 1", "MSETEX 1 a 1 GET", "MSETEX 1 a 1 NX XX", "MSETEX 1 a 1 EX 1 KEEPTTL"}) {
    EXPECT_EQ(redis(words), "-ERR syntax error");
  }
}

TEST_P(NewerStrings, AreUnknownWhileAnOlderNodeMayRun) {
  redis.catalog.behaviour = 1;
  EXPECT_EQ(redis("SET a 1 IFEQ 1"), "-ERR syntax error");
  for (const char* script : {"return redis.call('DELIFEQ', 'a', 1)", "return redis.call('MSETEX')"}) {
    EXPECT_THAT(redis({"EVAL", script, "0"}), HasSubstr("Unknown command called from script"));
  }
}

}  // namespace
}  // namespace lockstep::commands
