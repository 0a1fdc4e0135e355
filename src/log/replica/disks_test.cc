// Stories of replicas whose disks hang, fill up, or have blocks that cannot be read.
#include "log/replica/scan.h"
#include "testing/known_fault.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;
using ::testing::HasSubstr;

class Disks : public lockstep::testing::LogStory {
 protected:
  void expect_all_current() {
    EXPECT_TRUE(cluster().settles_within(3s)) << report();
    world().run_for(500ms);
    for (size_t i = 0; i < 3; ++i) {
      ASSERT_TRUE(replica(i).running());
      EXPECT_EQ(cluster().standing(i)->commit, cluster().node(0)->applied());
    }
  }
  uint64_t peak_bytes_under_load() {
    uint64_t peak = 0;
    cluster().load(10ms, 200 * kKiB);
    for (int step = 0; step < 200; ++step) {
      world().run_for(10ms);
      for (size_t i = 0; i < 3; ++i) peak = std::max(peak, replica(i).disk().used_bytes());
    }
    cluster().load(0ms, 0);
    return peak;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Disks, ::testing::Range<uint64_t>(1, 4));

TEST_P(Disks, WithOneHungTheLogOutlastsARestartOfAnother) {
  for (const size_t hung : {0, 1}) {
    begin();
    const size_t first = leader();
    replica(first + hung).disk().hang(true);
    ASSERT_TRUE(cluster().settles_within(1s));
    replica(first + 2).restart();
    EXPECT_TRUE(cluster().settles_within(8s));
    EXPECT_THAT(report(), HasSubstr("its disk hangs"));

    replica(first + hung).disk().hang(false);
    world().run_for(1s);
    EXPECT_THAT(report(), HasSubstr("All is well"));
    replica(first + 2).kill();
    EXPECT_TRUE(cluster().settles_within(2s));
  }
}

TEST_P(Disks, OneThatHangsDoesNotKeepTheOthersFromElectingALeader) {
  begin({.replicas = 5});
  replica(leader() == 0 ? 1 : 0).disk().hang(true);  // the first address is preferred
  ASSERT_TRUE(cluster().settles_within(1s));
  world().run_for(1s);
  replica(leader()).kill();
  EXPECT_TRUE(cluster().settles_within(8s));
}

TEST_P(Disks, WithOneThatAlmostHangsTheLogSoonOutlastsARestartOfAnother) {
  for (const Duration sync : {400ms, 900ms, 1400ms, 2000ms, 2900ms}) {
    for (const auto& [slow, restarted] : {std::pair(1, 0), {2, 0}, {0, 1}, {1, 2}}) {
      SCOPED_TRACE(fmt::format("{} ms on {}, and {} restarts", sync / 1ms, slow, restarted));
      begin();
      const size_t first = leader();
      replica(first + slow).disk().timing().sync = {sync, sync};
      ASSERT_TRUE(cluster().settles_within(1s));
      world().run_for(GetParam() * 400ms);
      replica(first + restarted).restart();
      EXPECT_TRUE(cluster().settles_within(15s));
    }
  }
}

TEST_P(Disks, OneThatIsSlowAndFarBehindIsNotWaitedFor) {
  for (const Duration sync : {1400ms, 2900ms}) {
    for (const size_t restarted : {0, 2}) {
      SCOPED_TRACE(fmt::format("{} ms, and {} restarts", sync / 1ms, restarted));
      begin({.retain_bytes = 256 * kMiB});
      const size_t first = leader();
      replica(first + 1).disk().timing().sync = {sync, sync};
      write_megabytes(40);
      replica(first + restarted).restart();
      EXPECT_TRUE(cluster().settles_within(15s));
    }
  }
}

TEST_P(Disks, OneWithABacklogDoesNotLeadTheRecoveryThatIsToPassItOver) {
  for (const size_t slow : {1, 2}) {
    begin();
    const size_t first = leader();
    replica(first + slow).disk().timing().sync = {2900ms, 2900ms};
    write_megabytes(3);
    replica(first + 3 - slow).restart();
    world().run_for(8s);
    EXPECT_NE(cluster().leader(), (first + slow) % 3);
    EXPECT_TRUE(cluster().settles_within(1s));
  }
}

TEST_P(Disks, ALeaderWithABacklogOnItsOwnMakesWay) {
  begin();
  const size_t first = leader();
  replica(first).disk().timing().sync = {2900ms, 2900ms};
  write_megabytes(3);
  ASSERT_EQ(leader(), first);
  replica(first + 1).restart();
  EXPECT_TRUE(cluster().settles_within(12s));
}

TEST_P(Disks, ARecoveryThatNeedsASlowOnesVoteWaitsForIt) {
  for (const Duration sync : {400ms, 1400ms, 2900ms}) {
    for (const size_t slow : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("{} ms on {}", sync / 1ms, slow));
      begin();
      for (size_t i = 0; i < 3; ++i) replica(i).kill();
      for (size_t i = 0; i < 3; ++i) cluster().node(i)->checkpoint();
      for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).restart();
      for (size_t i = 0; i < 3; ++i) replica(i).start();
      replica(slow).disk().timing().sync = {sync, sync};
      EXPECT_TRUE(cluster().settles_within(12s));
    }
  }
}

