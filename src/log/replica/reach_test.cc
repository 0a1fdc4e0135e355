// Stories of members that are far away, gone, or can be reached in one direction only.
#include "testing/known_fault.h"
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
  bool one_is_cut_off() {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](size_t i) { return !cluster().node(i)->serving(); });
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

TEST_P(Reach, AnAbsentMajorityIsDroppedOnlyByAnOperator) {
  begin({.nodes = 5, .drop_absent_after = 5s});
  world().run_for(1s);
  for (const size_t i : {2, 3, 4}) cluster().node_machine(i).kill();
  const Position absent_from = cluster().standing(leader())->commit;
  world().run_for(12s);
  write_megabytes(20);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 5);
  EXPECT_LE(cluster().standing(leader())->first, absent_from + 1);

  EXPECT_EQ(cluster().command(RemoveNode{"node4:7000"}), Status());
  world().run_for(1s);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
}

TEST_P(Reach, NorDoesAMajorityGoInSteps) {
  begin({.nodes = 5, .drop_absent_after = 5s});
  world().run_for(1s);
  for (const size_t i : {3, 4}) cluster().node_machine(i).kill();
  world().run_for(7s);
  ASSERT_EQ(cluster().standing(leader(), true)->nodes.size(), 3);
  EXPECT_THAT(report(), ::testing::HasSubstr("node3:7000, node4:7000: dropped as absent, but still counted"));

  // Each replica comes to know of them only by a base: its own, or one that it is sent.
  write_megabytes(20);
  for (size_t i = 0; i < 3; ++i) {
    replica(i).kill();
    if (i != 0) replica(i).disk().wipe();
    replica(i).start();
    ASSERT_TRUE(trusted_within(i, 5s));
  }
  cluster().node_machine(2).kill();
  const Position absent_from = cluster().standing(leader())->commit;
  world().run_for(12s);
  write_megabytes(60);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 3);
  EXPECT_LE(cluster().standing(leader())->first, absent_from + 1);
  EXPECT_THAT(report(), ::testing::HasSubstr("node2:7000, node3:7000, node4:7000"));

  EXPECT_EQ(cluster().command(RemoveNode{"node4:7000"}), Status());
  EXPECT_TRUE(cluster().settles_within(5s));
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
}

TEST_P(Reach, ARunningNodeIsNotRemovedIfTheDroppedOnesWouldThenBeMost) {
  begin({.nodes = 6, .drop_absent_after = 5s});
  world().run_for(1s);
  for (const size_t i : {3, 4, 5}) cluster().node_machine(i).kill();
  world().run_for(7s);
  EXPECT_THAT(Bytes(message_of(remove_running(2))), ::testing::HasSubstr("first remove node3:7000"));
  EXPECT_EQ(cluster().command(RemoveNode{"node3:7000"}), Status());
  EXPECT_EQ(remove_running(2), Status());
}

TEST_P(Reach, ANewcomerThatHasBeenRemovedStandsInForNobody) {
  begin({.nodes = 7, .drop_absent_after = 15s});
  world().run_for(1s);
  for (const size_t i : {3, 4, 5, 6}) cluster().node_machine(i).kill();
  const Position absent_from = cluster().standing(leader())->commit;
  world().run_for(3s);
  sim::Machine& newcomer = cluster().add_node();
  world().run_for(1s);
  newcomer.kill();
  world().run_for(3s);
  ASSERT_EQ(cluster().command(RemoveNode{"node7:7000"}), Status());
  world().run_for(20s);
  write_megabytes(20);
  EXPECT_LE(cluster().standing(leader())->first, absent_from + 1);
}

TEST_P(Reach, TheAddressesThatANodeHasLeftCanBeRemovedHoweverMany) {
  begin({.drop_absent_after = 30s});
  for (int moves = 0; moves < 5; ++moves) {
    world().run_for(500ms);
    cluster().move_node(2);
    ASSERT_TRUE(cluster().settles_within(5s));
  }
  replica(leader()).restart();
  world().run_for(40s);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 8);
  for (int port = 7000; port < 7005; ++port)
    ASSERT_EQ(cluster().command(RemoveNode{fmt::format("node2:{}", port)}), Status());
  cluster().node_machine(0).kill();
  const Position absent_from = cluster().standing(leader())->commit;
  write_megabytes(20);
  EXPECT_GT(cluster().standing(leader())->first, absent_from);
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

