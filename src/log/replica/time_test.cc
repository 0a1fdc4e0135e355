// Stories of a whole log, of which one machine has wrong clocks.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

class Time : public lockstep::testing::LogStory {
 protected:
  UnixMs truth() { return cluster().ledger().wall_at_start + (world().now() / 1ms); }
  void expect_service_on_time() {
    EXPECT_TRUE(cluster().settles_within(2s));
    EXPECT_NEAR(cluster().ledger().history.back().time, truth(), 250);
    EXPECT_LT(cluster().ledger().time_lead_max, 150);
  }
  // From now on that node runs on that replica's machine. The test must move their clocks together.
  void move_in(size_t node, size_t host) {
    cluster().node_machine(node).loop().set_machine_id(replica(host).loop().machine_id());
    cluster().node_machine(node).restart();
    ASSERT_TRUE(cluster().settles_within(2s));
  }
  // Those machines stand still with their clocks, and the first node writes as they wake.
  void expect_stamp_on_time_after_standstill(const std::vector<sim::Machine*>& frozen, Duration length,
                                             bool followers_delayed = true) {
    world().run_for(1500ms);  // for the node to have its shortcut, and the time from it
    const size_t first = leader();
    for (const size_t other : {first + 1, first + 2}) {
      if (followers_delayed) world().network().stall(replica(other).name(), replica(first).name(), length + 20ms);
    }
    for (sim::Machine* machine : frozen) machine->pause();
    world().run_for(length);
    for (sim::Machine* machine : frozen) {
      machine->loop().step_clocks(-length);
      machine->resume();
    }
    const UnixMs sent = truth();
    size_t written = cluster().ledger().history.size();
    ASSERT_TRUE(cluster().node(0)->write(10));
    ASSERT_TRUE(cluster().poll_until([&] { return cluster().node(0)->idle(); }, 3s));
    while (!cluster().ledger().history.at(written).has_writes) ++written;  // past a change of members
    EXPECT_GT(cluster().ledger().history.at(written).time, sent - 125);
  }
  void set_hops(Duration delay) {
    world().network().timing().delay = {delay, delay};
    world().network().timing().split_chance = 0;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Time, ::testing::Range<uint64_t>(1, 4));

TEST_P(Time, AMachineWithAReplicaAndEveryNodeHasOneVote) {
  for (const size_t wrong : {0, 1}) {
    for (const bool third_down : {false, true}) {
      begin();
      world().run_for(1s);
      if (third_down) replica(leader() + 2).kill();
      replica(leader() + wrong).loop().step_clocks(1h);
      for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).loop().step_clocks(1h);
      world().run_for(1s);
      expect_service_on_time();
    }
  }
}

TEST_P(Time, AWriteThatWaitedWhileTheLeadersMachineStoodStillIsStampedOnTime) {
  for (const auto& [third_down, length] : {std::pair(false, 300ms), {true, 300ms}, {true, 900ms}}) {
    begin();
    move_in(0, leader());
    if (third_down) replica(leader() + 2).kill();
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader()), &cluster().node_machine(0)}, length);
  }
}

TEST_P(Time, ANodeElsewhereWitnessesTheLeadersStandstillWhateverItsWallClockSays) {
  for (const Duration error : {Duration(0s), Duration(-250ms), Duration(-1h), Duration(1h)}) {
    begin();
    cluster().node_machine(0).loop().set_wall_error(error);
    replica(leader() + 2).kill();  // or another would lead
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader())}, 200ms);
  }
}

TEST_P(Time, OneFollowerOverrulesAWitnessThatStoodStillWithTheLeader) {
  for (const Duration length : {300ms, 450ms, 900ms}) {
    begin();
    replica(leader() + 2).kill();  // or two followers would move log time by themselves
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader()), &cluster().node_machine(0)}, length,
                                          /*followers_delayed=*/false);
  }
}

TEST_P(Time, OnlyTheWritesFromTheLeadersMachineWaitForARound) {
  begin();
  move_in(0, leader());
  cluster().node_machine(1).loop().set_wall_error(1h);
  set_hops(10ms);
  world().run_for(3s);
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->take_slowest_write();
  cluster().load(1ms, 10);
  world().run_for(1s);
  EXPECT_GT(cluster().node(0)->take_slowest_write(), 50ms);
  EXPECT_LT(cluster().node(1)->take_slowest_write(), 40ms);
  EXPECT_LT(cluster().node(2)->take_slowest_write(), 40ms);
}