TEST_P(Disks, WhenAllHaveHungTheLogGoesOnAfterwards) {
  begin();
  cluster().load(5ms, 100);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().hang(true);
  world().run_for(10s);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().hang(false);
  EXPECT_TRUE(cluster().settles_within(3s));
}

TEST_P(Disks, ASlowOneQueuesNoMoreForConnectionsThatKeepBreaking) {
  begin({.retain_bytes = 256 * kMiB});
  sim::Machine& slow = replica(leader() + 1);
  slow.disk().timing().sync = {2s, 2s};
  for (int resets = 0; resets < 20; ++resets) {
    write_megabytes(3);
    world().network().reset(slow.name(), replica(leader()).name());
  }
  EXPECT_LT(slow.program<testing::ReplicaProgram>()->replica->consensus()->log().tail().bytes(), 25 * kMiB);
}

TEST_P(Disks, ThoseSmallerThanTheRetentionKeepLess) {
  for (const std::vector<size_t>& small : {std::vector<size_t>{0, 1, 2}, {1, 2}, {0}, {1}}) {
    SCOPED_TRACE(::testing::PrintToString(small));
    cluster_.emplace(GetParam(), LogCluster::Shape{.retain_bytes = 64 * kMiB});
    for (const size_t i : small) replica(i).disk().set_capacity((6 + (4 * GetParam())) * kMiB);
    ASSERT_EQ(cluster().init(), Status());
    ASSERT_TRUE(cluster().settles_within(2s));
    for (size_t i = 0; i < 3; ++i) cluster().node(i)->set_checkpoint_time(300ms);
    write_megabytes(60);
    expect_all_current();
    EXPECT_GT(cluster().standing(leader() == 0 ? 1 : 0)->counters.bytes_written, 20 * kMiB);
  }
}

// Those nodes are admitted only once it has stored their registrations, and it must trim to do that.
TEST_P(Disks, ASmallOneThatIsBehindDoesNotKeepRebootedNodesOut) {
  for (const bool moved : {true, false}) {
    cluster_.emplace(GetParam(), LogCluster::Shape{.retain_bytes = 64 * kMiB});
    replica(2).disk().set_capacity(10 * kMiB);
    ASSERT_EQ(cluster().init(), Status());
    ASSERT_TRUE(cluster().settles_within(2s));
    write_megabytes(20);
    replica(2).power_off();
    write_megabytes(20);
    world().run_for(1s);
    for (size_t i = 0; i < 3; ++i) {
      cluster().node(i)->checkpoint();
      cluster().node_machine(i).power_off();
      replica(i).power_off();
    }
    for (size_t i = 0; i < 3; ++i) {
      replica(i).start();
      cluster().replace_node(i, cluster().node_machine(i).disk().copy());
      if (moved) cluster().move_node(i);
    }
    if (moved) {  // they are new members then, whose checkpoints do not count yet
      world().run_for(5s);
      ASSERT_EQ(cluster().recover(/*absent_ended=*/true), Status()) << report();
    }
    EXPECT_TRUE(cluster().settles_within(15s)) << report();
  }
}

// It depends on where in the first segment a checkpoint falls, and on what is being trimmed when the disk fills.
TEST_P(Disks, ThoseOfAboutOneSegmentGoOnTurningOver) {
  for (uint64_t trial = 0; trial < 8; ++trial) {
    SCOPED_TRACE(trial);
    cluster_.emplace((8 * GetParam()) + trial, LogCluster::Shape{.retain_bytes = 16 * kMiB});
    for (size_t i = 0; i < 3; ++i) replica(i).disk().set_capacity((trial == 0 ? 2 : 3) * kMiB);
    ASSERT_EQ(cluster().init(), Status());
    ASSERT_TRUE(cluster().settles_within(2s));
    for (size_t i = 0; i < 3; ++i) cluster().node(i)->set_checkpoint_time(300ms);
    cluster().load(5ms, 5 * kKiB);
    world().run_for(3s);
    cluster().load(0ms, 0);
    EXPECT_TRUE(cluster().settles_within(5s));
  }
}

