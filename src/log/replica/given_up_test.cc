// Stories of a history that an operator's order gives up, and of members that return from it.
#include "log/replica/layout.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

class GivenUp : public lockstep::testing::LogStory {
 protected:
  sim::Machine& node(size_t i) { return cluster().node_machine(i); }
  void write_entries(Duration length) {
    cluster().load(5ms, 10);
    world().run_for(length);
    cluster().load(0ms, 0);
    world().run_for(100ms);
  }
  // Replica 0 and those nodes see nothing of what follows, and a snapshot is taken of replica 1.
  void branch_off(std::initializer_list<size_t> nodes) {
    begin();
    world().run_for(1s);
    for (const size_t i : nodes) {
      cluster().node(i)->checkpoint();
      node(i).kill();
    }
    common_ = cluster().ledger().history.size();
    snapshot_ = replica(1).disk().copy();
    replica(0).kill();
    ASSERT_TRUE(cluster().settles_within(2s));
  }
  void forget_the_branch() {
    cluster().ledger().history.resize(common_);
    cluster().ledger().promised.clear();
  }
  void start_from_the_snapshot() {
    replica(1).kill();
    replica(1).disk().restore(snapshot_);
    forget_the_branch();
    for (const size_t i : {0, 1}) {
      replica(i).start();
      node(i).start();
    }
  }
  void lose_all_logs() {
    for (size_t i = 0; i < 3; ++i) {
      replica(i).kill();
      replica(i).disk().wipe();
      replica(i).start();
    }
  }
  // The branch goes on by two orders of its own, before one gives it up. Then its replica returns.
  void expect_the_last_order_to_stand(Duration clock_error, size_t megabytes) {
    branch_off({0, 1});
    for (int orders = 0; orders < 2; ++orders) {
      replica(1).restart();
      world().run_for(1s);
      ASSERT_EQ(cluster().recover(), Status());
      ASSERT_TRUE(cluster().settles_within(2s));
    }
    for (const View gone : {"node0:7000", "node1:7000"})
      ASSERT_EQ(cluster().command(RemoveNode{Bytes(gone), true}), Status());
    write_megabytes(megabytes);
    const raft::Term forgotten = cluster().standing(2)->term;
    replica(2).kill();
    node(2).kill();
    for (size_t i = 0; i < 3; ++i) replica(i).loop().step_wall_clock(clock_error);
    start_from_the_snapshot();
    ASSERT_EQ(cluster().recover(), Status());
    EXPECT_EQ(cluster().standing(leader())->term > forgotten, clock_error == 0s);
    write_entries(1s);
    replica(2).start();
    world().run_for(3s);
    EXPECT_TRUE(trusted_within(2, 10s));
    EXPECT_TRUE(cluster().settles_within(5s)) << report();
  }

 private:
  size_t common_ = 0;
  sim::DiskImage snapshot_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUp, ::testing::Range<uint64_t>(1, 4));

TEST_P(GivenUp, AnOrderPassesTheEpochsOfForgottenOnes) { expect_the_last_order_to_stand(0s, 0); }

TEST_P(GivenUp, AMajoritysOrderStandsThoughItsClocksWereBehind) {
  for (const size_t megabytes : {0, 30}) expect_the_last_order_to_stand(-1h, megabytes);
}

TEST_P(GivenUp, AReplicaThatReturnsDoesNotTrimByItsCheckpoints) {
  branch_off({0});
  write_entries(800ms);
  for (const size_t i : {1, 2}) cluster().node(i)->checkpoint();
  world().run_for(1s);
  replica(2).pause();
  for (const size_t i : {1, 2}) {
    node(i).kill();
    node(i).disk().wipe();
  }
  start_from_the_snapshot();
  ASSERT_EQ(cluster().recover(), Status());
  replica(2).resume();
  ASSERT_TRUE(cluster().settles_within(5s));
  ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[2]}), Status());
  write_megabytes(6);
  for (size_t i = 0; i < 3; ++i) node(i).restart();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(GivenUp, NothingIsThatARunningNodeHasThoughItCallsLateOrOnlyOneReplica) {
  for (const Duration late : {2s, 60s}) {
    branch_off({0, 1});
    replica(2).kill();
    start_from_the_snapshot();
    world().network().stall("node2", "log0", late);
    world().network().stall("node2", "log1", 2s);
    EXPECT_THAT(cluster().recover().message(), HasSubstr("node2:7000 has entries that the running replicas lack"));
  }
}

TEST_P(GivenUp, NorIfItCallsNoReplicaButAnswersTheCommand) {
  branch_off({0, 1});
  replica(2).kill();
  start_from_the_snapshot();
  world().network().partition({"node2"}, {"log0", "log1"});
  EXPECT_THAT(cluster().recover().message(), HasSubstr("node2:7000 has entries that the running replicas lack"));
}