TEST_P(Reach, NodesLeaveAFollowerThatHasBecomeFar) {
  for (const size_t far : {1, 2}) {
    begin();
    cluster().load(100ms, 100);
    const Bytes name = replica(leader() + far).name();
    for (Duration one_way = 0ms; one_way <= 270ms; one_way += 10ms) {
      set_distance(name, one_way);
      world().run_for(50ms);
    }
    world().run_for(7s);
    for (size_t i = 0; i < 3; ++i) cluster().node(i)->take_slowest_write();
    world().run_for(2s);
    for (size_t i = 0; i < 3; ++i) EXPECT_LT(cluster().node(i)->take_slowest_write(), 100ms);
  }
}

TEST_P(Reach, ARemovedReplicaThatStillAnswersIsShownAsNoFollower) {
  begin();
  const Bytes address = cluster().addresses()[(leader() + 1) % 3];
  Survey survey = cluster().survey();
  ASSERT_EQ(cluster().command(ChangeReplica{address, false}), Status());
  for (auto& [asked, standing] : survey) {
    for (size_t i = 0; i < 3; ++i) {
      if (cluster().addresses()[i] == asked) standing = cluster().standing(i).value();
    }
  }
  EXPECT_THAT(Overview(survey).json(), ::testing::HasSubstr(fmt::format(R"("{}","state":"recovering")", address)));
}

TEST_P(Reach, ALeaderFeedsTheNodesBesideItIfItsFollowersAreFar) {
  begin();
  const size_t first = leader();
  cluster().load(20ms, 100);
  for (const size_t far : {1, 2}) set_distance(replica(first + far).name(), 120ms);
  world().run_for(20s);
  EXPECT_FALSE(cluster().poll_until([&] { return one_is_cut_off(); }, 10s));
}

TEST_P(Reach, ItDoesSoAsSoonAsItIsElected) {
  begin();
  const size_t first = leader();
  cluster().load(20ms, 100);
  for (const size_t far : {1, 2}) set_distance(replica(first + far).name(), 120ms);
  world().run_for(20s);
  for (size_t i = 0; i < 3; ++i) replica(i).restart();
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 15s));
  world().run_for(1500ms);
  EXPECT_FALSE(cluster().poll_until([&] { return one_is_cut_off(); }, 10s));
}

// The leader feeds nobody, and its offer comes long before theirs.
TEST_P(Reach, RestartedNodesFindFollowersThatAreNotQuiteFar) {
  begin();
  const size_t first = leader();
  cluster().load(20ms, 100);
  for (const Duration one_way : {30ms, 50ms, 60ms, 70ms}) {
    for (const size_t far : {1, 2}) set_distance(replica(first + far).name(), one_way);
    world().run_for(5s);
    for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).restart();
    world().run_for(3s);
    EXPECT_FALSE(cluster().poll_until([&] { return one_is_cut_off(); }, 5s)) << one_way / 1ms << " ms";
  }
}

TEST_P(Reach, ANodeThatReachesOnlyTheLeaderStillServes) {
  begin();
  for (const size_t other : {1, 2})
    world().network().partition({replica(leader() + other).name()}, {cluster().node_machine(0).name()});
  cluster().node_machine(0).restart();
  EXPECT_TRUE(cluster().settles_within(2s));
  EXPECT_FALSE(cluster().poll_until([&] { return one_is_cut_off(); }, 5s));
}

TEST_P(Reach, ItServesTooIfTheFollowersAreNotQuiteFar) {
  begin();
  const size_t first = leader();
  cluster().load(20ms, 100);
  for (const size_t far : {1, 2}) {
    set_distance(replica(first + far).name(), 60ms);
    world().network().partition({replica(first + far).name()}, {cluster().node_machine(0).name()});
  }
  for (size_t i = 0; i < 3; ++i) {
    cluster().node_machine(i).restart();
    world().run_for(500ms);
  }
  world().run_for(10s);
  EXPECT_FALSE(cluster().poll_until([&] { return one_is_cut_off(); }, 5s)) << report();
}

