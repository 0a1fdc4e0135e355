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
  // Those machines stand still with their clocks, and the first node writes as they wake.
  void expect_stamp_on_time_after_standstill(const std::vector<sim::Machine*>& frozen, Duration length,
                                             bool followers_delayed = true) {
    world().run_for(1500ms);  // for the node to have its shortcut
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
  // Each node is in the zone of the replica with its number, which feeds it.
  void begin_under(size_t first, size_t replicas = 3) {
    begin({.replicas = replicas, .zones = replicas});
    ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[first]}), Status());
    world().run_for(2s);
  }
  void jump_with_every_node(size_t wrong) {
    replica(wrong).loop().step_clocks(1h);
    for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).loop().step_clocks(1h);
    world().run_for(1s);
  }
  // With the third replica down, all clocks go on by 11 minutes but those of one replica and of the first nodes.
  void stand_still_for_long(size_t first, size_t frozen, size_t frozen_nodes) {
    replica(first + 2).kill();
    for (const size_t other : {1 - frozen, size_t{2}}) replica(first + other).loop().step_clocks(11min);
    for (size_t node = frozen_nodes; node < 3; ++node) cluster().node_machine(node).loop().step_clocks(11min);
    cluster().ledger().wall_at_start += 11min / 1ms;
    world().run_for(5s);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Time, ::testing::Range<uint64_t>(1, 4));

TEST_P(Time, AMachineWithAReplicaAndEveryNodeHasOneVote) {
  for (const size_t wrong : {0, 1}) {
    for (const bool third_down : {false, true}) {
      begin();
      world().run_for(1s);
      const size_t first = leader();
      if (third_down) replica(first + 2).kill();
      jump_with_every_node(first + wrong);
      if (third_down) world().run_for(1s);
      // Among two replicas that looks just like a standstill of the other, so writes wait for the third.
      EXPECT_EQ(cluster().node(0)->client().clocks_disagree(), third_down);
      if (third_down) replica(first + 2).start();
      expect_service_on_time();
    }
  }
}

TEST_P(Time, AWriteThatWaitedWhileTheLeaderAndItsNodeStoodStillIsStampedOnTime) {
  for (const auto& [third_down, length] : {std::pair(false, 300ms), {true, 300ms}, {true, 900ms}}) {
    begin();
    if (third_down) replica(leader() + 2).kill();
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader()), &cluster().node_machine(0)}, length);
  }
}

TEST_P(Time, SoIsOneFromANodeThatRanMeanwhileWhateverItsWallClockSays) {
  for (const Duration error : {Duration(0s), Duration(-250ms), Duration(-1h), Duration(1h)}) {
    begin();
    cluster().node_machine(0).loop().set_wall_error(error);
    replica(leader() + 2).kill();  // or another would lead
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader())}, 200ms);
  }
}

TEST_P(Time, OneFollowerOverrulesALeaderAndANodeThatStoodStill) {
  for (const Duration length : {300ms, 450ms, 900ms}) {
    begin();
    replica(leader() + 2).kill();  // or two followers would move log time by themselves
    ASSERT_TRUE(cluster().settles_within(2s));
    expect_stamp_on_time_after_standstill({&replica(leader()), &cluster().node_machine(0)}, length,
                                          /*followers_delayed=*/false);
  }
}

