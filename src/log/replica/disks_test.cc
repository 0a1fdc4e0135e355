// Stories of replicas whose disks hang, fill up, or have blocks that cannot be read.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

class Disks : public lockstep::testing::LogStory {};
INSTANTIATE_TEST_SUITE_P(Seeds, Disks, ::testing::Range<uint64_t>(1, 4));

TEST_P(Disks, WithOneHungTheLogOutlastsARestartOfAnother) {
  for (const size_t hung : {0, 1}) {
    begin();
    const size_t first = leader();
    replica(first + hung).disk().hang(true);
    ASSERT_TRUE(cluster().settles_within(1s));
    replica(first + 2).restart();
    EXPECT_TRUE(cluster().settles_within(8s));
    EXPECT_THAT(report(), HasSubstr("its disk hangs"));

    replica(first + hung).disk().hang(false);
    world().run_for(1s);
    EXPECT_THAT(report(), HasSubstr("All is well"));
    replica(first + 2).kill();
    EXPECT_TRUE(cluster().settles_within(2s));
  }
}

TEST_P(Disks, OneThatHangsDoesNotKeepTheOthersFromElectingALeader) {
  begin({.replicas = 5});
  replica(leader() == 0 ? 1 : 0).disk().hang(true);  // the first address is preferred
  ASSERT_TRUE(cluster().settles_within(1s));
  world().run_for(1s);
  replica(leader()).kill();
  EXPECT_TRUE(cluster().settles_within(8s));
}

TEST_P(Disks, WhenAllHaveHungTheLogGoesOnAfterwards) {
  begin();
  cluster().load(5ms, 100);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().hang(true);
  world().run_for(10s);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().hang(false);
  EXPECT_TRUE(cluster().settles_within(3s));
}

}  // namespace
}  // namespace lockstep::log
