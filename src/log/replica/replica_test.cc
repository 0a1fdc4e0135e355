// Stories of a whole log, on simulated machines.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/feed/reader.h"
#include "log/replica/layout.h"
#include "log/replica/overview.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;
using ::testing::HasSubstr;

class Story : public lockstep::testing::LogStory {
 protected:
  void replace_disks(std::initializer_list<size_t> replicas) {
    for (const size_t i : replicas) replica(i).kill();
    for (const size_t i : replicas) {
      replica(i).disk().wipe();
      replica(i).start();
    }
  }
  Bytes rebuild() {
    const Result<Bytes> account = cluster().rebuild();
    return account.value_or(Bytes(message_of(account.status())));
  }
  Duration slowest_write_across(Visitor<void()> fault) {
    cluster().load(2ms, 100);
    world().run_for(world().between(300ms, 500ms));
    fault();
    world().run_for(2s);
    Duration slowest{};
    EXPECT_TRUE(cluster().settles_within(100ms));
    for (size_t i = 0; i < cluster().nodes(); ++i) slowest = std::max(slowest, cluster().node(i)->take_slowest_write());
    return slowest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Story, ::testing::Range<uint64_t>(1, 4));

TEST_P(Story, InitRefusesUnlessAllAnswerAndAreEmpty) {
  cluster_.emplace(GetParam(), LogCluster::Shape{});
  replica(2).kill();
  EXPECT_THAT(message_of(cluster().init()), HasSubstr("log2:7000 does not answer"));
  EXPECT_EQ(cluster().standing(0)->cluster, 0);
  EXPECT_THAT(report(), HasSubstr("lockstep init"));
  replica(2).start();
  EXPECT_TRUE(cluster().init().ok());
  EXPECT_THAT(message_of(cluster().init()), HasSubstr("is not empty"));
}

TEST_P(Story, OneReplicaIsACluster) {
  begin({.replicas = 1});
  replica(0).power_off();
  replica(0).start();
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, AnIdleLogStandsStillWhileBarriersCarryTheTime) {
  begin();
  world().run_for(1s);
  const Position position = cluster().node(0)->applied();
  const UnixMs time = cluster().node(0)->barrier_time();
  world().run_for(10s);
  EXPECT_EQ(cluster().node(0)->applied(), position);
  EXPECT_NEAR(cluster().node(0)->barrier_time() - time, 10'000, 300);
  EXPECT_THAT(report(), HasSubstr("All is well"));
}

TEST_P(Story, AKilledLeaderIsReplacedAtOnce) {
  begin({.nodes = 12});
  EXPECT_LT(slowest_write_across([&] { replica(leader()).kill(); }), 100ms);
}

TEST_P(Story, ASilentLeaderIsReplacedWithinASecond) {
  begin({.nodes = 12});
  EXPECT_LT(slowest_write_across([&] { replica(leader()).pause(); }), 1s);
}

TEST_P(Story, ALeaderThatWakesFromAPauseDelaysNobody) {
  begin({.nodes = 12, .retain_bytes = 64 * kMiB});
  for (int pauses = 0; pauses < 3; ++pauses) {
    sim::Machine& old = replica(leader());
    old.pause();
    slowest_write_across([] {});
    EXPECT_LT(slowest_write_across([&] { old.resume(); }), 20ms);
  }
}

TEST_P(Story, ALeaderThatCannotHearIsReplacedWithinASecond) {
  begin();
  EXPECT_LT(slowest_write_across([&] {
              for (sim::Machine& other : world().machines())
                world().network().cut(other.name(), replica(leader()).name());
            }),
            1s);
}

TEST_P(Story, AStoppingLeaderHandsOver) {
  begin({.nodes = 12});
  sim::Machine& old = replica(leader());
  EXPECT_LT(slowest_write_across([&] { old.program<testing::ReplicaProgram>()->replica->stop(); }), 50ms);
  EXPECT_EQ(old.exit_status(), 0);
}

TEST_P(Story, AWriteTakesFourHopsThroughAFollowerOrElseSix) {
  begin({.nodes = 12});
  world().run_for(2s);
  world().network().timing().delay = {10ms, 10ms};
  world().network().timing().split_chance = 0;
  size_t quick = 0;
  for (size_t i = 0; i < 12; ++i) {
    ASSERT_TRUE(cluster().node(i)->write(10));
    world().run_for(100ms);
    const Duration time = cluster().node(i)->take_slowest_write();
    EXPECT_LT(time, 64ms);
    quick += time < 44ms ? 1 : 0;
  }
  EXPECT_GE(quick, 8);  // those that a follower feeds
}

TEST_P(Story, NodesThatLoseTheirShortcutsGoThroughTheirFollowers) {
  begin({.nodes = 12});
  EXPECT_LT(slowest_write_across([&] {
              for (size_t i = 0; i < 12; ++i)
                world().network().cut(cluster().node_machine(i).name(), replica(leader()).name());
            }),
            1s);
}

TEST_P(Story, AFollowerForwardsForANodeThatCannotReachTheLeader) {
  begin();
  world().network().partition({"node0"}, {replica(leader()).name()});
  EXPECT_TRUE(cluster().settles_within(2s));
  cluster().node_machine(0).restart();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, WithoutAMajorityNothingIsAcknowledgedAndLeasesEnd) {
  begin();
  const size_t left = leader();
  replica(left + 1).kill();
  replica(left + 2).kill();
  const uint64_t acknowledged = cluster().node(0)->acknowledged();
  ASSERT_TRUE(cluster().node(0)->write(10));
  world().run_for(2s);
  EXPECT_EQ(cluster().node(0)->acknowledged(), acknowledged);
  EXPECT_FALSE(cluster().node(0)->serving());
  EXPECT_EQ(cluster().node(0)->client().intake(), feed::LogClient::Intake::kUnreachable);
  EXPECT_THAT(report(), HasSubstr("only 1 of 3 replicas"));
  replica(left + 1).start();  // the data nodes are its witnesses
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Story, AnOldDiskCannotOutvoteWhatANodeHasSeen) {
  begin();
  const size_t a = leader();
  const sim::DiskImage old = replica(a + 1).disk().copy();
  replica(a + 2).kill();
  ASSERT_TRUE(cluster().settles_within(2s));  // saved on two replicas only
  replica(a).kill();
  replica(a + 1).kill();
  replica(a + 1).disk().restore(old);
  replica(a + 1).start();
  replica(a + 2).start();
  world().run_for(10s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  EXPECT_THAT(report(), HasSubstr("waiting for " + cluster().addresses()[a]));
  replica(a).start();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Story, ADiskFromWhenAReplicaWasAloneDoesNotTakeOver) {
  begin({.replicas = 1});
  const sim::DiskImage old = replica(0).disk().copy();
  for (size_t i = 1; i < 3; ++i) {
    cluster().add_replica();
    ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[i], true}), Status());
  }
  ASSERT_TRUE(cluster().settles_within(2s));
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  replica(0).disk().restore(old);
  replica(0).start();
  world().run_for(3s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  EXPECT_THAT(report(), HasSubstr("waiting for " + cluster().addresses()[1]));
  for (size_t i = 1; i < 3; ++i) replica(i).start();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Story, OnlyALeaderThatIsFollowedIsBelievedThatAReplicaIsNoMember) {
  begin();
  const ChangeReplica removal{"log9:7000", false};
  EXPECT_THAT(message_of(cluster().command(removal)), HasSubstr("not one of the replicas"));
  const size_t alone = leader();
  for (const size_t i : {1, 2}) replica(alone + i).kill();
  EXPECT_TRUE(absl::IsUnavailable(cluster().command(removal)));
}

TEST_P(Story, AllLosePowerAndComeBack) {
  begin();
  cluster().load(1ms, 500);
  world().run_for(200ms);
  for (sim::Machine& machine : world().machines()) {
    if (machine.name() != "admin") machine.power_off();
  }
  for (sim::Machine& machine : world().machines()) {
    world().run_for(300ms);
    if (machine.name() != "admin") machine.start();
  }
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, TheLogStaysSmallAndLaggardsCatchUpPastItsStart) {
  begin();
  const size_t away = leader() + 1;
  replica(away).kill();
  replica(away).disk().wipe();
  cluster().node_machine(2).kill();
  write_megabytes(30);
  ASSERT_TRUE(cluster().settles_within(2s));
  EXPECT_GT(cluster().standing(leader())->first, 100);
  EXPECT_LT(replica(leader()).disk().used_bytes(), 8 * kMiB);
  replica(away).start();
  EXPECT_TRUE(trusted_within(away, 2s));
  cluster().node_machine(2).start();
  EXPECT_TRUE(cluster().settles_within(2s));
  EXPECT_EQ(cluster().ledger().snapshots, 1);
}

TEST_P(Story, ALogThatCannotTrimRefusesWritesAndThenResumes) {
  begin();
  for (size_t i : {0, 1}) cluster().node(i)->refuse_checkpoints(true);
  write_megabytes(60);
  EXPECT_EQ(cluster().node(0)->client().intake(), feed::LogClient::Intake::kFull);
  EXPECT_EQ(cluster().standing(leader())->first, 1);
  EXPECT_LT(replica(leader()).disk().used_bytes(), 42 * kMiB);
  EXPECT_THAT(report(), HasSubstr("waiting for node0:7000, node1:7000"));
  cluster().node(0)->refuse_checkpoints(false);
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, ANewLogWaitsForNodesThatDiedBeforeItHeardThemServe) {
  begin({.nodes = 1});
  for (size_t i : {1, 2}) {
    cluster().add_node();
    cluster().node(i)->pause(true);
  }
  world().run_for(1s);
  for (size_t i : {1, 2}) cluster().node_machine(i).kill();
  write_megabytes(3 * 60);  // by one node
  EXPECT_EQ(cluster().standing(leader())->first, 1) << "or one disk of three would have the only copy";
  EXPECT_THAT(report(), HasSubstr("waiting for node1:7000, node2:7000"));
  cluster().node_machine(1).start();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, TheLargestProposalsPassThroughTheSmallestLog) {
  begin({.nodes = 5});
  const raft::Term term = cluster().standing(leader())->term;
  for (size_t i = 0; i < 5; ++i) ASSERT_TRUE(cluster().node(i)->write(feed::kProposalBytesMax));
  EXPECT_TRUE(cluster().settles_within(5s));
  EXPECT_EQ(cluster().standing(leader())->term, term);
}

TEST_P(Story, APausedNodeReadsFromDiskAndDelaysNobody) {
  begin({.retain_bytes = 128 * kMiB});
  cluster().node(2)->pause(true);
  write_megabytes(40);
  EXPECT_LT(cluster().node(0)->take_slowest_write(), 50ms);
  cluster().node(2)->pause(false);
  EXPECT_TRUE(cluster().settles_within(2s));
  uint64_t disk_reads = 0;
  for (size_t i = 0; i < 3; ++i) disk_reads += cluster().standing(i)->counters.disk_reads;
  EXPECT_GT(disk_reads, 0);
}

TEST_P(Story, DamageFoundAtAStartIsRepairedFromPeers) {
  begin({.retain_bytes = 32 * kMiB});
  write_megabytes(6);
  const size_t hurt = leader() + 1;
  replica(hurt).kill();
  replica(hurt).disk().flip_bit(segment_path(LogCluster::kDirectory, 2), 60);
  replica(hurt).start();
  EXPECT_LT(cluster().standing(hurt % 3)->last.position, cluster().node(0)->applied());
  EXPECT_TRUE(trusted_within(hurt, 2s));
  replica(hurt + 1).kill();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, DamageFoundByAReadIsRepairedFromPeers) {
  begin({.retain_bytes = 128 * kMiB});
  const size_t hurt = leader();
  replica(hurt + 1).kill();
  replica(hurt + 1).disk().wipe();
  write_megabytes(35);
  replica(hurt).disk().flip_bit(segment_path(LogCluster::kDirectory, 2), 60);
  replica(hurt + 1).start();
  EXPECT_TRUE(trusted_within(hurt + 1, 5s));
  EXPECT_TRUE(trusted_within(hurt, 5s));
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, OneSoundLogRepairsTwoDamagedOnes) {
  begin({.retain_bytes = 32 * kMiB});
  write_megabytes(2);
  world().run_for(1s);
  for (sim::Machine& machine : world().machines()) {
    if (machine.name() != "admin") machine.power_off();
  }
  replica(0).disk().flip_bit(segment_path(LogCluster::kDirectory, 2), 60);
  replica(1).disk().flip_bit(fmt::format("{}/base", LogCluster::kDirectory), 20);
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  for (const size_t i : {0, 1}) cluster().node_machine(i).start();
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, ALeaderWithASlowDiskHandsOver) {
  begin({.retain_bytes = 128 * kMiB});
  const size_t slow = leader();
  replica(slow).disk().timing().sync = {5s, 5s};
  write_megabytes(30);
  EXPECT_NE(leader(), slow);
  EXPECT_LT(cluster().node(0)->take_slowest_write(), 1s);
}

TEST_P(Story, NodesLeaveAFollowerWithASlowDisk) {
  begin({.nodes = 12, .retain_bytes = 256 * kMiB});
  replica(leader() + 1).disk().timing().sync = {1s, 1s};
  cluster().load(20ms, 20 * kKiB);
  world().run_for(4s);
  for (size_t i = 0; i < 12; ++i) EXPECT_LT(cluster().node(i)->take_slowest_write(), 1s);
  world().run_for(2s);
  for (size_t i = 0; i < 12; ++i) EXPECT_LT(cluster().node(i)->take_slowest_write(), 20ms);
}

TEST_P(Story, AFailedFsyncStopsTheReplica) {
  begin();
  sim::Machine& failing = replica(leader());
  failing.disk().fail_syncs(true);
  EXPECT_TRUE(cluster().settles_within(2s));
  EXPECT_EQ(failing.exit_status(), 1);
}

TEST_P(Story, OneWrongClockDoesNotMoveLogTime) {
  begin();
  for (const Duration error : {Duration(24h), Duration(-24h)}) {
    sim::Machine& wrong = replica(leader());
    wrong.loop().set_wall_error(error);
    for (int failovers = 0; failovers < 4; ++failovers) {
      ASSERT_TRUE(cluster().settles_within(2s));
      const size_t old = leader();
      replica(old).restart();
      ASSERT_TRUE(trusted_within(old, 2s));
    }
    world().run_for(1s);
    EXPECT_NEAR(cluster().node(0)->barrier_time(), cluster().ledger().wall_at_start + world().now() / 1ms, 400);
    EXPECT_THAT(report(), HasSubstr("The clock of " + wrong.name()));
    wrong.loop().set_wall_error(0s);
  }
  EXPECT_LT(cluster().ledger().time_lead_max, 100);
}

TEST_P(Story, LogTimeCatchesUpAfterAnOutage) {
  begin();
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  world().run_for(60s);
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().node(0)->serving(); }, 3s));
  EXPECT_NEAR(cluster().node(0)->barrier_time(), cluster().ledger().wall_at_start + world().now() / 1ms, 100);
}