TEST_P(Reach, AFarOperatorFindsTheLeader) {
  begin();
  set_distance("admin", 220ms);
  EXPECT_NE(leader_in(cluster().survey()), nullptr);
}

// Simulated connections have no TLS, and are first answered after two round trips, not four.
TEST_P(Reach, AFarReplicaCatchesUpAndHasAWayToTheLeader) {
  begin();
  const size_t far = (leader() + 1) % 3;
  replica(far).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  const Position missed = cluster().standing(leader())->commit;
  set_distance(replica(far).name(), 450ms);
  replica(far).start();
  ASSERT_TRUE(trusted_within(far, 15s));
  EXPECT_GE(cluster().standing(far)->commit, missed);
  world().run_for(5s);

  // Only a replica that has a way to the leader can register a node.
  cluster().node_machine(0).kill();
  for (const size_t other : {far + 1, far + 2}) world().network().cut("node0", replica(other).name());
  world().network().set_delay("node0", replica(far).name(), {});
  world().network().set_delay(replica(far).name(), "node0", {});
  const Position before = cluster().standing(leader())->commit;
  cluster().node_machine(0).start();
  EXPECT_TRUE(cluster().poll_until([&] { return cluster().standing(leader())->commit > before; }, 10s));
}

TEST_P(Reach, ReplicasThatAreAllFarApartFormAClusterAndFailOver) {
  cluster_.emplace(GetParam(), lockstep::testing::LogCluster::Shape{.zones = 3});
  for (const size_t i : {1, 2}) {
    const Bytes &name = replica(i).name(), &node = cluster().node_machine(i).name();
    set_distance(name, 200ms);
    set_distance(node, 200ms);
    world().network().set_delay(name, node, {});
    world().network().set_delay(node, name, {});
  }
  ASSERT_EQ(cluster().init(), Status());
  ASSERT_TRUE(cluster().settles_within(15s));
  const Survey survey = cluster().survey();
  EXPECT_TRUE(std::ranges::all_of(survey, [](const auto& answer) { return answer.second.ok(); }));
  replica(leader()).restart();
  EXPECT_TRUE(cluster().settles_within(15s));
}

TEST_P(Reach, AnOperatorHearsAFarReplicaAndDoesNotWaitLongForASilentOne) {
  for (const size_t which : {0, 1}) {
    begin();
    sim::Machine& far = replica(leader() + which);
    world().network().set_delay("admin", far.name(), {800ms, 800ms});
    const Survey survey = cluster().survey();
    EXPECT_TRUE(std::ranges::all_of(survey, [](const auto& answer) { return answer.second.ok(); }));

    far.pause();
    world().run_for(2s);
    const Duration asked = world().now();
    cluster().survey();
    EXPECT_LT(world().now() - asked, 1s);
  }
}

TEST_P(Reach, AVoterTooFarToKeepALeaderInOfficeIsPassedOver) {
  for (const size_t far : {1, 2}) {
    begin();
    const size_t first = leader();
    set_distance(replica(first + far).name(), 325ms);
    replica(first).restart();
    EXPECT_TRUE(cluster().settles_within(15s));
  }
}

TEST_P(Reach, ALeaderThatDriftsOutOfReachStepsDown) {
  begin();
  const size_t first = leader();
  for (Duration one_way = 0ms; one_way <= 500ms; one_way += 10ms) {
    set_distance(replica(first).name(), one_way);
    world().run_for(20ms);
  }
  world().run_for(8s);
  EXPECT_NE(leader(), first);
  EXPECT_TRUE(cluster().settles_within(1s));
}

