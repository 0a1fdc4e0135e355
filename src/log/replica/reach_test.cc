// Stories of members that are far away, gone, or can be reached in one direction only.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

class Reach : public lockstep::testing::LogStory {
 protected:
  void set_distance(View name, Duration one_way) {
    for (sim::Machine& other : world().machines()) {
      world().network().set_delay(name, other.name(), {one_way, one_way});
      world().network().set_delay(other.name(), name, {one_way, one_way});
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Reach, ::testing::Range<uint64_t>(1, 4));

TEST_P(Reach, AbsentNodesAreDroppedWhileTheLogIsFull) {
  begin({.nodes = 4, .drop_absent_after = 20s});
  for (const size_t i : {2, 3}) cluster().node_machine(i).kill();
  write_megabytes(120);
  ASSERT_TRUE(cluster().standing(leader())->full);
  EXPECT_TRUE(cluster().settles_within(15s));
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
}

TEST_P(Reach, AFarNodeJoinsPastTheLogsStartAndStaysInPlace) {
  begin();
  write_megabytes(10);
  ASSERT_GT(cluster().standing(leader())->first, 1);
  sim::Machine& far = cluster().add_node();
  far.kill();
  set_distance(far.name(), 220ms);
  far.start();
  ASSERT_TRUE(cluster().settles_within(15s));
  EXPECT_FALSE(cluster().poll_until([&] { return !cluster().node(3)->serving(); }, 10s));
}

TEST_P(Reach, AFarOperatorFindsTheLeader) {
  begin();
  set_distance("admin", 220ms);
  EXPECT_NE(leader_in(cluster().survey()), nullptr);
}

TEST_P(Reach, ALeaderThatNobodyCanCallHandsOver) {
  for (const size_t replicas : {3, 5}) {
    begin({.replicas = replicas});
    const size_t blocked = leader();
    world().network().block_ports(replica(blocked).name());
    EXPECT_TRUE(cluster().settles_within(5s));
    EXPECT_NE(leader(), blocked);
  }
}

TEST_P(Reach, AFollowerThatNobodyCanCallDisturbsNothing) {
  begin();
  const raft::Term term = cluster().standing(leader())->term;
  world().network().block_ports(replica(leader() + 1).name());
  world().run_for(10s);
  EXPECT_TRUE(cluster().settles_within(1s));
  EXPECT_EQ(cluster().standing(leader())->term, term);
}

}  // namespace
}  // namespace lockstep::log