TEST_P(Story, LogTimeCountsAnOutageThoughOneOfTwoClocksIsSlow) {
  begin();
  replica(0).loop().set_wall_error(-1h);
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  world().run_for(30s);
  for (size_t i = 0; i < 2; ++i) replica(i).start();
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().node(0)->serving(); }, 5s));
  EXPECT_NEAR(cluster().node(0)->barrier_time(), cluster().ledger().wall_at_start + world().now() / 1ms, 100);
}

TEST_P(Story, AnAbsentMemberIsDroppedAndJoinsAgain) {
  begin({.drop_absent_after = 10s});
  cluster().node_machine(2).pause();
  world().run_for(12s);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
  cluster().node_machine(1).pause();  // one node alone would be left
  world().run_for(12s);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 2);
  cluster().node_machine(1).resume();
  cluster().node_machine(2).resume();
  EXPECT_TRUE(cluster().settles_within(3s));
  EXPECT_EQ(cluster().ledger().expulsions, 1);
}

TEST_P(Story, ANodeThatHasJustDiedDoesNotCountAsOneThatStays) {
  begin();
  world().run_for(1s);
  cluster().node_machine(1).kill();
  world().run_for(500ms);
  EXPECT_THAT(message_of(remove_running(2)), HasSubstr("at least 2"));
}

