// Stories in which an address is not what it seems: it leads to another member, or two processes have it.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;
using ::testing::HasSubstr;

class Addresses : public lockstep::testing::LogStory {
 protected:
  // Replicas are then counted from the first leader.
  void begin(LogCluster::Shape shape = {}) {
    LogStory::begin(std::move(shape));
    first_ = leader();
  }
  size_t index(size_t i) { return (first_ + i) % cluster().replicas(); }
  sim::Machine& replica(size_t i) { return LogStory::replica(index(i)); }
  sim::Machine& node(size_t i) { return cluster().node_machine(i); }
  sim::Network& network() { return world().network(); }
  void run_for(Duration length) { world().run_for(length); }

  // It runs on, but has missed all that was sent to it.
  void lose_touch(sim::Machine& machine) {
    network().isolate(machine.name());
    network().reset_all(machine.name());
  }
  // The leader is lost. Of the others, one goes back to that disk and one was down.
  void leave_only_old_logs(const sim::DiskImage& old) {
    for (const size_t i : {0, 1}) replica(i).kill();
    replica(1).disk().restore(old);
    for (const size_t i : {1, 2}) replica(i).start();
  }

  size_t first_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Addresses, ::testing::Range<uint64_t>(1, 6));

TEST_P(Addresses, AReplicaThatTwoAddressesLeadToCountsOnce) {
  begin({.replicas = 5});
  network().divert(replica(2).name(), replica(1).name());
  replica(2).kill();
  run_for(2s);
  ASSERT_TRUE(cluster().settles_within(2s));
  for (const size_t i : {3, 4}) replica(i).pause();
  EXPECT_FALSE(cluster().settles_within(5s));
}

TEST_P(Addresses, ANodeDoesNotKeepACallThatReachedTheWrongReplica) {
  begin({.nodes = 1});
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  replica(0).disk().wipe();
  for (const size_t i : {1, 2}) network().divert(replica(i).name(), replica(0).name());
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  run_for(2s);
  for (const size_t i : {1, 2}) network().divert(replica(i).name(), replica(i).name());
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Addresses, NorOneThatReachedAnEmptyReplica) {
  begin({.nodes = 1});
  node(0).kill();
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  const Bytes empty = cluster().add_replica().name();
  for (size_t i = 0; i < 3; ++i) network().divert(cluster().replica_machine(i).name(), empty);
  node(0).start();
  run_for(1s);
  for (size_t i = 0; i < 3; ++i) {
    sim::Machine& machine = cluster().replica_machine(i);
    network().divert(machine.name(), machine.name());
    machine.start();
  }
  EXPECT_TRUE(cluster().settles_within(5s));
}

// That one takes the address for an alias of its own. The one that was added has the best log, and must hear the node.
TEST_P(Addresses, NorOneThatReachedAReplicaWhichMissedTheCalleesAddition) {
  begin({.nodes = 1});
  const std::array first_three{&replica(0), &replica(1), &replica(2)};
  sim::Machine& behind = replica(2);
  behind.kill();
  sim::Machine& added = cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  ASSERT_TRUE(trusted_within(3, 2s));
  const std::array disks{first_three[0]->disk().copy(), first_three[1]->disk().copy()};
  for (const size_t i : {0, 1}) first_three[i]->disk().hang(true);
  ASSERT_TRUE(cluster().node(0)->write(10));
  run_for(50ms);
  added.power_off();
  for (const size_t i : {0, 1}) {
    first_three[i]->power_off();
    first_three[i]->disk().hang(false);
    first_three[i]->disk().restore(disks[i]);
  }
  node(0).kill();
  network().divert(added.name(), behind.name());
  for (sim::Machine* machine : {first_three[0], first_three[1], &behind, &added, &node(0)}) machine->start();
  run_for(2s);
  network().divert(added.name(), added.name());
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(Addresses, NorOneThatItCannotTellFromACallToAnAlias) {
  begin({.nodes = 1});
  node(0).kill();
  world().add_machine("other").boot([](io::Env& env) {
    return std::make_unique<lockstep::testing::ReplicaProgram>(env, Options{"/log", "other:7000", {"other:7000"}});
  });
  for (size_t i = 0; i < 3; ++i) network().divert(replica(i).name(), "other");
  node(0).start();
  run_for(1s);
  for (size_t i = 0; i < 3; ++i) network().divert(replica(i).name(), replica(i).name());
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Addresses, ANodeThatMissedAMoveFindsTheReplicaThatItsOldAddressNowLeadsTo) {
  begin({.replicas = 1, .nodes = 3});
  sim::Machine& former = replica(0);
  lose_touch(node(0));
  sim::Machine& successor = cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[1], true}), Status());
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[0], false}), Status());
  former.kill();
  network().divert(former.name(), successor.name());
  network().heal();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(Addresses, AFollowerDoesNotForwardToANodeThatTheLeadersAddressLedTo) {
  begin({.nodes = 6});
  network().partition({replica(1).name()}, {replica(2).name()});  // so the leader stays
  for (size_t astray = 0; astray < 6; ++astray) {
    run_for(2s);
    network().divert(replica(0).name(), node(astray).name());
    for (const size_t i : {1, 2}) network().reset(replica(0).name(), replica(i).name());
    run_for(200ms);
    network().divert(replica(0).name(), replica(0).name());
    const uint64_t sent = network().bytes_sent(node(astray).name());
    run_for(1s);
    ASSERT_LT(network().bytes_sent(node(astray).name()) - sent, 20 * kKiB) << "routes go round and round";
    ASSERT_TRUE(cluster().settles_within(5s));
  }
}

