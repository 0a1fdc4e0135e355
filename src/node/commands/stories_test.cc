// What a comparison with Redis cannot show: log time, chance, limits, and what Redis 7.0 does in another way.
#include <gmock/gmock.h>

#include <set>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

using ::testing::StartsWith;

class Stories : public ::testing::TestWithParam<bool> {
 protected:
  testing::Session redis{{.all_cold = GetParam()}};  // NOLINT(readability-identifier-naming)
};

INSTANTIATE_TEST_SUITE_P(HotAndCold, Stories, ::testing::Bool());

TEST(Table, FindsEveryCommandInAnyCase) {
  for (const Family& family : families()) {
    for (const Command& command : family.commands) {
      Bytes shouted(command.name);
      std::ranges::transform(shouted, shouted.begin(), ::toupper);
      EXPECT_EQ(find_command(shouted), &command) << command.name;
      EXPECT_EQ(command.run == nullptr, command.has(kLocal)) << command.name;
    }
  }
}

TEST(Table, NamesWhatIsWrong) {
  testing::Session redis;
  EXPECT_EQ(redis("nope a b"), "-ERR unknown command 'nope', with args beginning with: 'a' 'b' ");
  EXPECT_EQ(redis("GET"), "-ERR wrong number of arguments for 'get' command");
  EXPECT_EQ(redis("object nope"), "-ERR unknown subcommand 'nope'. Try OBJECT HELP.");
  EXPECT_EQ(redis("OBJECT ENCODING"), "-ERR wrong number of arguments for 'object|encoding' command");
}

TEST(Table, FindsKeysThatMove) {
  const auto keys_of = [](std::initializer_list<View> words) {
    const Args args(words);
    Bytes keys;
    for_each_key(*lookup(args), args, [&](size_t index) { keys += args[index]; });
    return keys;
  };
  EXPECT_EQ(keys_of({"MSET", "a", "1", "b", "2"}), "ab");
  EXPECT_EQ(keys_of({"XREADGROUP", "GROUP", "streams", "c", "STREAMS", "a", "b", "0", "0"}), "ab");
  EXPECT_EQ(keys_of({"SORT", "a", "GET", "store", "STORE", "b"}), "ab");
  EXPECT_EQ(keys_of({"GEORADIUS", "a", "0", "0", "1", "m", "STOREDIST", "b"}), "ab");
}

TEST_P(Stories, ASketchHoldsTheSameWhetherElementsComeSinglyOrTogether) {
  redis.catalog.behaviour = 2;
  std::vector<Bytes> together = {"PFADD", "together"};
  for (int element = 0; element < 2500; ++element) {
    redis({"PFADD", "singly", together.emplace_back(std::to_string(element))});
    if (element % 250 != 0) continue;
    ASSERT_EQ(redis({"PFADD", "singly", std::to_string(element / 2)}), "0");
    redis(together);
    redis("PFMERGE packed singly");
    ASSERT_EQ(redis("GET packed"), redis("GET together")) << element;
  }
}

TEST_P(Stories, TimeComesFromTheLog) {
  redis.now = 5'000'123;
  EXPECT_EQ(redis("TIME"), R"(["5000", "123000"])");
  redis("SET k 1.5 EX 10");
  redis.now += 499;
  EXPECT_EQ(redis("INCRBYFLOAT k 0.25"), "\"1.75\"");
  EXPECT_EQ(redis("PEXPIRETIME k"), "5010123");
  EXPECT_EQ(redis("TTL k"), "10");
  EXPECT_EQ(redis("EXPIRE k 9223372036854775"), "-ERR invalid expire time in 'expire' command");
  EXPECT_EQ(redis("PEXPIREAT k 9223372036854775807"), "1");
  EXPECT_EQ(redis("EXPIRETIME k"), "9223372036854776");
  EXPECT_EQ(redis("XADD s * a b"), "\"5000622-0\"");
  EXPECT_EQ(redis("XADD s * a b"), "\"5000622-1\"");
}

TEST_P(Stories, AnExpiredKeyLeavesNothingToItsSuccessor) {
  for (const View reuse : {"INCR k", "APPEND k a", "SETRANGE k 0 a", "SETBIT k 1 1", "SET k v KEEPTTL", "SETNX k v",
                           "PFADD k a", "RPUSH k a", "HSET k a b", "SADD k a", "ZADD k 1 a", "XADD k 1 a b",
                           "GEOADD k 1 1 a", "RENAMENX j k", "COPY j k"}) {
    testing::Session fresh;
    redis("FLUSHALL");
    for (testing::Session* session : {&redis, &fresh}) (*session)("SET j v");
    redis("SET k locked PX 5");
    redis.now += 6;
    EXPECT_EQ(redis(reuse), fresh(reuse)) << reuse;
    EXPECT_EQ(redis.events.at(0).text, "expired");
    redis.sweep();
    EXPECT_EQ(redis("TTL k"), "-1") << reuse;
  }
}

TEST_P(Stories, LimitsHoldJustUnderAndJustOver) {
  EXPECT_EQ(redis("SETRANGE k 10485759 a"), "10485760");
  EXPECT_THAT(redis("APPEND k a"), StartsWith("-ERR string exceeds"));
  EXPECT_THAT(redis("SETBIT b 83886080 1"), StartsWith("-ERR string exceeds"));
  EXPECT_EQ(redis("RENAME k j"), "OK");
  EXPECT_THAT(redis("LCS j j"), StartsWith("-ERR too much work"));
  EXPECT_EQ(redis({"SET", Bytes(65536, 'k'), "v", "EX", "1"}), "OK");
  EXPECT_THAT(redis({"MSET", "a", "v", Bytes(65537, 'k'), "v"}), StartsWith("-ERR key is longer"));
  EXPECT_EQ(redis("EXISTS a b"), "0");
}