TEST_P(Story, NorJustAfterAnotherWasRemoved) {
  begin({.nodes = 4});
  world().run_for(1s);
  ASSERT_EQ(remove_running(3), Status());
  cluster().node_machine(1).kill();
  world().run_for(100ms);
  EXPECT_THAT(message_of(remove_running(2)), HasSubstr("at least 2"));
}

TEST_P(Story, AnOperatorRemovesNodes) {
  begin();
  world().run_for(1s);
  EXPECT_TRUE(remove_running(2).ok());
  EXPECT_THAT(message_of(cluster().node(2)->refusal()), HasSubstr("removed"));
  EXPECT_THAT(message_of(remove_running(1)), HasSubstr("at least 2"));
  EXPECT_TRUE(remove_running(1, true).ok());
}

TEST_P(Story, ButNoneThatServes) {
  begin();
  world().run_for(1s);
  for (const bool force : {false, true}) {
    EXPECT_THAT(message_of(cluster().command(RemoveNode{"node2:7000", force})), HasSubstr("is serving clients"));
    // A new leader has yet to hear from it.
    replica(leader()).restart();
    EXPECT_THAT(message_of(cluster().command(RemoveNode{"node2:7000", force})), HasSubstr("is serving clients"));
  }
  ASSERT_TRUE(cluster().settles_within(2s));
  EXPECT_EQ(cluster().ledger().expulsions, 0);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 3);
}