TEST_P(Disks, ThoseThatHoldOneSegmentAndNothingMoreGoOn) {
  cluster_.emplace(GetParam(), LogCluster::Shape{.retain_bytes = 16 * kMiB});
  for (size_t i = 0; i < 3; ++i) replica(i).disk().set_capacity((2 * kMiB) + (400 * kKiB));
  ASSERT_EQ(cluster().init(), Status());
  ASSERT_TRUE(cluster().settles_within(2s));
  cluster().load(5ms, 5 * kKiB);
  world().run_for(3s);
  cluster().load(0ms, 0);
  EXPECT_TRUE(cluster().settles_within(15s));
}

TEST_P(Disks, AFullLogKeepsWithinItsBound) {
  begin({.retain_bytes = 16 * kMiB});
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->set_checkpoint_time(1h);
  EXPECT_LE(peak_bytes_under_load(), 48 * kMiB);
  EXPECT_TRUE(cluster().standing(leader())->full);
}

TEST_P(Disks, SoDoesOneWhoseTrimmingHangs) {
  begin({.retain_bytes = 16 * kMiB});
  write_megabytes(20);
  replica(leader() + GetParam()).disk().delay_renames(1min);
  EXPECT_LE(peak_bytes_under_load(), 48 * kMiB);
  EXPECT_TRUE(cluster().settles_within(2s));
}

// The retained log stands for the default's 2 GB, and the disk is as much slower than one of 400 MB a second.
TEST_P(Disks, KnownFaultAnEmptyOneVotesOnlyOnceItHasAllThatIsRetained) {
  begin({.retain_bytes = 64 * kMiB});
  write_megabytes(60);
  const size_t emptied = leader() + 1;
  replica(emptied).kill();
  replica(emptied).disk().wipe();
  replica(emptied).disk().timing().sync = {150ms, 150ms};
  replica(emptied).start();
  const bool in_time = trusted_within(emptied, 2s);
  ASSERT_TRUE(trusted_within(emptied, 1min));
  EXPECT_KNOWN_FAULT(!in_time, "the time grows with the retained log, however small the data");
}

TEST_P(Disks, ReplicasThatAreEmptiedInTurnKeepTheWholeLog) {
  begin({.retain_bytes = 256 * kMiB});
  write_megabytes(100);
  for (size_t emptied = 0; emptied < 3; ++emptied) {
    replica(emptied).kill();
    replica(emptied).disk().wipe();
    replica(emptied).disk().timing().sync = {70ms, 70ms};
    replica(emptied).start();
    ASSERT_TRUE(trusted_within(emptied, 15s));
    EXPECT_EQ(cluster().standing(emptied)->first, 1);
  }
}

TEST_P(Disks, DamageThatAStartDoesNotReadIsRepairedSoonAfter) {
  begin({.retain_bytes = 512 * kMiB});
  write_megabytes(100);
  sim::Machine& hurt = replica(leader() + 1);
  const auto found = [&](Reading reading) {
    return *scan(hurt.disk(), LogCluster::kDirectory, [](const raft::LogRecord&) {}, reading);
  };
  hurt.kill();
  const Place place = found(Reading::kAll).outline.extents().find(500)->place;
  hurt.disk().flip_bit(segment_path(LogCluster::kDirectory, place.segment), place.offset);
  ASSERT_EQ(found(Reading::kAfterOutline).damage, "");
  ASSERT_NE(found(Reading::kAll).damage, "");
  hurt.start();
  world().run_for(3s);
  expect_all_current();
  EXPECT_EQ(found(Reading::kAll).damage, "");
}

TEST_P(Disks, ThoseThatOthersFillToTheLastByteAreStillTrimmed) {
  begin({.retain_bytes = 32 * kMiB});
  write_megabytes(9);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().set_capacity(replica(i).disk().used_bytes());
  write_megabytes(40);
  expect_all_current();
}

TEST_P(Disks, ALogThatIsFullBehindASlowEntryIsNotBlamedOnTheClocks) {
  begin();
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->refuse_checkpoints(true);
  write_megabytes(60);
  for (size_t i = 0; i < 3; ++i) replica(i).disk().timing().sync = {2500ms, 2500ms};
  cluster().add_node();
  const feed::LogClient& client = cluster().node(0)->client();
  ASSERT_EQ(client.intake(), feed::LogClient::Intake::kFull);
  EXPECT_FALSE(cluster().poll_until([&] { return client.clocks_disagree(); }, 3s));
}

TEST_P(Disks, ABlockThatCannotBeReadIsRepairedFromPeers) {
  begin({.retain_bytes = 32 * kMiB});
  const size_t hurt = leader() + 1;
  sim::Disk& disk = replica(hurt).disk();
  for (int place = 0; place < 3; ++place) {
    write_megabytes(1);
    world().run_for(100ms);
    replica(hurt).kill();
    const Contents contents = *scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {});
    const Bytes last = segment_path(LogCluster::kDirectory, contents.end.segment);
    if (place == 0) disk.spoil_sector(last, 0);
    if (place == 1) disk.spoil_sector(last, contents.end.offset - 1);
    if (place == 2) disk.spoil_sector(root_path(LogCluster::kDirectory), 0);
    const Contents after = *scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {});
    EXPECT_NE(after.damage, "");
    EXPECT_GE(after.reached, contents.log.last());
    replica(hurt).start();
    EXPECT_TRUE(trusted_within(hurt, 2s));
    expect_all_current();
    EXPECT_EQ(scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {})->damage, "");
  }
}