TEST_P(GivenUp, ANodeThatSleptThroughARebuildIsRefusedThoughItHadSavedNoneOfIt) {
  branch_off({0, 1});
  write_entries(200ms);
  node(2).pause();
  forget_the_branch();
  for (size_t i = 0; i < 3; ++i) {
    replica(i).kill();
    replica(i).disk().wipe();
    replica(i).start();
  }
  for (const size_t i : {0, 1}) node(i).start();
  ASSERT_EQ(cluster().rebuild().status(), Status());
  ASSERT_TRUE(cluster().settles_within(5s));
  const uint64_t expulsions = cluster().ledger().expulsions;
  node(2).resume();
  world().run_for(5s);
  EXPECT_EQ(cluster().ledger().expulsions, expulsions) << "a real node would go back to its checkpoint";
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("entries that the log does not have"));
}

TEST_P(GivenUp, SoIsOneThatSleptThroughASecondWhichLeftNoRecordOfTheFirst) {
  branch_off({0, 1});
  node(2).pause();
  forget_the_branch();
  for (int rebuilds = 0; rebuilds < 2; ++rebuilds) {
    for (size_t i = 0; i < 3; ++i) {
      replica(i).kill();
      replica(i).disk().wipe();
      replica(i).start();
    }
    for (const size_t i : {0, 1}) node(i).start();
    ASSERT_EQ(cluster().rebuild().status(), Status());
    ASSERT_TRUE(cluster().settles_within(5s));
    write_entries(200ms);
  }
  node(2).resume();
  world().run_for(5s);
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("entries that the log does not have"));
}

// An order's epoch is its date, so the first of these is under 100 epochs past the one before it.
TEST_P(GivenUp, AndOneThatSleptThroughTwoThatCameSoonAfterAnother) {
  for (const bool is_in_touch : {false, true}) {
    begin();
    lose_all_logs();
    ASSERT_EQ(cluster().rebuild().status(), Status());
    ASSERT_TRUE(cluster().settles_within(5s));
    for (const size_t i : {0, 1}) {
      cluster().node(i)->checkpoint();
      node(i).kill();
    }
    const size_t common = cluster().ledger().history.size();
    write_entries(100ms);
    ASSERT_GT(cluster().node(2)->applied(), common);
    cluster().node(2)->checkpoint();
    node(2).pause();
    cluster().ledger().history.resize(common);
    cluster().ledger().promised.clear();
    for (const bool is_last : {false, true}) {
      lose_all_logs();
      if (!is_last)
        for (const size_t i : {0, 1}) node(i).start();
      if (is_last && is_in_touch) node(2).resume();
      const Bytes account = cluster().rebuild().value_or("");
      ASSERT_THAT(account, HasSubstr("The data of the node"));
      EXPECT_EQ(account.find("last recovery: node2:7000") != Bytes::npos, is_last && is_in_touch) << account;
      if (is_last) break;
      ASSERT_TRUE(cluster().settles_within(5s));
      write_entries(1s);
    }
    if (!is_in_touch) node(2).resume();
    world().run_for(5s);
    EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("entries that the log does not have"));
  }
}

TEST_P(GivenUp, WithNoLogLeftANodeThatWasNotInTouchIsRefusedUntilItIsEmptied) {
  begin({.nodes = 4});
  for (const size_t behind : {2, 3}) {
    cluster().node(behind)->checkpoint();
    node(behind).kill();
  }
  write_entries(200ms);
  lose_all_logs();
  node(2).start();
  ASSERT_THAT(cluster().rebuild().value_or(""), HasSubstr("not in touch now will be refused"));
  ASSERT_TRUE(cluster().settles_within(5s)) << report();
  node(3).start();
  world().run_for(5s);
  EXPECT_THAT(cluster().node(3)->refusal().message(), HasSubstr("start it on an empty directory"));
  node(3).kill();
  node(3).disk().wipe();
  node(3).start();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

// Release 0.4.0 left it out of the base.
TEST_P(GivenUp, AReplicaThatHasForgottenAnOrderLearnsItFromTheOthers) {
  branch_off({0, 1});
  cluster().node(2)->checkpoint();
  replica(2).kill();
  node(2).kill();
  start_from_the_snapshot();
  ASSERT_EQ(cluster().recover(), Status());
  replica(2).start();
  ASSERT_TRUE(cluster().settles_within(5s));
  write_megabytes(20);
  world().run_for(1s);

  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  sim::Disk& disk = world().add_machine("workshop").disk();
  disk.restore(replica(GetParam()).disk().copy());
  Root root = read_root(disk, "/log").value();
  ASSERT_EQ(std::exchange(root.base.membership.rebuilds, {}).size(), 1);
  ASSERT_EQ(write_root(disk, "/log", root), Status());
  replica(GetParam()).disk().restore(disk.copy());
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  ASSERT_TRUE(cluster().settles_within(5s));
  node(2).start();
  world().run_for(3s);
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("entries that the log does not have"));
}