TEST_P(Stories, AFullClusterStillDeletes) {
  redis("MSET a 1 b 2");
  redis.full = true;
  EXPECT_THAT(redis("SET c 3"), StartsWith("-OOM"));
  EXPECT_EQ(redis("DEL a"), "1");
  EXPECT_EQ(redis("FLUSHALL"), "OK");
}

TEST_P(Stories, SettingsChangeTogetherOrNotAtAll) {
  EXPECT_THAT(redis("LOCKSTEP SET work-limit-units 5000 notify-keyspace-events ?"),
              StartsWith("-ERR CONFIG SET failed"));
  EXPECT_EQ(redis.catalog.settings.work.units, cache::WorkLimit().units);
  EXPECT_EQ(redis("LOCKSTEP SET work-limit-bytes 1mb notify-keyspace-events nK"), "OK");
  EXPECT_THAT(redis("SETRANGE k 2000000 a"), StartsWith("-ERR too much work"));
  redis("SET k v");
  EXPECT_EQ(redis.events.at(0).text, "new");
}

TEST_P(Stories, RandomKeyReachesEveryKey) {
  for (int i = 0; i < 40; ++i) redis(fmt::format("SET k{} v", i));
  std::set<Bytes> seen;
  for (int i = 0; i < 1000; ++i) seen.insert(redis("RANDOMKEY"));
  EXPECT_EQ(seen.size(), 40);
}

TEST_P(Stories, ARoughTrimTakesWholeHundreds) {
  redis.catalog.behaviour = 2;
  for (int i = 0; i < 350; ++i) redis("XADD s * a b");
  EXPECT_EQ(redis("XTRIM s MAXLEN ~ 251"), "0");
  EXPECT_EQ(redis("XTRIM s MAXLEN ~ 10 LIMIT 199"), "100");
  EXPECT_EQ(redis("XTRIM s MAXLEN 240"), "10");
  EXPECT_EQ(redis("XTRIM s MAXLEN ~ 10"), "190");
  EXPECT_EQ(redis("XTRIM s MAXLEN ~ 0"), "50");
}

TEST_P(Stories, ARoughTrimSparesFewBytes) {
  const Bytes large(20'000, 'f');
  redis.catalog.behaviour = 2;
  for (int i = 0; i < 90; ++i) redis("XADD frames MAXLEN ~ 5 * image " + large);
  EXPECT_EQ(redis("XLEN frames"), "5");
  for (int i = 1; i <= 60; ++i) redis(fmt::format("XADD mixed {} a {}", i, i == 30 ? large : "b"));
  EXPECT_EQ(redis("XTRIM mixed MINID ~ 30"), "0");
  EXPECT_EQ(redis("XTRIM mixed MINID ~ 40"), "39");

  redis.catalog.behaviour = 1;
  for (int i = 0; i < 10; ++i) redis("XADD frames MAXLEN ~ 5 * image " + large);
  EXPECT_EQ(redis("XLEN frames"), "15");
}

TEST_P(Stories, IdleTimesDecideClaims) {
  redis("XGROUP CREATE s g $ MKSTREAM");
  redis("XADD s 1 a b");
  redis("XREADGROUP GROUP g ann STREAMS s >");
  redis.now += 50;
  EXPECT_EQ(redis("XREADGROUP GROUP g ann STREAMS s >"), "nil");
  EXPECT_EQ(redis("XINFO CONSUMERS s g"), R"([["name", "ann", "pending", 1, "idle", 0, "inactive", 50]])");
  EXPECT_EQ(redis("XCLAIM s g bob 51 1 JUSTID"), "[]");
  EXPECT_EQ(redis("XPENDING s g IDLE 50 - + 1"), R"([["1-0", "ann", 50, 1]])");
  EXPECT_EQ(redis("XAUTOCLAIM s g bob 50 -"), R"(["0-0", [["1-0", ["a", "b"]]], []])");
  EXPECT_EQ(redis("XPENDING s g - + 1"), R"([["1-0", "bob", 0, 2]])");
}

TEST_P(Stories, ABlockedReadKeepsItsPlace) {
  redis("XADD s 7 a b");
  EXPECT_EQ(redis("XREAD BLOCK 5 STREAMS s t $ $"), "nil");
  EXPECT_THAT(redis.outcome.blocked.value_or(Blocked{}).retry,
              ::testing::ElementsAre("XREAD", "BLOCK", "5", "STREAMS", "s", "t", "7-0", "0-0"));
}

TEST_P(Stories, MemoryUsageCountsPages) {
  for (int i = 0; i < 200; ++i) redis({"RPUSH", "l", Bytes(1000, 'v')});
  EXPECT_NEAR(std::stod(redis("MEMORY USAGE l")), 200'000, 10'000);
}

TEST_P(Stories, ScansCanLeaveOutValues) {
  redis("HSET h a 1");
  EXPECT_EQ(redis("HSCAN h 0 NOVALUES"), R"(["0", ["a"]])");
  EXPECT_EQ(redis("SCAN 0 NOSCORES"), "-ERR NOSCORES option can only be used in ZSCAN");
}

TEST_P(Stories, ADamagedSketchIsRefused) {
  redis("PFADD h a b c");
  redis("APPEND h x");
  EXPECT_THAT(redis("PFCOUNT h"), StartsWith("-INVALIDOBJ"));
  redis("SETRANGE h 0 X");
  EXPECT_THAT(redis("PFADD h d"), StartsWith("-WRONGTYPE"));
}

}  // namespace
}  // namespace lockstep::commands
