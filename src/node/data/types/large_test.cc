// What commands cost on large collections, counted in restarts, reads and bytes.
#include <gmock/gmock.h>

#include "node/data/types/sorted_set.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

using ::testing::StartsWith;
using Strings = std::vector<Bytes>;

// `head`, and then `pattern` filled with every `stride`th number below `end`.
Strings with_elements(Strings head, const Strings& pattern, int end, int stride = 1) {
  for (int index = 0; index < end; index += stride) {
    for (const Bytes& word : pattern) head.push_back(fmt::format(fmt::runtime(word), index));
  }
  return head;
}

class Large : public ::testing::Test {
 protected:
  static constexpr int kSize = 100'000;

  void SetUp() override {
    redis_.catalog.behaviour = 2;
    const Bytes size = std::to_string(kSize);
    ASSERT_EQ(redis_(with_elements({"HSET", "h"}, {"field:{}", "the value of {}"}, kSize)), size);
    ASSERT_EQ(redis_(with_elements({"SADD", "s"}, {"player:{}"}, kSize)), size);
    ASSERT_EQ(redis_(with_elements({"ZADD", "z"}, {"{}", "player:{}"}, kSize)), size);
    ASSERT_EQ(redis_(with_elements({"RPUSH", "l"}, {"message {}"}, kSize)), size);
    redis_.options.all_cold = true;
  }

  uint64_t reads_for(View command) {
    const uint64_t before = redis_.store().usage().disk_reads;
    redis_(command);
    return redis_.store().usage().disk_reads - before;
  }
  uint64_t bytes_written_for(View command) {
    redis_.checkpoint();
    const uint64_t before = redis_.store().usage().bytes_written;
    redis_(command);
    redis_.checkpoint();
    return redis_.store().usage().bytes_written - before;
  }

  testing::Session redis_;
};

TEST_F(Large, OneElementTakesOnePathOfEachTree) {
  for (const View command : {"HGET h field:7", "HSET h field:7 x", "SISMEMBER s player:7", "SPOP s", "LINDEX l 54321",
                             "LPUSH l x", "RPOP l", "ZSCORE z player:7", "ZREVRANGE z 54321 54330", "HSCAN h 999"}) {
    EXPECT_LE(reads_for(command), 5) << command;
  }
  EXPECT_LE(reads_for("ZINCRBY z 50000 player:7"), 10);
  EXPECT_LE(reads_for("LTRIM l 50000 99999"), 50);
  EXPECT_LE(reads_for("ZCOUNT z 1000 90000"), 5);
  EXPECT_LE(bytes_written_for("RPUSH l x"), 10 * kKiB);
  EXPECT_LE(bytes_written_for("ZINCRBY z 50000 player:8"), 16 * kKiB);
}

TEST_F(Large, ManyColdElementsAreFoundInAFewRounds) {
  const std::vector<Strings> commands = {
      with_elements({"HMGET", "h"}, {"field:{}"}, kSize, 100),
      with_elements({"HSET", "h"}, {"field:{}", "longer than it was before"}, kSize, 100),
      with_elements({"HDEL", "h"}, {"field:{}"}, kSize, 100),
      with_elements({"SADD", "s"}, {"new:{}"}, kSize, 100),
      with_elements({"ZADD", "z"}, {"1{}", "player:{}"}, kSize, 100),
      with_elements({"ZREM", "z"}, {"player:{}"}, kSize, 99),
      {"HGETALL", "h"},
      {"SPOP", "s", "1000"},
      {"SINTERCARD", "2", "s", "s"},
      {"ZRANDMEMBER", "z", "-1000"},
      {"ZREMRANGEBYRANK", "z", "500", "20000"},
      {"ZUNIONSTORE", "u", "2", "z", "s"},
      {"LPOS", "l", "absent"},
      {"LTRIM", "l", "30000", "60000"},
      {"COPY", "z", "copy"},
  };
  for (const Strings& command : commands) {
    EXPECT_THAT(redis_(command), Not(StartsWith("-ERR"))) << command[0];
    EXPECT_LE(redis_.restarts, 8) << command[0];
  }
}