TEST_P(GivenUp, NothingIsThatWasWrittenAfterAnOrderOfWhichNoNodeHeard) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) {
    node(i).pause();
    replica(i).kill();
  }
  for (const size_t i : {0, 1}) replica(i).start();
  ASSERT_EQ(cluster().recover(), Status());
  for (const size_t i : {0, 1}) replica(i).kill();
  replica(1).disk().wipe();
  for (const size_t i : {1, 2}) replica(i).start();
  for (size_t i = 0; i < 3; ++i) node(i).resume();
  ASSERT_TRUE(cluster().settles_within(10s));
  replica(0).start();
  world().run_for(3s);
  EXPECT_TRUE(cluster().settles_within(10s)) << report();
}

TEST_P(GivenUp, NotEvenIfTheClocksWereAheadAtThatOrder) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) {
    node(i).pause();
    replica(i).kill();
  }
  for (const size_t i : {0, 1}) {
    replica(i).loop().step_wall_clock(1min);
    replica(i).start();
  }
  ASSERT_EQ(cluster().recover(), Status());
  for (const size_t i : {0, 1}) {
    replica(i).kill();
    replica(i).loop().step_wall_clock(-1min);
  }
  replica(1).disk().wipe();
  for (const size_t i : {1, 2}) replica(i).start();
  for (size_t i = 0; i < 3; ++i) node(i).resume();
  ASSERT_TRUE(cluster().settles_within(10s));
  replica(0).start();
  world().run_for(3s);
  EXPECT_TRUE(cluster().settles_within(10s)) << report();
}

TEST_P(GivenUp, ARemovalIsNotByALaterOrder) {
  begin();
  world().run_for(1s);
  node(2).pause();
  world().run_for(3s);
  for (size_t i = 0; i < 3; ++i) world().network().reset("node2", replica(i).name());
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  replica(2).kill();
  replica(1).restart();
  node(1).restart();
  world().run_for(1s);
  ASSERT_EQ(cluster().recover(), Status());
  node(2).resume();
  world().run_for(5s);
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("an operator has removed"));
}

TEST_P(GivenUp, NorByARebuildFromANodesCopyIfASurvivorKnowsOfIt) {
  begin();
  world().run_for(1s);
  node(2).pause();
  world().run_for(3s);
  for (size_t i = 0; i < 3; ++i) world().network().reset("node2", replica(i).name());
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  world().run_for(1s);
  replica(0).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  for (const size_t i : {1, 2}) {
    replica(i).kill();
    replica(i).disk().wipe();
  }
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  ASSERT_THAT(cluster().rebuild().value_or(""), HasSubstr("The data of the node"));
  node(2).resume();
  world().run_for(5s);
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("an operator has removed"));
}

TEST_P(GivenUp, ButARebuildRevivesNoRemovalOfANodeThatHasJoinedSince) {
  begin();
  world().run_for(1s);
  ASSERT_EQ(remove_running(2), Status());
  world().run_for(1s);
  replica(0).kill();
  node(2).restart();
  ASSERT_TRUE(cluster().settles_within(5s));
  node(2).pause();
  for (const size_t i : {1, 2}) {
    replica(i).kill();
    replica(i).disk().wipe();
  }
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  ASSERT_THAT(cluster().rebuild().value_or(""), HasSubstr("The data of the node"));
  node(2).resume();
  EXPECT_TRUE(cluster().settles_within(5s)) << cluster().node(2)->refusal();
}

// The ledger would see an entry that is earlier than that barrier.
TEST_P(GivenUp, NorIsTheTimeOfABarrierThatOnlyAnAbsentNodeHad) {
  begin();
  world().run_for(30s);
  for (size_t i = 0; i < 3; ++i) {
    cluster().node(i)->checkpoint();
    replica(i).kill();
    replica(i).disk().wipe();
    replica(i).start();
  }
  replica(GetParam()).loop().step_wall_clock(GetParam() % 2 == 0 ? 1h : -1h);
  for (const size_t i : {0, 1}) node(i).restart();
  node(2).kill();
  ASSERT_EQ(cluster().rebuild().status(), Status());
  EXPECT_TRUE(cluster().settles_within(5s));
  EXPECT_LT(cluster().ledger().time_lead_max, 250);
}

}  // namespace
}  // namespace lockstep::log
