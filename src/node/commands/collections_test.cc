// What users of Redis see of small collections, and what a comparison with a running Redis cannot check.
#include "node/commands/collections.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

class Collections : public ::testing::TestWithParam<bool> {
 protected:
  std::vector<Bytes> events_of(View command) {
    redis(command);
    std::vector<Bytes> events;
    for (const keyspace::Event& event : redis.events) events.push_back(fmt::format("{} {}", event.text, event.subject));
    return events;
  }

  testing::Session redis{{.all_cold = GetParam()}};  // NOLINT(readability-identifier-naming): it reads as a prompt
};

TEST_P(Collections, AggregateCountAddsUpTheWeightsOfTheSetsThatHaveAMember) {
  redis.catalog.behaviour = 5;
  EXPECT_EQ(redis("ZUNION 1 a AGGREGATE COUNT"), "-ERR syntax error");
  redis.catalog.behaviour = 6;
  redis("ZADD a 70 ann inf bob");
  redis("ZADD b 0 ann");
  redis("SADD s ann cy");
  EXPECT_EQ(redis("ZUNIONSTORE all 3 a b s AGGREGATE COUNT"), "3");
  EXPECT_EQ(redis("ZMSCORE all ann bob cy"), R"(["3", "1", "1"])");
  EXPECT_EQ(redis("ZINTERSTORE both 2 a b WEIGHTS 2 0.5 AGGREGATE COUNT"), "1");
  EXPECT_EQ(redis("ZSCORE both ann"), R"("2.5")");
  for (int member = 0; member < 2000; ++member)
    redis(fmt::format("ZADD large{} 9 {}", member % 2, member / 2 + member % 2));
  EXPECT_EQ(redis("ZUNIONSTORE all 2 large0 large1 AGGREGATE COUNT"), "1001");
  EXPECT_EQ(redis("ZMSCORE all 0 500 1000"), R"(["1", "2", "1"])");
}

TEST_P(Collections, SmallOnesKeepTheOrderThatRedisShows) {
  redis("HSET h z 1 a 2 m 3 a longer");
  EXPECT_EQ(redis("HGETALL h"), R"(["z", "1", "a", "longer", "m", "3"])");
  redis("SADD s 10 -3 9 -20 0");
  EXPECT_EQ(redis("SMEMBERS s"), R"(["-20", "-3", "0", "9", "10"])");
  redis("SADD t 5 100");
  EXPECT_EQ(redis("SUNION t s"), R"(["-20", "-3", "0", "5", "9", "10", "100"])");
  redis("SADD t 007 1");
  EXPECT_EQ(redis("SMEMBERS t"), R"(["5", "100", "007", "1"])");
}

