// Stories of a power loss while a replica that is no member is being sent the log.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

class Learner : public lockstep::testing::LogStory {
 protected:
  void order_once(const ChangeReplica& change) {
    const Bytes to = cluster().addresses()[leader()];
    cluster()
        .administer<Status>([&](Admin& admin, auto done) { admin.found(to, change, std::move(done)); })
        .IgnoreError();
  }
  // The first so many replicas store nothing of what `act` causes.
  void lose_power_during(size_t members, Visitor<void()> act) {
    std::vector<sim::DiskImage> disks;
    for (size_t i = 0; i < members; ++i) {
      disks.push_back(replica(i).disk().copy());
      replica(i).disk().hang(true);
    }
    act();
    world().run_for(50ms);
    for (sim::Machine& any : world().machines()) {
      if (any.name() != "admin") any.power_off();
    }
    for (size_t i = 0; i < members; ++i) {
      replica(i).disk().hang(false);
      replica(i).disk().restore(disks[i]);
    }
    for (sim::Machine& any : world().machines()) {
      if (any.name() != "admin") any.start();
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Learner, ::testing::Range<uint64_t>(1, 4));

TEST_P(Learner, OneThatIsRemovedJustAfterItWasAddedDoesNotHoldUpTheRecovery) {
  begin();
  cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  world().run_for(1s);
  lose_power_during(3, [&] { order_once({cluster().addresses()[3], false}); });
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(Learner, OneDoesNotGetAheadOfTheOnlyReplica) {
  begin({.replicas = 1});
  cluster().add_replica();
  order_once({cluster().addresses()[1], true});
  world().run_for(1s);
  lose_power_during(1, [&] { ASSERT_TRUE(cluster().node(0)->write(10)); });
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

}  // namespace
}  // namespace lockstep::log