// One that overtook another would not count, and would be sent again only after seconds.
TEST_P(Time, ANodesWritesStayInOrderWhileSomeWaitForARound) {
  begin();
  set_hops(10ms);
  world().run_for(2s);
  cluster().node(0)->take_slowest_write();
  cluster().load(1ms, 10);
  for (int step = 1; step <= 200; ++step) {
    cluster().node_machine(0).loop().set_wall_error(step % 2 * 1s);
    world().run_for(7ms);
  }
  cluster().load(0ms, 0);
  ASSERT_TRUE(cluster().settles_within(2s));
  EXPECT_THAT(cluster().node(0)->take_slowest_write(), ::testing::AllOf(::testing::Gt(50ms), ::testing::Lt(65ms)));
}

TEST_P(Time, AJumpThatWasPutRightDoesNotSecondTheNextWrongClock) {
  begin();
  const size_t first = leader();
  replica(first + 1).loop().step_clocks(1h);
  world().run_for(100ms);
  replica(first + 1).loop().set_wall_error(0s);
  world().run_for(100ms);
  replica(first + 2).pause();
  replica(first).loop().set_wall_error(1h);
  world().run_for(300ms);
  expect_service_on_time();
}

TEST_P(Time, AWallClockThatWasWrongFromTheStartCostsNothingWhenTheLeaderDies) {
  for (const Duration error : {Duration(400ms), Duration(1h), Duration(-400ms), Duration(-1h)}) {
    begin();
    const size_t first = leader();
    replica(first + 1).loop().set_wall_error(error);
    replica(first + 1).restart();
    world().run_for(2s);
    replica(first).kill();
    world().run_for(30s);
    cluster().node(0)->take_slowest_write();
    expect_service_on_time();
    EXPECT_LT(cluster().node(0)->take_slowest_write(), 20ms);
  }
}

TEST_P(Time, AClockBehindItsLogIsPassedOverThoughTheThirdHasOnlyJustDied) {
  for (const size_t gone : {0, 1}) {
    for (const Duration absence : {1200ms, 1600ms}) {
      begin();
      const size_t first = leader();
      world().run_for(1s);
      for (const size_t i : {gone, size_t{2}}) replica(first + i).kill();
      world().run_for(absence);
      replica(first + 2).loop().set_wall_error(-5min);
      replica(first + 2).start();
      world().run_for(2s);
      expect_service_on_time();
    }
  }
}

TEST_P(Time, AlsoIfItReturnsWhileItsLeaderStillRepeatsTheLastTime) {
  begin();
  const size_t first = leader();
  replica(first + 1).kill();
  for (int restart = 0; restart < 5; ++restart) {
    replica(first + 2).kill();
    world().run_for(400ms);
    replica(first + 2).loop().set_wall_error(-5min);
    replica(first + 2).start();
    world().run_for(2500ms);
  }
  expect_service_on_time();
}

TEST_P(Time, TwoClocksThatDriftApartStampNothingWrongAndKeepLeases) {
  for (const size_t slow : {0, 1}) {
    begin();
    const size_t first = leader();
    for (size_t i = 0; i < 3; ++i) move_in(i, first + slow);
    replica(first + 2).kill();
    replica(first + slow).loop().set_drift(-0.2);
    for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).loop().set_drift(-0.2);
    testing::ToyNode& node = *cluster().node(0);
    for (UnixMs sent = truth(); node.write(10); sent = truth()) {
      if (!cluster().poll_until([&] { return node.idle(); }, 3s)) break;
      ASSERT_GT(cluster().ledger().history.back().time, sent - 125);
    }
    world().run_for(5s);
    EXPECT_EQ(node.client().intake(), feed::LogClient::Intake::kFull);
    EXPECT_TRUE(node.serving());
    EXPECT_THAT(report(), ::testing::HasSubstr("writes wait while no majority agrees"));
    replica(first + 2).start();
    expect_service_on_time();
  }
}

TEST_P(Time, AJumpThatNoThirdClockCanOutvoteIsNamedAsTheCauseUntilItIsPutRight) {
  for (const Duration jump : {1500ms, 5000ms, 500'000ms}) {
    for (const size_t wrong : {0, 1}) {
      begin();
      const size_t first = leader();
      replica(first + 2).kill();
      replica(first + wrong).loop().step_clocks(jump);
      world().run_for(3s);
      const feed::LogClient& client = cluster().node(0)->client();
      EXPECT_TRUE(client.clocks_disagree());
      EXPECT_THAT(report(), ::testing::HasSubstr("Writes are refused, because the clocks"));
      EXPECT_THAT(report(), ::testing::HasSubstr("The clock of " + replica(first + wrong).name()));
      replica(first + wrong).loop().set_wall_error(0s);
      expect_service_on_time();
      EXPECT_FALSE(client.clocks_disagree());
    }
  }
}

}  // namespace
}  // namespace lockstep::log
