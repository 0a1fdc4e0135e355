// The counts are those that Valkey 9 gives.
#include <gmock/gmock.h>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

using ::testing::EndsWith;

Bytes groups_after_passing(View removal, uint32_t behaviour) {
  testing::Session redis;
  redis.catalog.behaviour = behaviour;
  for (int id = 1; id <= 5; ++id) redis(fmt::format("XADD s {}-0 f v", id));
  redis("XGROUP CREATE s g 0");
  redis("XREADGROUP GROUP g c COUNT 1 STREAMS s >");
  redis(removal);
  redis("XREADGROUP GROUP g c STREAMS s >");
  return redis("XINFO GROUPS s");
}

TEST(StreamGroups, NoLagIsLeftOnceRemovedEntriesArePassed) {
  for (const View removal : {"XDEL s 2-0", "XDEL s 1-0 2-0", "XTRIM s MAXLEN 2"}) {
    EXPECT_THAT(groups_after_passing(removal, 2), EndsWith(R"("entries-read", 5, "lag", 0]])")) << removal;
  }
}

TEST(StreamGroups, ADeletedFirstEntryIsNotLag) {
  testing::Session redis;
  redis.catalog.behaviour = 2;
  for (const View step : {"XADD s 1-0 f v", "XADD s 2-0 f v", "XGROUP CREATE s g 0 ENTRIESREAD 0", "XDEL s 1-0"}) {
    redis(step);
  }
  EXPECT_THAT(redis("XINFO GROUPS s"), EndsWith(R"("lag", 1]])"));
}

TEST(StreamGroups, CountsAsOlderNodesDoWhileTheyRun) {
  EXPECT_THAT(groups_after_passing("XDEL s 2-0", 1), EndsWith(R"("entries-read", 4, "lag", 1]])"));
}

}  // namespace
}  // namespace lockstep::commands