TEST_F(Large, PreparingAMoveReadsAllThatItWillNeedAndChangesNothing) {
  redis_.options.all_cold = false;
  for (int index = 0; index < 600; ++index) {  // neighbours, so that leaves run low and are joined
    const Bytes member = fmt::format("player:{}", index);
    redis_.go_cold();
    redis_.transact([&](keyspace::Context& context) {
      const cache::Txn::Savepoint start = context.txn.mark();
      context.only_loads = true;
      SortedSet set(keyspace::Database(context, 0), "z");
      set.set(member, index * 150 + 1000);
      EXPECT_EQ(set.score(member).value_or(index), index);
      context.txn.rollback(start);
    });
    redis_({"ZADD", "z", std::to_string(index * 150 + 1000), member});
    ASSERT_EQ(redis_.restarts, 0) << member;
  }
}

TEST(BufferedSortedSet, TakesNewMembersWithFewReadsAndAnswersLikeAnother) {
  testing::Session plain;
  testing::Session buffered({.cache_bytes = kMiB});
  buffered.catalog.capacity.memory_bytes = 2 * kMiB;
  plain.catalog.behaviour = 1;
  buffered.catalog.behaviour = 2;
  Rng rng(1);
  constexpr int kMembers = 80'000;
  for (int first = 0; first < kMembers; first += 500) {
    Strings command = {"ZADD", "z"};
    for (int index = first; index < first + 500; ++index) {
      command.insert(command.end(), {std::to_string(rng.below(1'000'000)), fmt::format("player:{}", index)});
    }
    ASSERT_EQ(buffered(command), plain(command));
  }
  EXPECT_LT(buffered.store().usage().disk_reads, kMembers / 4);
  for (const View command :
       {"ZINCRBY z 5 player:7", "ZREVRANK z player:7", "ZSCORE z nobody", "ZREMRANGEBYRANK z 500 20000", "ZPOPMAX z 3",
        "COPY z copy", "ZINTERSTORE both 2 z copy WEIGHTS 2 3", "ZREM copy player:7 player:8",
        "ZDIFF 2 z copy WITHSCORES", "ZUNIONSTORE either 2 both copy AGGREGATE MAX", "ZRANGE either 0 -1 WITHSCORES",
        "ZRANGE z 0 -1 REV", "ZCOUNT z 1000 90000", "DEL z copy both either"}) {
    const Bytes reply = buffered(command);
    EXPECT_THAT(reply.substr(0, 99), Not(StartsWith("-"))) << command;
    EXPECT_TRUE(reply == plain(command)) << command;
  }
  buffered.sweep();
  EXPECT_EQ(buffered.cache().sizes()[buffered.catalog.databases[0].pages].records, 0);
}

TEST_F(Large, TrimsOfAnyShareLeaveTheIndexRightAndKeepTheDeadline) {
  redis_({"ZADD", "z", "30000", Bytes(300, 'a'), "30000", Bytes(300, 'z'), "90000", Bytes(300, 'm')});
  redis_("EXPIRE z 100");
  // From between equal scores; then so much that the rest is built anew.
  EXPECT_EQ(redis_("ZREMRANGEBYRANK z 30001 60000"), "30000");
  EXPECT_EQ(redis_({"ZMSCORE", "z", Bytes(300, 'a'), "player:30000", Bytes(300, 'z'), "player:59998", "player:59999"}),
            R"(["30000", nil, nil, nil, "59999"])");
  EXPECT_EQ(redis_("ZINTERCARD 2 z s"), "70001");
  EXPECT_EQ(redis_("ZREMRANGEBYSCORE z 1000 (99000"), "68003");
  EXPECT_EQ(redis_("ZINTERCARD 2 s z"), "2000");
  EXPECT_EQ(redis_("ZRANK z player:99000"), "1000");
  EXPECT_EQ(redis_("TTL z"), "100");
  redis_("DEL h s z l");
  redis_.sweep();
  EXPECT_EQ(redis_.cache().sizes()[redis_.catalog.databases[0].pages].records, 0);
}

