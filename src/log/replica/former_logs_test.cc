// Stories in which a log runs again as it once was: on the replicas that were removed since, or on all of the present
// ones.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

class FormerLog : public lockstep::testing::LogStory {
 protected:
  sim::Machine& node(size_t i) { return cluster().node_machine(i); }

  void keep_disks() {
    for (size_t i = 0; i < 3; ++i) {
      disks_[&replica(i)] = replica(i).disk().copy();
      cluster().freeze_list(i);
    }
  }
  void put_disks_back() {
    for (const auto& [machine, disk] : disks_) machine->kill();
    for (size_t i = 0; i < 3 + cluster().nodes(); ++i) {
      sim::Machine& machine = i < 3 ? replica(i) : node(i - 3);
      if (!disks_.contains(&machine)) continue;
      machine.disk().restore(disks_[&machine]);
      machine.start();
    }
  }
  void move_replicas() {
    for (size_t i = 0; i < 3; ++i) {
      cluster().add_replica();
      ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3 + i], true}), Status());
      ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[i], false}), Status());
      replica(i).kill();
    }
    ASSERT_TRUE(cluster().settles_within(2s));
  }

  // All but node 2 go back to before a restart of the log, and so use its last epoch again. Node 2 is away meanwhile.
  void fork_without_one_node() {
    begin();
    world().run_for(1s);
    keep_disks();
    for (const size_t i : {0, 1}) disks_[&node(i)] = node(i).disk().copy();
    const size_t kept = cluster().ledger().history.size();
    for (size_t i = 0; i < 3; ++i) replica(i).restart();
    for (int writes = 0; writes < 30; ++writes) ASSERT_TRUE(cluster().settles_within(3s));
    node(2).pause();
    world().network().reset_all(node(2).name());
    cluster().ledger().history.resize(kept);
    cluster().ledger().promised.clear();
    put_disks_back();
    ASSERT_TRUE(cluster().settles_within(3s));
  }
  void expect_that_node_kept_out() {
    node(2).resume();
    const Position applied = cluster().node(2)->applied();
    world().run_for(3s);
    EXPECT_FALSE(cluster().node(2)->serving());
    EXPECT_EQ(cluster().node(2)->applied(), applied);
  }

  std::array<sim::Machine*, 3> replicas() { return {&replica(0), &replica(1), &replica(2)}; }
  void move_to_another_machine(size_t i) {
    replica(i).kill();
    cluster().replace_replica(i, replica(i).disk().copy());
  }
  // The cluster takes writes that node 2 misses. Then the addresses lead back, the old processes restart, and only that
  // node calls.
  bool lead_a_stale_node_after(Duration absence, const std::array<sim::Machine*, 3>& old) {
    for (int writes = 0; writes < 10; ++writes) EXPECT_TRUE(cluster().settles_within(10s));
    for (const size_t i : {0, 1}) node(i).kill();
    for (size_t i = 0; i < 3; ++i) replica(i).kill();
    world().run_for(absence);
    for (const auto& [machine, disk] : disks_) {
      machine->disk().hang(false);
      machine->disk().restore(disk);
    }
    for (size_t i = 0; i < 3; ++i) cluster().reinstate_replica(i, *old[i]);
    for (sim::Machine* machine : old) machine->start();
    node(2).start();
    return cluster().poll_until([&] { return cluster().node(2)->serving(); }, 20s);
  }
  void begin_without_one_node() {
    begin({.mementos = true});
    world().run_for(1s);
    node(2).kill();
  }

  // The replicas move, and the first three run again on old disks.
  void raise_a_former_set() {
    keep_disks();
    move_replicas();
    for (size_t i = 0; i < cluster().nodes(); ++i) node(i).kill();
    put_disks_back();
  }
  void start_a_node_on(sim::DiskImage disk) {
    sim::Machine& machine = cluster().add_node();
    machine.kill();
    machine.disk().restore(std::move(disk));
    machine.start();
  }
  void expect_that_it_has_no_leader() {
    world().run_for(10s);
    for (size_t i = 0; i < 3; ++i) EXPECT_EQ(cluster().standing(i)->leader, "");
  }
  void expect_that_only_a_copy_can_rebuild_it() {
    cluster().add_node();
    expect_that_it_has_no_leader();
    EXPECT_THAT(message_of(cluster().rebuild().status()), HasSubstr("no data node with a copy"));
    for (size_t i = 0; i < 3; ++i) node(i).start();
    cluster().ledger().history.resize(
        1 + std::max({cluster().node(0)->applied(), cluster().node(1)->applied(), cluster().node(2)->applied()}));
    cluster().ledger().promised.clear();
    EXPECT_THAT(cluster().rebuild().value_or(""), HasSubstr("The data of the node"));
    EXPECT_TRUE(cluster().settles_within(3s));
  }

  std::map<sim::Machine*, sim::DiskImage> disks_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FormerLog, ::testing::Range<uint64_t>(1, 6));

