// Stories of data nodes that join or leave at a bad moment.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

class Joining : public lockstep::testing::LogStory {};
INSTANTIATE_TEST_SUITE_P(Seeds, Joining, ::testing::Range<uint64_t>(1, 6));

TEST_P(Joining, ANodeThatRegistersAsTheMajorityDiesDoesNotHoldUpTheRecovery) {
  begin();
  const size_t left = leader();
  for (const size_t i : {1, 2}) replica(left + i).kill();
  cluster().add_node();
  world().run_for(2s);
  ASSERT_EQ(cluster().standing(left, true)->nodes.size(), 4);
  replica(left + 1).start();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Joining, ANodeThatIsJoiningIsNoWitnessForItsPredecessor) {
  begin({.nodes = 2});
  const size_t left = leader();
  for (const size_t i : {1, 2}) replica(left + i).kill();
  cluster().node_machine(1).restart();
  world().run_for(2s);
  replica(left + 1).start();
  world().run_for(10s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  replica(left + 2).start();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Joining, TheFirstNodesJoinWithAReplicaDown) {
  begin({.nodes = 0});
  replica(leader() + 1).kill();
  for (int i = 0; i < 3; ++i) cluster().add_node();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Joining, ADroppedNodeFindsTheReplicasWhereTheyHaveMoved) {
  begin({.drop_absent_after = 5s});
  for (size_t i = 0; i < 3; ++i) {
    cluster().add_replica();
    ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3 + i], true}), Status());
    ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[i], false}), Status());
    replica(i).kill();
  }
  ASSERT_TRUE(cluster().settles_within(2s));
  cluster().node_machine(2).pause();
  world().run_for(7s);
  cluster().node_machine(2).resume();
  EXPECT_TRUE(cluster().settles_within(3s));
  EXPECT_EQ(cluster().ledger().expulsions, 1);
}

TEST_P(Joining, ANodeThatMissedItsRemovalStopsThoughTheReplicasHaveTrimmedItAndRestarted) {
  begin();
  cluster().node_machine(2).pause();
  world().run_for(4s);
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  write_megabytes(20);
  for (size_t i = 0; i < 3; ++i) {
    replica(i).kill();
    if (GetParam() % 2 == 0) replica(i).disk().wipe();
    replica(i).start();
    ASSERT_TRUE(trusted_within(i, 3s));
  }
  cluster().node_machine(2).resume();
  world().run_for(3s);
  EXPECT_THAT(message_of(cluster().node(2)->refusal()), HasSubstr("removed"));
}

TEST_P(Joining, AfterAPowerLossTheNodesMayReturnAtNewAddresses) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) {
    replica(i).power_off();
    cluster().node_machine(i).power_off();
  }
  for (size_t i = 0; i < 3; ++i) {
    replica(i).start();
    sim::Machine& moved = cluster().add_node();
    moved.kill();
    moved.disk().restore(cluster().node_machine(i).disk().copy());
    if (GetParam() == 1) ASSERT_EQ(moved.disk().remove("/node/origin"), Status());  // older releases left none
    moved.start();
  }
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Joining, NodesThatHaveJustJoinedAtNewAddressesStillCountForTheirOldOnes) {
  begin();
  write_megabytes(10);
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->checkpoint();
  for (size_t i = 0; i < 3; ++i) {
    cluster().node_machine(i).kill();
    sim::Machine& moved = cluster().add_node();
    moved.kill();
    moved.disk().restore(cluster().node_machine(i).disk().copy());
    moved.start();
  }
  ASSERT_TRUE(world().run_until([&] { return cluster().standing(leader(), true)->nodes.size() == 6; }, 2s));
  for (size_t i = 0; i < 3; ++i) replica(i).restart();
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Joining, AfterAPowerLossTheNodesFindAReplicaThatTheirListsLack) {
  begin();
  for (size_t i = 0; i < 3; ++i) cluster().freeze_node_list(i);
  cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[2], false}), Status());
  replica(2).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  // The new one alone stores the last entry.
  const std::array disks{replica(0).disk().copy(), replica(1).disk().copy()};
  for (const size_t i : {0, 1}) replica(i).disk().hang(true);
  ASSERT_TRUE(cluster().node(0)->write(10));
  world().run_for(50ms);
  for (const size_t i : {0, 1, 3}) replica(i).power_off();
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).power_off();
  for (const size_t i : {0, 1}) {
    replica(i).disk().hang(false);
    replica(i).disk().restore(disks[i]);
  }
  for (const size_t i : {0, 1, 3}) replica(i).start();
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).start();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(Joining, ANodeThatMissedItsRemovalStops) {
  begin();
  cluster().node_machine(2).pause();
  world().run_for(4s);
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  cluster().node_machine(2).resume();
  world().run_for(3s);
  EXPECT_THAT(message_of(cluster().node(2)->refusal()), HasSubstr("removed"));
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
}

}  // namespace
}  // namespace lockstep::log
