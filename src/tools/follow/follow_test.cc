#include <gmock/gmock.h>

#include "sim/world.h"
#include "tools/follow/batch.h"
#include "tools/follow/entry_queue.h"
#include "tools/follow/printed.h"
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

TEST(SavedCopies, TheLastingOnesThatTheLogContinuesAreKeptAndTheNewest) {
  const auto saved = std::to_array<SavedCopy>({{50}, {110}, {111}, {130, 130, 7}, {160}, {190, 190, 7}});
  EXPECT_THAT(needless_copies(saved, 100), ElementsAre(50, 130));
  EXPECT_THAT(needless_copies(std::span(saved).first(1), 100), IsEmpty());
}

TEST(Printed, TellsAPositionFromBeforeARebuildFromOneAfterIt) {
  sim::World world(1);
  io::Disk& disk = world.add_machine("follower").env().disk;
  ASSERT_TRUE(disk.make_directory("feed").ok());
  const auto rebuilds = std::to_array<raft::Stamp>({{{200, 1}, 50}});
  Printed printed(disk, "feed");
  EXPECT_EQ(printed.unknown_rebuild(49, 10, rebuilds), std::nullopt);
  EXPECT_EQ(printed.unknown_rebuild(60, 10, rebuilds), 50);
  EXPECT_EQ(printed.unknown_rebuild(60, 55, rebuilds), std::nullopt);
  printed.reach({.epoch = 1, .reached = 70});
  printed.reach({.epoch = 200, .reached = 90});
  EXPECT_EQ(printed.unknown_rebuild(70, 55, rebuilds), 50);
  EXPECT_EQ(printed.unknown_rebuild(71, 10, rebuilds), std::nullopt);
}

TEST(Staging, CoversOnlyANewValueThatSpansTransactions) {
  const keyspace::Effects::Write write{.commands = {{0, {"DEL", "small"}},
                                                    {0, {"SADD", "small", "a"}},
                                                    {2, {"DEL", "large"}},
                                                    {2, {"SADD", "large", "a"}},
                                                    {2, {"SADD", "large", "b"}},
                                                    {0, {"SADD", "large", "c"}},
                                                    {0, {"SADD", "large", "d"}}}};
  const Staging::Key large(2, "large");
  const Staging first = Staging::of({&write, 0, 3}, {}, true);
  EXPECT_TRUE(first.open == large && !first.finished && !first.covers(1) && first.covers(2));
  const Staging second = Staging::of({&write, 3, 4}, first.open, true);
  EXPECT_TRUE(second.open == large && !second.finished && second.covers(0));
  const Staging third = Staging::of({&write, 4, 6}, second.open, true);
  EXPECT_TRUE(!third.open && third.finished == large && third.covers(0) && !third.covers(1));
  EXPECT_EQ(Staging::of({}, large, false).open, large);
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