TEST_P(Story, OneThatHasJustDiedIsRemovedThoughItsLastWordSaysThatItServes) {
  begin();
  cluster().load(5ms, 100);
  world().run_for(1s);
  cluster().node_machine(2).kill();
  const Duration died = world().now();
  EXPECT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  EXPECT_LT(world().now() - died, 3s);
}

TEST_P(Story, NoRemovalLeavesTheTrimmedEntriesWithAMinority) {
  begin({.nodes = 7});
  for (size_t i : {4, 5, 6}) cluster().node(i)->refuse_checkpoints(true);
  write_megabytes(10);
  ASSERT_TRUE(cluster().settles_within(2s));
  EXPECT_TRUE(remove_running(0).ok());
  EXPECT_THAT(message_of(remove_running(1)), HasSubstr("at least 3"));
}

TEST_P(Story, TrimmingWaitsForTheSlowCheckpointThatARemovalNeeds) {
  begin();
  cluster().node(2)->set_checkpoint_time(500ms);
  cluster().load(5ms, 100);
  for (Duration at = 0ms; at < 30s; at += 80ms) {
    world().after(at, [this] {
      for (const size_t i : {0, 1}) cluster().node(i)->checkpoint();
    });
  }
  world().run_for(1s);
  EXPECT_EQ(remove_running(0), Status());
}