// One that overtook another would not count, and would be sent again only after seconds.
TEST_P(Time, ANodesWritesStayInOrderWhileTheyWaitForARound) {
  begin_under(0);  // the leader feeds the first node, so no follower reads the time for it
  world().network().timing().delay = {10ms, 10ms};
  // The node is half a hop away, so with a round and a commit a write takes as long as five hops.
  world().network().set_delay(cluster().node_machine(0).name(), replica(0).name(), {5ms, 5ms});
  world().network().set_delay(replica(0).name(), cluster().node_machine(0).name(), {5ms, 5ms});
  world().network().timing().split_chance = 0;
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

TEST_P(Time, AlsoWhileTheyGoThroughAFollowerAndNeedNoRound) {
  begin();
  world().network().timing().delay = {10ms, 10ms};
  world().network().timing().split_chance = 0;
  world().run_for(2s);
  cluster().node(0)->take_slowest_write();
  cluster().load(1ms, 10);
  for (int step = 1; step <= 200; ++step) {
    cluster().node_machine(0).loop().set_wall_error(step % 2 * 1s);
    world().run_for(7ms);
  }
  cluster().load(0ms, 0);
  ASSERT_TRUE(cluster().settles_within(2s));
  EXPECT_THAT(cluster().node(0)->take_slowest_write(), ::testing::AllOf(::testing::Gt(40ms), ::testing::Lt(55ms)));
}

TEST_P(Time, AlsoWhileOnlySomeOfItsFollowersReadingsAgreeAndAfterwardsTheyNeedNone) {
  begin_under(1);
  world().network().timing().delay = {10ms, 10ms};
  world().network().timing().split_chance = 0;
  world().run_for(6s);
  cluster().node(0)->take_slowest_write();
  cluster().load(1ms, 10);
  for (int step = 0; step < 5; ++step) {
    replica(0).loop().set_drift(0.9);
    world().run_for(130ms);
    replica(0).loop().set_drift(0);
    replica(0).loop().set_wall_error(0s);
    world().run_for(100ms);
  }
  EXPECT_THAT(cluster().node(0)->take_slowest_write(), ::testing::AllOf(::testing::Gt(60ms), ::testing::Lt(75ms)));
  world().run_for(1s);
  cluster().node(0)->take_slowest_write();
  world().run_for(1s);
  EXPECT_LT(cluster().node(0)->take_slowest_write(), 50ms);
}

TEST_P(Time, AStampIsOnTimeAfterAStandstillWhicheverReplicaFeedsTheNode) {
  for (const size_t first : {0, 1}) {
    for (const size_t frozen : {0, 1}) {
      begin_under(first);
      replica(2).kill();
      ASSERT_TRUE(cluster().settles_within(2s));
      expect_stamp_on_time_after_standstill({&replica(frozen), &cluster().node_machine(0)}, 200ms,
                                            /*followers_delayed=*/false);
    }
  }
}

TEST_P(Time, OfFiveReplicasTheLeaderAndOneFollowerAreNoMajority) {
  begin_under(1, 5);
  replica(4).kill();
  replica(3).kill();  // or another would lead
  ASSERT_TRUE(cluster().settles_within(2s));
  expect_stamp_on_time_after_standstill({&replica(0), &replica(1), &cluster().node_machine(0)}, 200ms);
}

TEST_P(Time, TwoClocksThatAreWrongInTurnWithinAnElectionMakeNoMajority) {
  begin();
  const size_t first = leader();
  const auto term_of = [&](size_t i) { return cluster().standing((first + i) % 3)->term; };
  for (const size_t i : {1, 2})
    world().network().set_delay(replica(first + i).name(), replica(first + 3 - i).name(), {60ms, 60ms});
  const raft::Term term = term_of(0);
  replica(first).kill();
  ASSERT_TRUE(cluster().poll_until([&] { return term_of(1) > term || term_of(2) > term; }, 2s));
  const size_t candidate = term_of(1) > term ? 1 : 2;
  const size_t voter = 3 - candidate;
  replica(first + voter).loop().step_wall_clock(1h);
  world().run_for(90ms);  // its vote is on its way
  replica(first + voter).loop().step_wall_clock(-1h);
  replica(first + candidate).loop().step_wall_clock(1h);
  world().run_for(100ms);
  replica(first + candidate).loop().step_wall_clock(-1h);
  EXPECT_TRUE(cluster().settles_within(5s));
  EXPECT_LT(cluster().ledger().time_lead_max, 250);
}

TEST_P(Time, ALongStandstillDuringTheOnlyOthersPauseIsNotTakenForAJump) {
  for (const size_t frozen : {0, 1}) {
    for (const size_t frozen_nodes : {1, 2, 3}) {
      begin();
      world().run_for(1s);
      const size_t first = leader();
      stand_still_for_long(first, frozen, frozen_nodes);
      EXPECT_TRUE(cluster().node(0)->client().clocks_disagree());
      replica(first + 2).start();
      expect_service_on_time();
    }
  }
}

TEST_P(Time, NorIfOnlyOneNodeRanThroughIt) {
  begin();
  world().run_for(1s);
  const size_t first = leader();
  const size_t frozen = first + GetParam() % 2;
  replica(first + 2).kill();
  world().run_for(1s);
  const std::array standing{&replica(frozen), &cluster().node_machine(1), &cluster().node_machine(2)};
  for (sim::Machine* machine : standing) machine->pause();
  for (const size_t i : {first, first + 1}) replica(i).pause();
  world().run_for(11min);
  for (sim::Machine* machine : standing) {
    machine->loop().step_clocks(-11min);
    machine->resume();
  }
  for (const size_t i : {first, first + 1}) replica(i).resume();
  world().run_for(8s);
  EXPECT_FALSE(cluster().settles_within(2s)) << truth() - cluster().ledger().history.back().time << " ms behind";
  replica(first + 2).start();
  world().run_for(1s);
  expect_service_on_time();
}

TEST_P(Time, NorIsAShortOneOfAMachineThatHasEveryNodeToo) {
  begin();
  world().run_for(1s);
  const size_t first = leader();
  replica(first + 2).kill();
  for (const size_t other : {0, 2}) replica(first + other).loop().step_clocks(5s);
  cluster().ledger().wall_at_start += 5s / 1ms;
  world().run_for(3s);
  EXPECT_FALSE(cluster().settles_within(2s)) << truth() - cluster().ledger().history.back().time << " ms behind";
  replica(first + 2).start();
  expect_service_on_time();
}

TEST_P(Time, ARestartOfAllReplicasGoesBackOnNoBarrierThatOnlyAnAbsentNodeHad) {
  for (const Duration error : {0ms, 900ms, -900ms}) {
    begin();
    world().network().timing().delay = {20ms, 60ms};
    replica(leader()).loop().set_wall_error(error);
    for (const size_t node : {1, 2}) world().network().isolate(cluster().node_machine(node).name());
    world().run_for(2s);
    cluster().node(0)->client().request_barrier();
    const UnixMs before = cluster().node(0)->barrier_time();
    ASSERT_TRUE(world().run_until([&] { return cluster().node(0)->barrier_time() > before; }, 2s));
    world().network().heal();
    world().network().isolate(cluster().node_machine(0).name());
    const size_t entries = cluster().ledger().history.size();
    for (size_t i = 0; i < 3; ++i) replica(i).restart();
    ASSERT_TRUE(cluster().poll_until([&] { return cluster().ledger().history.size() > entries; }, 15s));
    EXPECT_GE(cluster().ledger().history.at(entries).time, cluster().node(0)->barrier_time());
    world().network().heal();
  }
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
  for (const Duration jump : std::initializer_list<Duration>{1500ms, 5s, 500s, 1h, 100h}) {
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