TEST_P(FormerLog, AWholeFormerSetDoesNotLeadANodeThatMissedTheMove) {
  begin({.mementos = GetParam() % 2 == 0});
  world().run_for(1s);
  keep_disks();
  node(2).kill();
  move_replicas();
  for (const size_t i : {0, 1}) node(i).pause();
  put_disks_back();
  node(2).start();
  world().run_for(10s);
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(cluster().standing(i)->leader, "");
  for (const size_t i : {0, 1}) node(i).resume();
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(FormerLog, ReplicasThatWereOnlyKilledNeedNoNodeUnlessADiskHasGoneBackOrLongHasPassed) {
  begin({.mementos = true});
  const sim::DiskImage old = replica(0).disk().copy();
  ASSERT_TRUE(cluster().settles_within(2s));
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  const auto leads_after_restart = [&](Duration outage, std::optional<sim::DiskImage> disk) {
    world().run_for(1s);
    for (size_t i = 0; i < 3; ++i) replica(i).kill();
    if (disk) replica(0).disk().restore(*disk);
    world().run_for(outage);
    for (size_t i = 0; i < 3; ++i) replica(i).start();
    return cluster().poll_until([&] { return cluster().leader().has_value(); }, 2s);
  };
  EXPECT_TRUE(leads_after_restart(5s, {}));
  EXPECT_FALSE(GetParam() % 2 == 0 ? leads_after_restart(0s, old) : leads_after_restart(8s, {}));
  EXPECT_FALSE(leads_after_restart(0s, {}));
}

TEST_P(FormerLog, ReplicasThatWereKilledOneAfterAnotherNeedNoNodeThoughTheLastTwoHeldAnElection) {
  begin({.mementos = true});
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  replica(leader()).kill();
  world().run_for(100ms);
  ASSERT_NE(cluster().leader(), std::nullopt);
  for (sim::Machine* machine : replicas()) machine->restart();
  EXPECT_TRUE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 2s));
}

TEST_P(FormerLog, ReplicasThatWereAllReplacedAtOnceDoNotLeadAStaleNode) {
  for (const Duration absence : {0s, 60s, 360s}) {
    begin_without_one_node();
    const auto old = replicas();
    for (sim::Machine* machine : old) machine->kill();
    for (size_t i = 0; i < 3; ++i) move_to_another_machine(i);
    EXPECT_FALSE(lead_a_stale_node_after(absence, old));
    EXPECT_THAT(cluster().ledger().violations, ::testing::IsEmpty());
  }
}

TEST_P(FormerLog, NorDoThoseThatWereReplacedOneByOne) {
  begin_without_one_node();
  const auto old = replicas();
  for (size_t i = 0; i < 3; ++i) {
    move_to_another_machine(i);
    ASSERT_TRUE(trusted_within(i, 2s));
  }
  EXPECT_FALSE(lead_a_stale_node_after(0s, old));
}

TEST_P(FormerLog, NorDoesOneThatLedTheSuccessorsOfTheOthersAndStoredNothing) {
  begin_without_one_node();
  const auto old = replicas();
  for (sim::Machine* machine : old) machine->kill();
  replica(0).start();
  for (const size_t i : {1, 2}) move_to_another_machine(i);
  ASSERT_TRUE(world().run_until([&] { return cluster().standing(0)->trusted; }, 2s));
  disks_[&replica(0)] = replica(0).disk().copy();
  replica(0).disk().hang(true);
  EXPECT_FALSE(lead_a_stale_node_after(0s, old));
}

TEST_P(FormerLog, NorDoThoseThatWereGivenUpForARebuild) {
  begin_without_one_node();
  const auto old = replicas();
  for (sim::Machine* machine : old) machine->kill();
  for (size_t i = 0; i < 3; ++i) cluster().replace_replica(i);
  cluster().ledger().promised.clear();  // the rebuild's own entry knows nothing of the absent node's last barrier
  ASSERT_EQ(cluster().rebuild().status(), Status());
  EXPECT_FALSE(lead_a_stale_node_after(0s, old));
}

TEST_P(FormerLog, CopiedDirectoriesWaitForTheOriginalsMementosOnlyOnce) {
  begin();
  for (sim::Machine* machine : replicas()) machine->kill();
  for (size_t i = 0; i < 3; ++i) move_to_another_machine(i);
  ASSERT_TRUE(cluster().settles_within(10s));
  world().run_for(1s);
  for (sim::Machine* machine : replicas()) machine->restart();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(FormerLog, NothingIsAddedToThatWait) {
  begin();
  for (sim::Machine* machine : replicas()) machine->kill();
  for (size_t i = 0; i < 3; ++i) move_to_another_machine(i);
  for (size_t i = 0; i < 3; ++i) node(i).restart();
  EXPECT_FALSE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 7900ms));
  EXPECT_TRUE(cluster().settles_within(600ms));
}

