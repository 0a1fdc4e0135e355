#include "node/machine/once/brief_once.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "node/machine/operation.h"
#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

using ::testing::StartsWith;

struct BriefOnceTest : ::testing::TestWithParam<bool> {
  BriefOnceTest() { redis.catalog.behaviour = 6; }

  // It goes through the log's form.
  Bytes once(UnixMs until, View client, const Bytes& words) {
    const std::vector<Bytes> owned = absl::StrSplit(words, ' ');
    const std::vector<View> args(owned.begin(), owned.end());
    const Step step{commands::lookup(args), args};
    const Bytes logged = operation_of({.steps = {&step, 1}, .once = Once{client, 1, user, until}, .user = "game"});
    Operation operation;
    EXPECT_TRUE(operation.decode(logged));
    EXPECT_EQ(operation.request.user, "game");
    return resp::describe(redis.run(operation.request));
  }
  uint64_t records() {
    cache::SpaceSizes sizes = redis.cache().sizes();
    return sizes[redis.catalog.brief_once.numbers].records + sizes[redis.catalog.brief_once.replies].records;
  }

  testing::Session redis{{.all_cold = GetParam()}};
  const UnixMs start = redis.now;
  std::optional<Once::User> user;
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, BriefOnceTest, ::testing::Bool());

TEST_P(BriefOnceTest, AResendGetsTheFirstReplyUpToItsTimeAndIsStaleAfterIt) {
  EXPECT_EQ(once(start + 10, "a", "INCR n"), "1");
  redis.now = start + 10;
  redis.sweep();
  EXPECT_EQ(once(start + 10, "a", "INCR n"), "1");
  EXPECT_THAT(once(start + 10, "a", "DECR n"), ::testing::HasSubstr("another command"));
  ++redis.now;
  EXPECT_THAT(once(start + 10, "a", "INCR n"), StartsWith("-STALESEQ"));
  redis.sweep();
  EXPECT_THAT(once(start + 10, "a", "INCR n"), StartsWith("-STALESEQ"));
  EXPECT_EQ(redis("INCR n"), "2");
}

TEST_P(BriefOnceTest, AResendWithALaterTimeKeepsTheNumberUntilThen) {
  EXPECT_EQ(once(start + 10, "a", "INCR n"), "1");
  EXPECT_EQ(once(start + 20, "a", "INCR n"), "1");
  redis.now = start + 15;
  redis.sweep();
  EXPECT_EQ(once(start + 20, "a", "INCR n"), "1");
}

TEST_P(BriefOnceTest, SweepsRemoveJustTheNumbersWhoseTimesHavePassed) {
  constexpr int kIds = 1500;
  const auto until = [&](int id) { return start + (id * 7919 % kIds); };
  for (int id = 0; id < kIds; ++id) once(until(id), fmt::format("{}", id), "INCR n");
  redis.now = start + 1000;
  redis.sweep();
  for (int id = 0; id < kIds; ++id) {
    if (until(id) >= redis.now) ASSERT_EQ(once(until(id), fmt::format("{}", id), "INCR n"), fmt::format("{}", id + 1));
  }
  EXPECT_LT(records(), 2 * 500 + 50);
  redis.now = start + kIds;
  redis.sweep();
  EXPECT_LE(records(), 1);
  EXPECT_EQ(keyspace::Catalog::decode(redis.catalog.encode())->brief_once.last_page,
            redis.catalog.brief_once.last_page);
}

TEST_P(BriefOnceTest, AFullShareRefusesNewIdsUntilSomeHavePassed) {
  redis.catalog.capacity.stored_bytes = 256 * kKiB;
  int ids = 0;
  while (once(start, fmt::format("{}", ids), "INCR n")[0] != '-') ++ids;
  EXPECT_THAT(once(start + 9, "new", "INCR n"), StartsWith("-OOM"));
  EXPECT_EQ(once(start, "0", "INCR n"), "1");
  ++redis.now;
  redis.sweep();
  EXPECT_EQ(once(start + 9, "new", "INCR n"), fmt::format("{}", ids + 1));
}

TEST_P(BriefOnceTest, LargeRepliesLeaveRoomForSmallOnes) {
  redis.catalog.capacity.stored_bytes = 2 * kMiB;
  redis({"SET", "large", Bytes(10'000, 'x')});
  for (int id = 0; id < 20; ++id) once(start, fmt::format("{}", id), "GETEX large");
  EXPECT_GT(once(start, "0", "GETEX large").size(), 9000);
  EXPECT_THAT(once(start, "19", "GETEX large"), StartsWith("-STALESEQ"));
  EXPECT_EQ(once(start, "small", "INCR n"), "1");
}

TEST_P(BriefOnceTest, AUserWithRulesGetsNoReplyOfAnother) {
  user = {1, true};
  EXPECT_EQ(once(start, "a", "INCR n"), "1");
  user = {2, true};
  EXPECT_THAT(once(start, "a", "INCR n"), StartsWith("-NOPERM"));
}

}  // namespace
}  // namespace lockstep::machine