TEST_P(Reach, OneThatIsMerelyFarMakesWayButNotForEverIfAllAre) {
  for (const size_t far : {1, 3}) {
    begin();
    const size_t first = leader();
    for (Duration one_way = 0ms; one_way <= 160ms; one_way += 10ms) {
      for (size_t i = 0; i < far; ++i) set_distance(replica(first + i).name(), one_way);
      world().run_for(20ms);
    }
    world().run_for(far == 1 ? 5s : 40s);
    if (far == 1) EXPECT_NE(leader(), first);
    const raft::Term term = cluster().standing(leader())->term;
    EXPECT_TRUE(cluster().settles_within(far == 1 ? 1s : 5s));
    world().run_for(20s);
    EXPECT_EQ(cluster().standing(leader())->term, term);
  }
}

TEST_P(Reach, ALeaderMakesWayFromARoundTripOf200MsOn) {
  for (const Duration round_trip : {120ms, 190ms, 210ms, 240ms}) {
    SCOPED_TRACE(round_trip / 1ms);
    begin();
    const size_t first = leader();
    for (Duration one_way = 0ms; one_way <= round_trip / 2; one_way += 5ms) {
      set_distance(replica(first).name(), one_way);
      world().run_for(20ms);
    }
    world().run_for(5s);
    EXPECT_EQ(leader() != first, round_trip > 200ms);
  }
}

// The restarted replica may not vote yet, so the other two need each other's votes.
TEST_P(Reach, AFarLeaderIsSoonReplacedThoughAFollowerRestartsAsItStepsDown) {
  for (Duration one_way = 224ms; one_way <= 350ms; one_way += 7ms) {
    for (const Duration restart_after : {250ms, 3000ms}) {
      SCOPED_TRACE(fmt::format("{} ms away, restart after {} ms", one_way / 1ms, restart_after / 1ms));
      begin();
      const size_t first = leader();
      set_distance(replica(first).name(), one_way);
      world().run_for(restart_after);
      replica(first + 2).restart();
      EXPECT_TRUE(cluster().poll_until([&] { return cluster().leader().value_or(first) != first; }, 9s));
    }
  }
}

TEST_P(Reach, TwoThatAreFarApartDoNotSplitTheVoteAgainAndAgain) {
  for (Duration one_way = 110ms; one_way <= 200ms; one_way += 10ms) {
    SCOPED_TRACE(one_way / 1ms);
    begin();
    const size_t first = leader();
    set_distance(replica(first + 1).name(), one_way);
    world().run_for(2s);
    replica(first).kill();
    EXPECT_TRUE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 5s));
  }
}

TEST_P(Reach, AReplicaThatReachesAllRecoversThoughABetterPlacedOneCannot) {
  begin({.nodes = 1});
  const size_t first = leader();
  for (const Bytes& other : {replica(first + 1).name(), Bytes("node0")})
    world().network().partition({replica(first).name()}, {other});
  replica(first + 2).restart();
  EXPECT_TRUE(cluster().settles_within(10s));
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

TEST_P(Reach, SoDoesOneThatOnlySmallPacketsReach) {
  // With five replicas, some follower has no node, and sends only small packets.
  for (const auto& [replicas, zones] : {std::pair<size_t, size_t>(3, 0), {3, 3}, {5, 0}}) {
    begin({.replicas = replicas, .zones = zones});
    world().run_for(2s);
    const size_t blocked = leader();
    world().network().drop_large_packets(replica(blocked).name());
    cluster().load(300ms, 8 * kKiB);
    ASSERT_TRUE(cluster().poll_until([&] { return cluster().leader().value_or(blocked) != blocked; }, 12s));
    EXPECT_TRUE(cluster().settles_within(3s));
  }
}

// It takes a node that shares its follower with few others, and chance decides which node that is.
TEST_P(Reach, KnownFaultItStaysIfOnlyOneNodeSendsLargePackets) {
  bool stays = false;
  for (size_t sender = 0; sender < 3; ++sender) {
    begin();
    world().run_for(2s);
    const size_t blocked = leader();
    world().network().drop_large_packets(replica(blocked).name());
    cluster().node(sender)->write(8 * kKiB);
    const bool hands_over = cluster().poll_until([&] { return cluster().leader().value_or(blocked) != blocked; }, 15s);
    stays |= !hands_over && !cluster().node(sender)->serving();
  }
  EXPECT_KNOWN_FAULT(stays, "the leader hears most nodes");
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