TEST_P(Story, StatusSaysWhenTheClusterIsFull) {
  begin();
  Overview overview(cluster().survey());
  overview.set_room(Room{.stored_bytes = kGiB, .limit_bytes = kGiB});
  EXPECT_THAT(overview.problems(), ::testing::Not(::testing::Contains(HasSubstr("full"))));
  overview.set_room(Room{.stored_bytes = kGiB + 1, .limit_bytes = kGiB});
  EXPECT_THAT(overview.problems(), ::testing::Contains(HasSubstr("The cluster is full")));
}

TEST_P(Story, StatusSaysWhenImportModeHasLostItsSource) {
  begin();
  Overview overview(cluster().survey());
  overview.set_room(deserialize<Room>(serialize(Room{.import_idle_seconds = 5})));
  EXPECT_THAT(overview.problems(), ::testing::Not(::testing::Contains(HasSubstr("Import mode"))));
  overview.set_room(deserialize<Room>(serialize(Room{.import_idle_seconds = 90})));
  EXPECT_THAT(overview.problems(), ::testing::Contains(HasSubstr("no import or export has written for 90 s")));
}

TEST_P(Story, ANodeOfAnotherClusterIsRefusedByName) {
  begin();
  cluster().node(0)->checkpoint();
  for (size_t i = 0; i < 3; ++i) {
    cluster().node_machine(i).kill();
    replica(i).kill();
    replica(i).disk().wipe();
  }
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  ASSERT_EQ(cluster().init(), Status());
  cluster().node_machine(0).start();
  world().run_for(1s);
  EXPECT_THAT(message_of(cluster().node(0)->refusal()), HasSubstr("belongs to cluster"));
}

