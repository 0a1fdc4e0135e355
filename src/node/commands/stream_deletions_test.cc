// The replies are those of Redis 8.8.
#include <gmock/gmock.h>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

class StreamDeletions : public ::testing::TestWithParam<bool> {
 protected:
  StreamDeletions() {
    redis.catalog.behaviour = 4;
    for (int id = 1; id <= 4; ++id) redis(fmt::format("XADD s {} f v", id));
    for (const View group : {"g", "h"}) {
      redis({"XGROUP", "CREATE", "s", group, "0"});
      redis(fmt::format("XREADGROUP GROUP {} ann COUNT 3 STREAMS s >", group));
    }
  }
  testing::Session redis{{.all_cold = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, StreamDeletions, ::testing::Bool());

TEST_P(StreamDeletions, AckedSparesWhatAnyGroupStillNeeds) {
  EXPECT_EQ(redis("XACKDEL s g ACKED IDS 3 1 1 4"), "[2, -1, -1]");
  EXPECT_EQ(redis("XACKDEL s h ACKED IDS 1 1"), "[1]");
  EXPECT_EQ(redis("XDELEX s ACKED IDS 3 1 2 4"), "[-1, 2, 2]");
  EXPECT_EQ(redis("XLEN s"), "3");
}

TEST_P(StreamDeletions, OnlyDelrefTakesAnEntryOffThePendingLists) {
  EXPECT_EQ(redis("XDELEX s IDS 2 1 2"), "[1, 1]");
  EXPECT_EQ(redis("XDELEX s DELREF IDS 2 2 3"), "[-1, 1]");
  EXPECT_EQ(redis("XACKDEL s h IDS 3 1 2 3"), "[1, -1, -1]");
}

}  // namespace
}  // namespace lockstep::commands