// A quarter of the default limit, for a quarter of the members that it is meant for.
TEST_F(Large, HousekeepingFitsTheWorkLimit) {
  redis_(fmt::format("LOCKSTEP SET work-limit-bytes {}", 12 * kMiB));
  EXPECT_EQ(redis_("ZRANGESTORE copy z 0 -1"), "100000");
  EXPECT_EQ(redis_("ZREMRANGEBYRANK copy 0 74999"), "75000");
}

TEST_F(Large, DeletedCollectionsLeaveNoPages) {
  EXPECT_EQ(redis_("COPY z copy"), "1");
  EXPECT_EQ(redis_("LTRIM l 54321 54322"), "OK");
  EXPECT_EQ(redis_("LRANGE l 0 -1"), R"(["message 54321", "message 54322"])");
  EXPECT_EQ(redis_("DEL h s z l"), "4");
  redis_.sweep();
  EXPECT_EQ(redis_("ZRANK copy player:54321"), "54321");
  EXPECT_EQ(redis_("ZREMRANGEBYRANK copy 0 -1"), "100000");
  redis_.sweep();
  EXPECT_EQ(redis_.cache().sizes()[redis_.catalog.databases[0].pages].records, 0);
}

TEST(HugeElements, WorkUpToTheValueLimit) {
  testing::Session redis({.all_cold = true});
  for (const char first : {'a', 'b', 'c', 'd'}) {
    const Bytes huge = first + Bytes(cache::kValueBytesMax - 1, 'x');
    const View small(&first, 1);
    EXPECT_EQ(redis({"HSET", "h", small, huge}), "1");
    EXPECT_EQ(redis({"SADD", "s", huge}), "1");
    EXPECT_EQ(redis({"SADD", "s", small}), "1");
    EXPECT_THAT(redis({"RPUSH", "l", huge}), Not(StartsWith("-")));
    EXPECT_EQ(redis({"HSTRLEN", "h", small}), std::to_string(huge.size()));
    EXPECT_EQ(redis({"SISMEMBER", "s", huge}), "1");
  }
  for (const char first : {'a', 'b', 'c', 'd'}) {
    const Bytes huge = first + Bytes(cache::kValueBytesMax - 1, 'x');
    EXPECT_EQ(redis({"HDEL", "h", View(&first, 1)}), "1");
    EXPECT_EQ(redis({"SREM", "s", huge}), "1");
    EXPECT_TRUE(redis({"LPOP", "l"}).starts_with("\"" + huge.substr(0, 9)));
  }
  EXPECT_THAT(redis({"RPUSH", "l", Bytes(cache::kValueBytesMax + 1, 'x')}), StartsWith("-ERR"));
}

// Moving a member touches its two entries, its new one and a neighbour, and all four count against the work limit.
TEST(HugeElements, MoveInASortedSetUpToTheValueLimitOrAmongOthersUpToThreeQuartersOfIt) {
  for (const auto [members, bytes] :
       {std::pair(1, cache::kValueBytesMax), std::pair(4, cache::kValueBytesMax / 4 * 3)}) {
    testing::Session redis({.all_cold = true});
    redis.catalog.behaviour = 2;
    for (int index = 0; index < members; ++index) {
      const Bytes huge(bytes, static_cast<char>('a' + index));
      EXPECT_EQ(redis({"ZADD", "z", "1", huge, "2", huge.substr(0, 1)}), "2");
      EXPECT_EQ(redis({"ZINCRBY", "z", "0.001", huge}), "\"1.001\"");
      EXPECT_EQ(redis({"ZRANK", "z", huge}), std::to_string(index));
    }
    EXPECT_EQ(redis({"ZREM", "z", Bytes(bytes, 'a')}), "1");
  }
}

}  // namespace
}  // namespace lockstep::types
