#include "node/machine/purge.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "node/data/values/digest.h"
#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

using Stage = keyspace::Purge::Stage;
using ::testing::StartsWith;

constexpr View kSecret = "ann@example";

struct PurgeTest : ::testing::TestWithParam<bool> {
  PurgeTest() { redis.catalog.behaviour = 6; }

  void order(Position after) {
    Checkpoint state{.position = position++, .time = redis.now, .catalog = redis.catalog};
    begin_purge_if_ordered(state, order_to_purge(after));
    redis.catalog.purge = state.catalog.purge;
  }
  // `meanwhile` is called after each sweep.
  void purge(Visitor<void()> meanwhile = [] {}) {
    redis.options.all_cold = GetParam();
    order(position);
    for (int sweeps = 0; redis.catalog.purge.under_way(); ++sweeps) {
      ASSERT_LT(sweeps, 5000);
      redis.sweep_once();
      meanwhile();
    }
    redis.options.all_cold = false;
  }

  size_t records_with_secret() {
    size_t count = 0;
    const auto visit = [&](const store::Key& key, View value) {
      count += key.name.find(kSecret) != View::npos || value.find(kSecret) != View::npos ? 1 : 0;
      return true;
    };
    EXPECT_TRUE(redis.checkpoint()->scan(0, 0, visit).ok());
    return count;
  }
  Bytes digest() { return values::digest(*redis.checkpoint(), redis.catalog, redis.now).value(); }

  // In the order of bytes, a run of secret names lies between each two runs of others.
  static Bytes name(int number, size_t padding = 0) {
    return fmt::format("{0:05}{1}{2}{3:05}{2}", number / 10, is_secret(number) ? kSecret : "bob@example",
                       Bytes(padding, '.'), number);
  }
  static bool is_secret(int number) { return number / 10 % 3 == 1; }
  void fill_and_erase(View key, int count, size_t padding = 0) {
    for (int number = 0; number < count; ++number) redis({"ZADD", key, "0", name(number * 7919 % count, padding)});
    for (int number = 0; number < count; ++number) {
      if (is_secret(number)) redis({"ZREM", key, name(number, padding)});
    }
  }
  void expect_whole(View key, int count, size_t padding = 0) {
    for (int number = 0, rank = 0; number < count; ++number) {
      ASSERT_EQ(redis({"ZSCORE", key, name(number, padding)}) == "nil", is_secret(number)) << number;
      if (!is_secret(number)) ASSERT_EQ(redis({"ZRANK", key, name(number, padding)}), std::to_string(rank)) << number;
      rank += is_secret(number) ? 0 : 1;
    }
  }

  Bytes once(View client, uint64_t number, const Bytes& words, UnixMs until = 0) {
    const std::vector<Bytes> owned = absl::StrSplit(words, ' ');
    const std::vector<View> args(owned.begin(), owned.end());
    const Step step{commands::lookup(args), args};
    return resp::describe(redis.run({.steps = {&step, 1}, .once = Once{client, number, std::nullopt, until}}));
  }

  testing::Session redis;
  Position position = 0;
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, PurgeTest, ::testing::Bool());

TEST_P(PurgeTest, SeparatorsOfErasedMembersGoAndNoKeyChanges) {
  for (const size_t padding : {0, 200}) {
    SCOPED_TRACE(padding);
    const Bytes key = fmt::format("names{}", padding);
    fill_and_erase(key, 6000, padding);
    ASSERT_GT(records_with_secret(), 0);
    const Bytes before = digest();
    const keyspace::Version version = redis.version;
    purge();
    EXPECT_EQ(records_with_secret(), 0);
    EXPECT_EQ(digest(), before);
    expect_whole(key, 6000, padding);
    redis.transact([&](keyspace::Context& context) {
      EXPECT_FALSE(keyspace::changed_since(context, {0, key, version, redis.now}));
    });
  }
}