TEST_P(Story, TwoEmptyReplicasDoNotElectOneThatIsBehind) {
  begin();
  const size_t a = leader();
  replica(a + 2).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  replace_disks({a, a + 1});
  replica(a + 2).start();
  world().run_for(10s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  EXPECT_THAT(report(), HasSubstr("lockstep rebuild"));
  EXPECT_THAT(rebuild(), HasSubstr("The data of the node"));
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, ARebuildKeepsASurvivingLogThatHasEverything) {
  begin();
  const size_t a = leader();
  cluster().node_machine(2).kill();
  replace_disks({a + 1, a + 2});
  world().run_for(5s);
  const Bytes account = rebuild();
  EXPECT_THAT(account, HasSubstr("The log of " + cluster().addresses()[a]));
  EXPECT_THAT(account, HasSubstr("These members are not: node2:7000"));
  cluster().node_machine(2).start();
  EXPECT_TRUE(cluster().settles_within(3s));
  EXPECT_THAT(rebuild(), HasSubstr("needs no rebuilding"));
}

TEST_P(Story, ARebuildWithNoLogLeftRefusesANodeThatWasAheadOfIt) {
  begin();
  cluster().node_machine(0).kill();
  ASSERT_TRUE(cluster().settles_within(2s));
  world().network().isolate("node1");
  world().run_for(10ms);
  const Position kept = cluster().node(1)->applied();
  ASSERT_TRUE(cluster().node(2)->write(10));
  world().run_for(100ms);
  cluster().node(2)->checkpoint();
  cluster().node_machine(2).kill();
  replace_disks({0, 1, 2});
  world().network().reset_all("node1");
  world().network().heal();
  cluster().node_machine(0).start();
  cluster().ledger().history.resize(kept + 1);
  cluster().ledger().promised.clear();
  EXPECT_THAT(rebuild(), HasSubstr(fmt::format("node1:7000 is kept, as of position {}", kept)));
  EXPECT_TRUE(cluster().settles_within(3s));
  write_megabytes(10);
  cluster().node_machine(2).start();
  world().run_for(1s);
  EXPECT_THAT(message_of(cluster().node(2)->refusal()), HasSubstr("entries that the log does not have"));
}

TEST_P(Story, ARebuildThatHadToWaitForTheReplicasStillGivesTheNodesTimeToCall) {
  begin({.nodes = 2});
  world().network().isolate("node0");
  world().network().reset_all("node0");
  ASSERT_TRUE(cluster().node(1)->write(10));
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().node(1)->idle(); }, 2s));
  for (size_t i = 0; i < 3; ++i) {
    replica(i).kill();
    replica(i).disk().wipe();
    world().after(5s, [this, i] { replica(i).start(); });
  }
  world().network().heal();
  world().after(4900ms, [this] { cluster().node_machine(1).pause(); });
  world().after(5800ms, [this] { cluster().node_machine(1).resume(); });
  EXPECT_THAT(rebuild(), HasSubstr("The data of the node node1"));
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, ARebuildDoesNotListOneReplicaTwice) {
  begin();
  replace_disks({0, 1, 2});
  world().network().divert(replica(2).name(), replica(1).name());
  EXPECT_THAT(rebuild(), HasSubstr("two of the addresses"));
}