TEST_P(FormerLog, TwoCopiesOfOneDirectoryAreNotHalfOfTheNodes) {
  begin();
  world().run_for(1s);
  node(2).kill();
  raise_a_former_set();
  start_a_node_on(node(2).disk().copy());
  if (GetParam() % 3 == 0) start_a_node_on(node(2).disk().copy());
  if (GetParam() % 3 == 1) node(2).start();
  if (GetParam() % 3 == 2) cluster().replace_node(1, node(2).disk().copy());
  expect_that_it_has_no_leader();
}

TEST_P(FormerLog, TheDirectoryOfAReplacedNodeIsNotOneOfHalfOfTheNodes) {
  begin();
  world().run_for(1s);
  sim::Machine& replaced = node(1);
  replaced.kill();
  cluster().replace_node(1);
  ASSERT_TRUE(cluster().settles_within(2s));
  world().run_for(1s);
  node(2).kill();
  raise_a_former_set();
  node(2).start();
  if (GetParam() % 2 == 0) {
    start_a_node_on(replaced.disk().copy());
  } else {
    cluster().reinstate_node(1, replaced);
    replaced.start();
  }
  expect_that_it_has_no_leader();
}

TEST_P(FormerLog, EmptyReplicasThatFormedEachOtherDoNotBeginTheLogAnew) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  for (const size_t i : {1, 2}) replica(i).disk().wipe();
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  world().run_for(1s);
  replica(0).kill();
  replica(0).disk().wipe();
  replica(0).start();
  expect_that_it_has_no_leader();
  expect_that_only_a_copy_can_rebuild_it();
}

TEST_P(FormerLog, NorDoesOneOnADiskFromBeforeTheFirstNodeWithTwoThatWereEmptied) {
  begin({.nodes = 0});
  world().run_for(1s);
  keep_disks();
  for (size_t i = 0; i < 3; ++i) cluster().add_node();
  ASSERT_TRUE(cluster().settles_within(2s));
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  for (const size_t i : {1, 2}) disks_[&replica(GetParam() + i)] = {};
  put_disks_back();
  expect_that_only_a_copy_can_rebuild_it();
}

TEST_P(FormerLog, ANewLogOutlivesAPowerLossAtAnyStepOfInit) {
  for (uint64_t steps = 1, led = 0; led < 10; ++steps) {
    SCOPED_TRACE(steps);
    cluster_.emplace(GetParam(), lockstep::testing::LogCluster::Shape{.nodes = 0});
    const auto changes = [&] {
      return replica(0).disk().changes() + replica(1).disk().changes() + replica(2).disk().changes();
    };
    {
      sim::Machine& machine = world().add_machine("operator");
      const auto endpoint = wire::make_endpoint(machine.env().loop, machine.env().network);
      Admin admin(machine.env().loop, *endpoint, cluster().addresses());
      admin.init([](const Result<ClusterId>& /*formed*/) {});
      world().run_until([&, until = changes() + steps] { return changes() >= until; }, 1s);
      machine.halt();
    }
    led += cluster().leader() ? 1 : 0;
    for (sim::Machine* machine : replicas()) machine->power_off();
    for (sim::Machine* machine : replicas()) machine->start();
    if (cluster().standing(0)->cluster == 0) ASSERT_EQ(cluster().init(), Status());
    cluster().add_node();
    ASSERT_TRUE(cluster().settles_within(3s));
  }
}

// From before the first member it has no node to wait for, and so it does get a leader.
TEST_P(FormerLog, AFormerSetStopsNeitherARunningNodeNorOneThatListsIt) {
  begin({.nodes = 0});
  keep_disks();
  for (size_t i = 0; i < 3; ++i) cluster().add_node();
  ASSERT_TRUE(cluster().settles_within(2s));
  move_replicas();
  put_disks_back();
  ASSERT_TRUE(cluster().poll_until([&] { return !cluster().standing(0)->leader.empty(); }, 3s));
  for (size_t i = 3; i < 6; ++i) replica(i).pause();
  node(0).restart();
  world().run_for(3s);
  for (size_t i = 3; i < 6; ++i) replica(i).resume();
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(FormerLog, ANodeDoesNotServeUnderAShorterLogOfTheSameTerm) {
  fork_without_one_node();
  expect_that_node_kept_out();
}

TEST_P(FormerLog, ANodeIsRefusedByALogThatHasOtherEntriesUnderTheSameStamps) {
  fork_without_one_node();
  for (int writes = 0; writes < 100; ++writes) ASSERT_TRUE(cluster().settles_within(3s));
  expect_that_node_kept_out();
  EXPECT_THAT(message_of(cluster().node(2)->refusal()), HasSubstr("entries that the log does not have"));
}

}  // namespace
}  // namespace lockstep::log
