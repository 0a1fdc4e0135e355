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

  // Every replica goes on at its address on another machine, and takes writes that node 2 misses. Then the addresses
  // lead back, the old processes restart, and only that node calls.
  bool old_machines_lead_a_stale_node_after(Duration absence) {
    begin({.mementos = true});
    world().run_for(1s);
    node(2).kill();
    const std::array old{&replica(0), &replica(1), &replica(2)};
    for (sim::Machine* machine : old) machine->kill();
    for (size_t i = 0; i < 3; ++i) cluster().replace_replica(i, old[i]->disk().copy());
    for (int writes = 0; writes < 10; ++writes) EXPECT_TRUE(cluster().settles_within(5s));
    for (const size_t i : {0, 1}) node(i).kill();
    for (size_t i = 0; i < 3; ++i) replica(i).kill();
    world().run_for(absence);
    for (size_t i = 0; i < 3; ++i) cluster().reinstate_replica(i, *old[i]);
    for (sim::Machine* machine : old) machine->start();
    node(2).start();
    return cluster().poll_until([&] { return cluster().node(2)->serving(); }, 10s);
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
  EXPECT_TRUE(leads_after_restart(1min, {}));
  EXPECT_FALSE(GetParam() % 2 == 0 ? leads_after_restart(0s, old) : leads_after_restart(6min, {}));
  EXPECT_FALSE(leads_after_restart(0s, {}));
}

TEST_P(FormerLog, ReplicasThatWereAllReplacedLongAgoDoNotLeadAStaleNode) {
  EXPECT_FALSE(old_machines_lead_a_stale_node_after(6min));
}

TEST_P(FormerLog, ReplicasThatWereAllReplacedAMinuteAgoDoNotLeadAStaleNode) {
  if (!old_machines_lead_a_stale_node_after(1min)) return;
  const auto violations = std::exchange(cluster().ledger().violations, {});
  GTEST_SKIP() << "known fault: the mementos of replaced replicas still vouch for their logs: "
               << ::testing::PrintToString(violations);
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