TEST_P(Story, ARebuildPassesOverANodeThatHasNoCopyYet) {
  begin({.nodes = 2});
  cluster().add_node();
  cluster().node(2)->refuse_checkpoints(true);
  ASSERT_TRUE(cluster().settles_within(2s));
  replace_disks({0, 1, 2});
  world().run_for(5s);
  for (const size_t i : {0, 1}) cluster().node_machine(i).restart();  // so the other is first in every list
  EXPECT_THAT(rebuild(), HasSubstr("The data of the node"));
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Story, ARebuildAfterAnIdleTimeStampsNothingEarlierThanTheLastBarrier) {
  begin();
  cluster().node_machine(2).kill();
  world().run_for(10s);
  const UnixMs promised = cluster().node(0)->barrier_time();
  const Position last = cluster().node(0)->applied();
  replace_disks({1, 2});
  replica(0).restart();  // it forgets the time, of which the node must remind it
  world().run_for(5s);
  ASSERT_THAT(rebuild(), HasSubstr("is kept"));
  ASSERT_TRUE(cluster().settles_within(3s));
  EXPECT_GE(cluster().ledger().history[last + 1].time, promised);
}

TEST_P(Story, ARebuildWithNoLogLeftStampsNothingEarlierThanTheLastBarrier) {
  begin();
  world().run_for(10s);
  const UnixMs promised = cluster().node(0)->barrier_time();
  const Position last = cluster().node(0)->applied();
  replace_disks({0, 1, 2});
  ASSERT_THAT(rebuild(), HasSubstr("The data of the node"));
  ASSERT_TRUE(cluster().settles_within(3s));
  EXPECT_GE(cluster().ledger().history[last + 1].time, promised);
}

TEST_P(Story, ALostReplicaThatTurnsUpAfterARebuildGivesUpWhatItHadTrimmed) {
  begin();
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->checkpoint();
  const Position kept = cluster().node(0)->applied();
  const sim::DiskImage early = cluster().node_machine(0).disk().copy();
  write_megabytes(10);
  const sim::DiskImage lost = replica(0).disk().copy();
  ASSERT_GT(cluster().standing(0)->first, kept + 100);
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).kill();
  replace_disks({0, 1, 2});
  cluster().node_machine(0).disk().restore(early);
  cluster().node_machine(0).start();
  cluster().ledger().history.resize(kept + 1);
  cluster().ledger().promised.clear();
  ASSERT_THAT(rebuild(), HasSubstr("node0:7000 is kept"));
  ASSERT_TRUE(cluster().settles_within(3s));

  replica(0).kill();
  replica(0).disk().restore(lost);
  replica(0).start();
  EXPECT_TRUE(trusted_within(0, 3s));
  replica(1).kill();
  EXPECT_TRUE(cluster().settles_within(3s));
  replica(0).restart();
  EXPECT_LT(cluster().standing(0)->last.position, kept + 100);
}

struct Transcript : feed::Reader::Listener {
  void on_entry(feed::Entry entry) override { EXPECT_EQ(entry.position, ++last); }
  void on_trimmed(Position /*first*/) override { ADD_FAILURE(); }
  void on_refused(const Status& /*cause*/) override { ADD_FAILURE(); }
  Position last = 0;
};

TEST_P(Story, AReaderGetsTheLastWritesOfNodesThatDiedBeforeTheyCouldReport) {
  begin({.retain_bytes = 64 * kMiB});
  cluster().load(2ms, 10);
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).kill();
  Transcript copy;
  io::Env& env = world().add_machine("backup").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  feed::Reader reader(env.loop, *endpoint, cluster().addresses(), copy);
  reader.read_from(1);
  world().run_for(1s);
  EXPECT_GE(copy.last, cluster().ledger().history.size() - 1);
}