TEST_P(Disks, SoIsOneBesideABallotThatCannotBeRead) {
  begin();
  const size_t hurt = leader() + 1;
  sim::Disk& disk = replica(hurt).disk();
  replica(hurt).kill();
  const Contents contents = *scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {});
  disk.spoil_sector(segment_path(LogCluster::kDirectory, contents.end.segment), 0);
  for (const size_t offset : {size_t{0}, io::kBlockBytes})
    disk.spoil_sector(hard_state_path(LogCluster::kDirectory), offset);
  replica(hurt).start();
  ASSERT_TRUE(trusted_within(hurt, 2s));
  expect_all_current();
}

TEST_P(Disks, OneThatWasEmptyIsNotCalledCaughtUpBeforeItsDiskSaysSo) {
  begin();
  const size_t emptied = (leader() + 1) % 3;
  replica(emptied).kill();
  replica(emptied).disk().wipe();
  replica(emptied).start();
  ASSERT_TRUE(world().run_until([&] { return cluster().standing(emptied)->trusted; }, 2s));
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).power_off();
  const sim::DiskImage stored = replica(emptied).disk().copy();
  for (size_t i = 0; i < 3; ++i) replica(i).power_off();
  replica(emptied).disk().restore(stored);
  replica(emptied + 1).disk().wipe();
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).start();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(Disks, OneThatReadsNothingIsNotTakenForDamaged) {
  begin();
  replica(0).kill();
  replica(0).disk().fail_reads(true);
  EXPECT_FALSE(scan(replica(0).disk(), LogCluster::kDirectory, [](const raft::LogRecord&) {}).ok());
}

TEST_P(Disks, AReplicaThatDiesWhileItReplacesAnUnreadableBaseStartsAgain) {
  begin();
  sim::Machine& hurt = replica(leader() + 1);
  hurt.kill();
  hurt.disk().spoil_sector(root_path(LogCluster::kDirectory), 0);
  hurt.start();
  hurt.disk().set_capacity(0);
  ASSERT_TRUE(world().run_until([&] { return !hurt.running(); }, 5s));
  hurt.disk().set_capacity(UINT64_MAX);
  hurt.start();
  expect_all_current();
}

TEST_P(Disks, AReplicaOutlivesOneThatFailsAllReadsForAWhile) {
  for (const Duration fault : {Duration(300ms), Duration(8s)}) {
    begin({.replicas = 1, .nodes = 3, .retain_bytes = 512 * kMiB});
    write_megabytes(40);  // more than a replica keeps in memory
    replica(0).disk().fail_reads(true);
    const uint64_t reads = cluster().standing(0)->counters.disk_reads;
    cluster().add_node();
    ASSERT_TRUE(cluster().poll_until(
        [&] { return !replica(0).running() || cluster().standing(0)->counters.disk_reads > reads; }, 5s));
    world().run_for(fault);
    ASSERT_TRUE(replica(0).running());
    if (fault > 1s) EXPECT_NE(cluster().init(), Status()) << "it must not pass for empty";
    replica(0).disk().fail_reads(false);
    EXPECT_TRUE(cluster().settles_within(10s)) << report();
  }
}

TEST_P(Disks, AFileThatCannotBeOpenedIsRepairedFromPeers) {
  begin({.retain_bytes = 64 * kMiB});
  const size_t hurt = leader() + 1;
  sim::Disk& disk = replica(hurt).disk();
  write_megabytes(45);
  for (int place = 0; place < 5; ++place) {
    replica(hurt).kill();
    const Contents contents = *scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {});
    ASSERT_GE(contents.segments.size(), 3);
    disk.spoil_inode(std::array{segment_path(LogCluster::kDirectory, contents.segments[1]),
                                segment_path(LogCluster::kDirectory, contents.segments.back()),
                                segment_path(LogCluster::kDirectory, contents.segments.front()),
                                hard_state_path(LogCluster::kDirectory), root_path(LogCluster::kDirectory)}[place]);
    ASSERT_EQ(scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {}).status(), Status()) << place;
    replica(hurt).start();
    ASSERT_TRUE(trusted_within(hurt, 3s)) << place;
    expect_all_current();
    EXPECT_EQ(scan(disk, LogCluster::kDirectory, [](const raft::LogRecord&) {})->damage, "");
  }
}

}  // namespace
}  // namespace lockstep::log