TEST_P(PurgeTest, MembersWhoseErasuresArePendingGoWhileTheSetChanges) {
  redis.catalog.capacity.memory_bytes = kMiB;
  for (int number = 0; number < 30'000; ++number) redis({"ZADD", "board", "0", name(number)});
  for (int number = 0; number < 30'000; ++number) {
    if (is_secret(number)) redis({"ZREM", "board", name(number)});
  }
  ASSERT_GT(records_with_secret(), 20);
  Rng rng(1);
  std::vector<Bytes> passing;
  purge([&] {
    for (const Bytes& member : std::exchange(passing, {})) ASSERT_EQ(redis({"ZREM", "board", member}), "1");
    for (int count = 0; count < 20; ++count) {
      const Bytes member = fmt::format("{:05}a{}", rng.below(3000), rng());
      redis({"ZADD", "board", "0", passing.emplace_back(member)});
    }
  });
  EXPECT_EQ(records_with_secret(), 0);
  for (const Bytes& member : passing) ASSERT_EQ(redis({"ZREM", "board", member}), "1");
  expect_whole("board", 30'000);
}

TEST_P(PurgeTest, AValueThatIsRenamedMovedOrCopiedMeanwhileDoesNotEscape) {
  for (int number = 0; number < 5000; ++number) redis({"SET", fmt::format("other{}", number), "v"});
  fill_and_erase("name0", 6000);
  ASSERT_GT(records_with_secret(), 0);
  int moves = 0;
  purge([&] {
    if (redis.catalog.purge.stage != Stage::kTrees) return;
    const Bytes from = fmt::format("name{}", moves);
    const Bytes to = fmt::format("name{}", ++moves);
    ASSERT_EQ(redis({"RENAME", from, to}), "OK");
    if (moves == 2) ASSERT_EQ(redis({"COPY", to, "copy", "DB", "5"}), "1");
    if (moves == 3) ASSERT_EQ(redis("SWAPDB 5 1"), "OK");
  });
  ASSERT_GT(moves, 3);
  EXPECT_EQ(records_with_secret(), 0);
  expect_whole(fmt::format("name{}", moves), 6000);
}

TEST_P(PurgeTest, ItOutlastsTheExpiryOfKeysAndFieldsAndTheReclaimingOfPages) {
  const Bytes soon = std::to_string(redis.now + 10);
  const Bytes later = std::to_string(redis.now + 1'000'000);
  for (int number = 0; number < 6000; ++number) {
    redis({"SET", name(number), "v", "PXAT", later});
    redis({"SET", fmt::format("brief{}", number), kSecret, "PXAT", soon});
    redis({"HSETEX", "fields", "PXAT", is_secret(number) ? soon : later, "FIELDS", "1", name(number), "v"});
  }
  for (int number = 0; number < 6000; ++number) {
    if (is_secret(number)) redis({"DEL", name(number)});
  }
  for (int number = 0; number < 20'000; ++number) redis({"RPUSH", "list", Bytes(kSecret) + Bytes(500, '.')});
  redis("DEL list");
  redis.now += 20;
  purge();
  EXPECT_EQ(records_with_secret(), 0);
  EXPECT_EQ(redis("DBSIZE"), "4001");
  EXPECT_EQ(redis("HLEN fields"), "4000");
  redis.now += 1'000'000;
  redis.sweep();
  EXPECT_EQ(redis.cache().total().records, 0);
}

TEST_P(PurgeTest, NamesOfDeletedConsumersLeaveAStream) {
  redis("XGROUP CREATE jobs workers 0 MKSTREAM");
  for (int number = 0; number < 6000; ++number) redis({"XGROUP", "CREATECONSUMER", "jobs", "workers", name(number)});
  for (int number = 0; number < 6000; ++number) {
    if (is_secret(number)) redis({"XGROUP", "DELCONSUMER", "jobs", "workers", name(number)});
  }
  ASSERT_GT(records_with_secret(), 0);
  purge();
  EXPECT_EQ(records_with_secret(), 0);
  for (int number = 0; number < 6000; ++number)
    ASSERT_EQ(redis({"XGROUP", "CREATECONSUMER", "jobs", "workers", name(number)}), is_secret(number) ? "1" : "0");
}

TEST_P(PurgeTest, RepliesOfOnceFromBeforeItGoAndLaterOnesStay) {
  const UnixMs until = redis.now + 1000;
  redis({"SET", "small", kSecret});
  redis({"SET", "large", Bytes(2000, '.') + Bytes(kSecret)});
  redis.catalog.behaviour = 1;
  once("ancient", 1, "GETEX small");
  redis.catalog.behaviour = 6;
  for (int id = 0; id < 600; ++id) {
    once(std::to_string(id), 1, "GETEX large");
    once(std::to_string(id), 2, "GETEX small");
    once(std::to_string(id), 3, "GETEX small");
  }
  once("purchase", 1, "GETEX small", until);
  redis("DEL small large");

  int later = 0;  // each would move its id's latest reply to the shelf
  purge([&] { EXPECT_EQ(once(std::to_string(later), 4, "INCR n"), std::to_string(later + 1)), ++later; });
  EXPECT_EQ(records_with_secret(), 0);
  EXPECT_THAT(once("ancient", 1, "GETEX small"), StartsWith("-STALESEQ"));
  EXPECT_THAT(once("purchase", 1, "GETEX small", until), StartsWith("-STALESEQ"));
  for (int id = 0; id < 600; ++id) {
    for (const int number : {1, 2, 3}) ASSERT_THAT(once(std::to_string(id), number, "INCR n"), StartsWith("-STALESEQ"));
    if (id < later) ASSERT_EQ(once(std::to_string(id), 4, "INCR n"), std::to_string(id + 1));
  }
  for (int sent = 0; sent < 2; ++sent) EXPECT_EQ(once("next", 1, "INCR m", until), "1");

  purge();
  EXPECT_THAT(once("0", 4, "INCR n"), StartsWith("-STALESEQ"));
  redis.now = until + 1;
  redis.sweep();
}

TEST_P(PurgeTest, AnOrderCountsOnceOnlyFromBehaviour6AndOutlastsACheckpoint) {
  const Bytes unused = redis.catalog.encode();
  redis.catalog.behaviour = 5;
  order(0);
  redis.catalog.behaviour = 6;
  EXPECT_EQ(redis.catalog.encode(), unused);
  order(0);
  redis.sweep_once();
  const Bytes begun = redis.catalog.encode();
  order(1);
  EXPECT_EQ(redis.catalog.encode(), begun);
  EXPECT_EQ(keyspace::Catalog::decode(begun)->purge.stage, Stage::kOldReplies);
}

}  // namespace
}  // namespace lockstep::machine