TEST_P(Story, AReaderFollowsTheLogThroughAFailover) {
  Transcript copy;
  begin({.retain_bytes = 64 * kMiB});
  io::Env& env = world().add_machine("backup").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  feed::Reader reader(env.loop, *endpoint, cluster().addresses(), copy);
  reader.read_from(1);
  write_megabytes(3);
  replica(leader()).kill();
  write_megabytes(3);
  world().run_for(1s);
  EXPECT_EQ(copy.last, cluster().node(0)->applied());
  EXPECT_EQ(reader.cluster(), cluster().standing(leader())->cluster);
}

TEST_P(Story, AnAdminFindsALeaderThatIsNotOnItsList) {
  begin();
  io::Env& env = world().add_machine("operator").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  Admin admin(env.loop, *endpoint, {cluster().addresses()[(leader() + 1) % 3]});
  Survey survey;
  admin.survey([&](Survey found) { survey = std::move(found); });
  world().run_for(100ms);
  EXPECT_EQ(survey.size(), 3);
  EXPECT_NE(leader_in(survey), nullptr);
}

TEST_P(Story, AReplicaIsNotRemovedWhileOneThatStaysKnowsNothingOfItsSuccessor) {
  begin();
  const size_t away = (leader() + 1) % 3;
  const ChangeReplica removal{cluster().addresses()[(leader() + 2) % 3], false};
  replica(away).kill();
  cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  EXPECT_THAT(cluster().command(removal).message(), HasSubstr("must first answer and catch up"));
  replica(away).start();
  EXPECT_EQ(cluster().command(removal), Status());
}

TEST_P(Story, FourReplicasDoNotBecomeFiveWhileOneIsAway) {
  begin();
  replica(leader() + 1).kill();
  for (int added = 0; added < 2; ++added) cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  EXPECT_THAT(cluster().command(ChangeReplica{cluster().addresses()[4], true}).message(), HasSubstr("first answer"));
}

TEST_P(Story, AChangeOfReplicasEndsOnceMostNodesHaveCheckpointedIt) {
  begin();
  for (const size_t i : {0, 1}) cluster().node(i)->refuse_checkpoints(true);
  cluster().add_replica();
  const ChangeReplica change{cluster().addresses()[3], true};
  EXPECT_THAT(cluster().command(change).message(), HasSubstr("must checkpoint"));
  cluster().node(1)->refuse_checkpoints(false);
  EXPECT_EQ(cluster().command(change), Status());
}

TEST_P(Story, AfterAPowerLossWithAnEmptyDiskTheLogWaitsForHalfOfTheNodes) {
  begin({.nodes = 4});
  world().run_for(1s);
  for (size_t i = 0; i < 4; ++i) cluster().node_machine(i).power_off();
  for (size_t i = 0; i < 3; ++i) replica(i).power_off();
  replica(0).disk().wipe();
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  cluster().node_machine(0).start();
  world().run_for(5s);
  EXPECT_THAT(report(), HasSubstr("waiting for some of node1:7000, node2:7000, node3:7000"));
  cluster().node_machine(3).start();
  EXPECT_TRUE(cluster().settles_within(2s));
}

TEST_P(Story, AfterAPowerLossEvenSoundReplicasWaitForHalfOfTheNodes) {
  begin();
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).power_off();
  for (size_t i = 0; i < 3; ++i) replica(i).power_off();
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  cluster().node_machine(0).start();
  world().run_for(5s);
  EXPECT_EQ(cluster().leader(), std::nullopt);
  cluster().node_machine(2).start();
  EXPECT_TRUE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 2s));
}

TEST_P(Story, ThreeReplicasBecomeFiveAndThenAllHaveMoved) {
  begin();
  cluster().load(5ms, 2000);
  for (size_t i = 3; i < 6; ++i) {
    cluster().add_replica();
    EXPECT_TRUE(cluster().command(ChangeReplica{cluster().addresses()[i], true}).ok());
  }
  for (size_t i = 0; i < 3; ++i) {
    EXPECT_TRUE(cluster().command(ChangeReplica{cluster().addresses()[i], false}).ok());
    replica(i).kill();
    ASSERT_TRUE(cluster().settles_within(2s));
  }
  replica(leader()).kill();
  EXPECT_TRUE(cluster().settles_within(2s));
}

}  // namespace
}  // namespace lockstep::log