TEST_P(Collections, NamingVeryManySetsCountsAsMemory) {
  redis.catalog.behaviour = 3;
  redis.catalog.settings.work.bytes = kMiB;
  redis("SADD s a");
  std::vector<Bytes> command(5000, "s");
  command[0] = "SINTERSTORE";
  EXPECT_EQ(redis(command), "1");
  command.resize(20'000, "s");
  EXPECT_THAT(redis(command), StartsWith("-ERR too much work"));

  redis.catalog.capacity.memory_bytes = keyspace::kMemoryBytesMin;  // which alone lowers the limit of a single read
  command[0] = "SINTER";
  EXPECT_EQ(redis(command), R"(["a"])");
  command.resize(200'000, "s");
  EXPECT_THAT(redis(command), StartsWith("-ERR too much work"));
}

TEST(SmallestFirst, KeepsTheOrderOfEqualSizes) {
  Rng rng(1);
  std::vector<Bytes> strings;
  std::multimap<size_t, Bytes> by_size;
  for (int index = 0; index < 200; ++index) {
    EXPECT_TRUE(std::ranges::equal(smallest_first(strings), std::views::values(by_size)));
    const Bytes& added = strings.emplace_back(std::to_string(rng() >> rng.below(64)));
    by_size.emplace(added.size(), added);
  }
}

TEST_P(Collections, AFailedCommandLeavesNoKeyAndNoChange) {
  EXPECT_EQ(redis("ZADD z 1 a nan b"), "-ERR value is not a valid float");
  EXPECT_EQ(redis("ZADD z XX 1 a"), "0");
  EXPECT_EQ(redis("HINCRBYFLOAT h f inf"), "-ERR value is NaN or Infinity");
  EXPECT_EQ(redis("DBSIZE"), "0");
  redis("RPUSH l a");
  redis("SET text x");
  EXPECT_THAT(redis("LMOVE l text LEFT LEFT"), StartsWith("-WRONGTYPE"));
  EXPECT_EQ(redis("LRANGE l 0 -1"), R"(["a"])");
}

TEST_P(Collections, RotatingAListOfOneKeepsItsDeadline) {
  redis("RPUSH l a");
  redis("EXPIRE l 100");
  EXPECT_THAT(events_of("RPOPLPUSH l l"), ElementsAre("lpush l", "rpop l"));
  EXPECT_EQ(redis("TTL l"), "100");
}

TEST_P(Collections, AKeyIsNewWhenRedisSaysSo) {
  redis("LOCKSTEP SET notify-keyspace-events EAn");
  redis("SADD s a");
  EXPECT_THAT(events_of("SUNIONSTORE t s"), ElementsAre("new t", "sunionstore t"));
  EXPECT_THAT(events_of("SUNIONSTORE t s"), ElementsAre("sunionstore t"));
  EXPECT_THAT(events_of("ZUNIONSTORE t 1 s"), ElementsAre("zunionstore t"));
  EXPECT_THAT(events_of("SORT s ALPHA STORE t"), ElementsAre("sortstore t"));
  EXPECT_THAT(events_of("COPY s t REPLACE"), ElementsAre("new t", "copy_to t"));
  EXPECT_THAT(events_of("RENAME s t"), ElementsAre("new t", "rename_from s", "rename_to t"));
}

TEST_P(Collections, EventsFollowRedis) {
  EXPECT_THAT(events_of("SADD s a"), ElementsAre("sadd s"));
  EXPECT_THAT(events_of("SADD s a"), ElementsAre());
  EXPECT_THAT(events_of("SMOVE s t a"), ElementsAre("srem s", "del s", "sadd t"));
  EXPECT_THAT(events_of("ZUNIONSTORE z 1 t"), ElementsAre("zunionstore z"));
  EXPECT_THAT(events_of("ZINCRBY z 0 a"), ElementsAre());
  EXPECT_THAT(events_of("ZADD z INCR 1 a"), ElementsAre("zincr z"));
  EXPECT_THAT(events_of("SINTERSTORE t t absent"), ElementsAre("del t"));
  EXPECT_THAT(events_of("ZMPOP 2 absent z MAX"), ElementsAre("zpopmax z", "del z"));
  redis("RPUSH l a");
  EXPECT_THAT(events_of("LTRIM l 1 0"), ElementsAre("ltrim l", "del l"));
}

TEST_P(Collections, ScoresComeInPairsInResp3) {
  redis.options.protocol = resp::Protocol::kResp3;
  redis("ZADD z 1.5 a 2 b inf c");
  EXPECT_EQ(redis("ZRANGE z 0 1 WITHSCORES"), R"([["a", 1.5], ["b", 2]])");
  EXPECT_EQ(redis("ZRANK z b WITHSCORE"), "[1, 2]");
  EXPECT_EQ(redis("ZSCAN z 0 MATCH a"), R"(["0", ["a", "1.5"]])");
  EXPECT_EQ(redis("ZPOPMAX z"), R"(["c", inf])");
  EXPECT_EQ(redis("ZPOPMAX z 1"), R"([["b", 2]])");
}

TEST_P(Collections, BlockingCommandsSayWhatTheyWaitFor) {
  EXPECT_EQ(redis("BLPOP a b 1.5"), "nil");
  EXPECT_THAT(redis.outcome.blocked.value_or(Blocked{}).keys, ElementsAre("a", "b"));
  EXPECT_EQ(redis.outcome.blocked.value_or(Blocked{}).timeout, 1500ms);
  redis("BLMOVE a b LEFT RIGHT 0");
  EXPECT_THAT(redis.outcome.blocked.value_or(Blocked{}).keys, ElementsAre("a"));
  redis("ZADD b 1 m");
  EXPECT_EQ(redis("BZPOPMIN a b 0"), R"(["b", "m", "1"])");
  EXPECT_FALSE(redis.outcome.blocked);
}

TEST_P(Collections, RandomPicksCoverEveryOrderAndRepeatOnlyWhenAsked) {
  redis("SADD s a b c d");
  std::set<Bytes> distinct;
  std::set<Bytes> repeating;
  for (int draw = 0; draw < 500; ++draw) {
    distinct.insert(redis("SRANDMEMBER s 3"));
    repeating.insert(redis("SRANDMEMBER s -2"));
  }
  EXPECT_EQ(distinct.size(), 4 * 3 * 2);
  EXPECT_EQ(repeating.size(), 4 * 4);
  EXPECT_THAT(redis("SRANDMEMBER s -9223372036854775807"), StartsWith("-ERR too much work"));
}

INSTANTIATE_TEST_SUITE_P(HotAndCold, Collections, ::testing::Bool());

}  // namespace
}  // namespace lockstep::commands