TEST_P(Addresses, AReplicaIsNotAddedUnderASecondName) {
  begin();
  for (const size_t i : {0, 1}) {
    network().divert("alias", replica(i).name());
    EXPECT_THAT(cluster().command(ChangeReplica{"alias:7000", true}).message(), HasSubstr(replica(i).name()));
  }
  EXPECT_EQ(cluster().standing(index(0))->replicas.size(), 3);
}

TEST_P(Addresses, AnEmptyReplicaIsNotFormedByACallThatWasMeantForAnother) {
  begin();
  network().divert(replica(1).name(), cluster().add_replica().name());
  cluster().replica_machine((first_ + 1) % 3).kill();
  run_for(2s);
  EXPECT_EQ(cluster().standing(3)->cluster, 0);
}

TEST_P(Addresses, AReplicaThatWasReplacedWhileItHungHasNoVote) {
  begin();
  sim::Machine& hung = replica(1);
  hung.pause();
  cluster().replace_replica(index(1));
  ASSERT_TRUE(trusted_within(index(1), 5s));
  network().isolate(replica(2).name());
  ASSERT_TRUE(cluster().settles_within(3s));
  for (const size_t i : {0, 1}) replica(i).power_off();
  cluster().reinstate_replica(index(1), hung);
  network().reset_all(replica(2).name());
  network().heal();
  hung.resume();
  run_for(10s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  replica(0).start();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Addresses, AReplacedReplicaThatGetsItsAddressBackEarnsItsVoteAgain) {
  begin();
  sim::Machine& hung = replica(1);
  hung.pause();
  sim::Machine& successor = cluster().replace_replica(index(1));
  ASSERT_TRUE(trusted_within(index(1), 5s));
  successor.kill();
  cluster().reinstate_replica(index(1), hung);
  hung.resume();
  run_for(2s);
  for (size_t i = 0; i < 3; ++i) node(i).kill();  // so there is no witness for a recovery
  replica(0).kill();
  run_for(2s);
  EXPECT_NE(cluster().leader(), std::nullopt);
}

TEST_P(Addresses, NorDoesItKeepInOfficeALeaderThatCanTrustNobody) {
  begin();
  sim::Machine& hung = replica(1);
  hung.pause();
  sim::Machine& successor = cluster().replace_replica(index(1));
  ASSERT_TRUE(trusted_within(index(1), 5s));
  successor.kill();
  replica(2).restart();
  cluster().reinstate_replica(index(1), hung);
  hung.resume();
  EXPECT_TRUE(cluster().settles_within(10s)) << report();
}

TEST_P(Addresses, AReplacedNodeIsNoWitnessForItsSuccessor) {
  begin({.nodes = 1});
  sim::Machine& replaced = node(0);
  lose_touch(replaced);
  cluster().replace_node(0);
  ASSERT_TRUE(cluster().settles_within(2s));
  const sim::DiskImage old = replica(1).disk().copy();
  replica(2).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  node(0).kill();
  leave_only_old_logs(old);
  network().heal();
  run_for(10s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  replica(0).start();
  run_for(5s);
  EXPECT_THAT(message_of(replaced.program<lockstep::testing::ToyNode>()->refusal()), HasSubstr("replaced"));
}

// Or the first could testify, with an old disk, for a log that knows nothing of the second.
TEST_P(Addresses, ANodeOnAnEmptyOrClonedDirectoryWaitsForAWitnessOrEveryReplica) {
  begin({.nodes = 1});
  lose_touch(node(0));
  replica(2).kill();
  cluster().replace_node(0, GetParam() % 2 == 0 ? node(0).disk().copy() : sim::DiskImage{});
  EXPECT_FALSE(cluster().settles_within(5s));
  EXPECT_THAT(report(), HasSubstr("waiting to be admitted"));
  replica(2).start();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Addresses, WithAReplicaDownNodesRestartAndOneIsReplaced) {
  begin();
  replica(2).kill();
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  cluster().replace_node(0);
  for (const size_t i : {1, 2}) node(i).start();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Addresses, ANewNodeAndAnAdminIgnoreAStrangerInTheirList) {
  begin();
  io::Env& env = world().add_machine("stranger").env();
  const lockstep::testing::ReplicaProgram stranger(env, {"/log", "stranger:7000", {"stranger:7000"}});
  const Form formation{7, {.stamp = {.term = {100, 0}}, .membership = {{"stranger:7000"}}}};
  cluster()
      .administer<Status>([&](Admin& admin, auto done) { admin.found("stranger:7000", formation, std::move(done)); })
      .IgnoreError();
  run_for(2s);
  sim::Machine& stray = cluster().add_replica();
  stray.kill();
  network().divert(stray.name(), "stranger");
  const Survey survey = cluster().survey();
  ASSERT_TRUE(survey[3].second->leads());
  EXPECT_EQ(leader_in(survey), &*survey[first_].second);

  const Bytes newcomer = cluster().add_node().name();
  for (size_t i = 0; i < 3; ++i) network().stall(cluster().replica_machine(i).name(), newcomer, 3s);
  EXPECT_TRUE(cluster().settles_within(10s));
  EXPECT_EQ(stranger.replica->standing(true).nodes.size(), 0);
}

TEST_P(Addresses, NorDoTheyBelieveAStrangerThatIsHalfOfIt) {
  begin({.replicas = 1, .nodes = 1});
  cluster().add_replica().kill();  // the one that they mean, of which the first knows nothing
  cluster().add_node();
  run_for(5s);
  EXPECT_EQ(cluster().standing(0, true)->nodes.size(), 1);
  const auto survey = cluster().administer<Survey>([](Admin& admin, auto done) {
    admin.beware_of_strangers();
    admin.survey(std::move(done));
  });
  EXPECT_TRUE(is_of_stranger(survey[0].second));
}

TEST_P(Addresses, NorIfThatStrangersOwnListHasTheSameMistake) {
  begin({.nodes = 1});
  for (int added = 0; added < 3; ++added) cluster().add_replica().kill();
  cluster().replica_machine(0).restart();
  ASSERT_TRUE(trusted_within(0, 5s));
  cluster().add_node();
  run_for(5s);
  EXPECT_EQ(cluster().standing(0, true)->nodes.size(), 1);
}

TEST_P(Addresses, ButHalfIsEnoughIfTheRestAreRemovedReplicas) {
  begin({.replicas = 1, .nodes = 1});
  cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[1], true}), Status());
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[0], false}), Status());
  cluster().replica_machine(0).kill();
  cluster().add_node();
  EXPECT_TRUE(cluster().settles_within(5s));

  for (const size_t i : {0, 1}) node(i).kill();
  cluster().replica_machine(1).restart();
  const auto survey = cluster().administer<Survey>([](Admin& admin, auto done) {
    admin.beware_of_strangers();
    admin.survey(std::move(done));
  });
  EXPECT_EQ(leader_in(survey), nullptr);
  EXPECT_EQ(survey[1].second.status(), Status());
}

}  // namespace
}  // namespace lockstep::log
