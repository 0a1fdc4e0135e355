#include <gmock/gmock.h>

#include "sim/world.h"
#include "tools/follow/entry_queue.h"
#include "tools/follow/saved_copies.h"
#include "tools/follow/stale_keys.h"

namespace lockstep::follow {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST(EntryQueue, KeepsItsOrderThroughMemoryAndFiles) {
  sim::World world(1);
  io::Disk& disk = world.add_machine("follower").env().disk;
  ASSERT_TRUE(disk.make_directory("queue").ok());
  EntryQueue queue(disk, "queue", 500);
  Rng rng(1);
  Position pushed = 0;
  Position popped = 0;
  size_t files_max = 0;
  for (int round = 0; round < 100 || !queue.empty(); ++round) {
    for (uint64_t left = round < 100 ? rng.below(200) : 0; left > 0; --left)
      ASSERT_TRUE(queue.push({.position = ++pushed}).ok());
    files_max = std::max(files_max, disk.list("queue")->size());
    for (uint64_t left = rng.below(200); left > 0 && !queue.empty(); --left) ASSERT_EQ(queue.pop()->position, ++popped);
  }
  EXPECT_EQ(popped, pushed);
  EXPECT_GT(files_max, 2);
  EXPECT_THAT(*disk.list("queue"), IsEmpty());
}

TEST(SavedCopies, AFewThatSpanTheRetainedLogAreKept) {
  EXPECT_THAT(needless_copies(std::to_array<Position>({50, 110, 120, 130, 160, 190}), 100), ElementsAre(50, 120));
  EXPECT_THAT(needless_copies(std::to_array<Position>({50}), 100), IsEmpty());
}

TEST(StaleKeys, FollowTheirValuesUntilOneIsWrittenAnew) {
  StaleKeys stale;
  EXPECT_FALSE(stale.note({0, {"PERSIST", "timely"}, 101}, 100));
  EXPECT_TRUE(stale.note({0, {"PERSIST", "late"}, 100}, 100));
  EXPECT_TRUE(stale.note({0, {"COPY", "late", "copy", "DB", "3", "REPLACE"}}, 100));
  EXPECT_FALSE(stale.note({0, {"SET", "late", "anew"}}, 100));
  EXPECT_FALSE(stale.note({0, {"SWAPDB", "5", "3"}}, 100));
  EXPECT_THAT(stale.take(), ElementsAre(Pair(5, "copy")));
}

}  // namespace
}  // namespace lockstep::follow
