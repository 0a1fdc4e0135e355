// Stories of which nodes' disks count (raft/crew.h).
#include "log/replica/layout.h"
#include "testing/known_fault.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint64_t kTrials = 20;

class Crew : public lockstep::testing::LogStory {
 protected:
  Standing standing() { return cluster().standing(leader(), true).value(); }
  // Returns a position past all that they have.
  Position kill(std::initializer_list<size_t> nodes) {
    world().run_for(1s);
    for (const size_t i : nodes) cluster().node_machine(i).kill();
    return standing().commit + 1;
  }
  void move(size_t node) {
    cluster().move_node(node);
    ASSERT_TRUE(cluster().settles_within(5s));
    world().run_for(1s);
  }
  // On a new machine, at a new address.
  sim::Machine& start_on(sim::DiskImage disk) {
    sim::Machine& machine = cluster().add_node();
    machine.kill();
    machine.disk().restore(std::move(disk));
    machine.start();
    return machine;
  }
  // The last node of a new cluster goes from machine to machine, at new addresses or its former ones. Tells how.
  Bytes move_about(uint64_t trial, size_t nodes) {
    cluster_.emplace((1000 * GetParam()) + trial, lockstep::testing::LogCluster::Shape{.nodes = nodes});
    EXPECT_TRUE(cluster().init().ok() && cluster().settles_within(2s));
    world().run_for(1s);
    Rng& rng = world().rng();
    size_t at = nodes - 1;
    Bytes story = fmt::format("node{}", at);
    for (int moves = 0; moves < 6; ++moves) {
      cluster().node_machine(at).kill();
      if (rng.chance(0.2)) world().run_for(3s);
      sim::DiskImage disk = cluster().node_machine(at).disk().copy();
      at = nodes - 1 + rng.below(cluster().nodes() - nodes + 2);
      at == cluster().nodes() ? start_on(std::move(disk)) : cluster().replace_node(at, std::move(disk));
      const Duration lived = world().between(0s, std::array<Duration, 3>{30ms, 500ms, 3s}.at(rng.below(3)));
      world().run_for(lived);
      story += fmt::format(", node{} for {} ms", at, lived / 1ms);
    }
    return story;
  }
  size_t counted() { return standing().nodes.size() + standing().dropped.value().size(); }
  // Two of five nodes are dropped, of which a follower knows only by its file. It leads when a third node dies.
  void expect_no_trim_after(Visitor<void(sim::Disk&, const Bytes& path)> harm) {
    begin({.nodes = 5, .drop_absent_after = 5s});
    kill({3, 4});
    world().run_for(7s);
    write_megabytes(20);
    world().run_for(1s);
    const size_t follower = (leader() + 1) % 3;
    replica(follower).kill();
    sim::Machine& other = world().add_machine("workshop");
    other.disk().restore(replica(follower).disk().copy());
    harm(other.disk(), "/log/crew");
    replica(follower).disk().restore(other.disk().copy());
    replica(follower).start();
    ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[follower]}), Status());
    const Position lacked = kill({2});
    write_megabytes(40);
    EXPECT_LE(standing().first, lacked);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Crew, ::testing::Range<uint64_t>(1, 4));

TEST_P(Crew, ADirectoryCountsOnceHoweverManyAddressesItHasHad) {
  for (const bool labelled : {true, false}) {
    begin({.labelled = labelled});
    const Position lacked = kill({1, 2});
    write_megabytes(30);
    for (int moves = 0; moves < 3; ++moves) move(0);
    EXPECT_LE(standing().first, lacked);
  }
}

TEST_P(Crew, NodesThatMoveTakeTheirPlacesAlong) {
  begin();
  for (size_t i = 0; i < 3; ++i) move(i);
  EXPECT_EQ(standing().nodes.size(), 3);
  EXPECT_THAT(standing().dropped.value(), IsEmpty());
  const Position lacked = kill({0});
  write_megabytes(20);
  EXPECT_GT(standing().first, lacked);
}

TEST_P(Crew, SoDoesOneThatWasDropped) {
  begin({.drop_absent_after = 5s});
  kill({2});
  world().run_for(7s);
  move(2);
  EXPECT_EQ(standing().nodes.size(), 3);
  EXPECT_THAT(standing().dropped.value(), IsEmpty());
}

TEST_P(Crew, SoDoesOneThatStartsAgainBeforeItsMoveIsLogged) {
  begin();
  world().run_for(1s);
  for (Duration lived = 0ms; lived < 40ms; lived += 1ms) {
    cluster().move_node(2);
    world().run_for(lived);
    world().rng().chance(0.5) ? cluster().move_node(2) : cluster().node_machine(2).restart();
    world().run_for(1s);
    ASSERT_EQ(standing().nodes.size(), 3) << lived / 1ms;
  }
}

TEST_P(Crew, SoDoThoseThatGetEachOthersAddresses) {
  begin();
  for (size_t first = 0; first < 4; ++first) {
    kill({first, first + 1, first + 2});
    start_on(cluster().node_machine(first + 2).disk().copy());
    for (const size_t i : {first + 2, first + 1}) {
      world().run_for(world().between(0s, 1s) * (first % 2));
      cluster().replace_node(i, cluster().node_machine(i - 1).disk().copy());
    }
    world().run_for(4s);
    ASSERT_EQ(counted(), 3) << report();
  }
}

TEST_P(Crew, NoSeriesOfQuickMovesLeavesAnAddressInIt) {
  for (uint64_t trial = 0; trial < kTrials; ++trial) {
    const Bytes story = move_about(trial, 3);
    world().run_for(8s);
    EXPECT_EQ(counted(), 3) << story;
  }
}

TEST_P(Crew, AnAddressAtWhichADirectoryNeverArrivedDoesNotStayInIt) {
  begin({.drop_absent_after = 5s});
  kill({2});
  const sim::DiskImage disk = cluster().node_machine(2).disk().copy();
  for (const Duration pause : {0s, 7s, 0s}) {
    sim::Machine& machine = start_on(disk);
    cluster().node(cluster().nodes() - 1)->set_checkpoint_time(1min);
    world().run_for(500ms);
    machine.kill();
    world().run_for(pause);
  }
  start_on(disk);
  world().run_for(8s);
  EXPECT_EQ(counted(), 3) << report();
}

TEST_P(Crew, ADirectoryDoesNotTakeThePlaceOfAnotherThatHasHadItsAddressSince) {
  for (const Duration drop_after : {300s, 5s}) {
    begin({.drop_absent_after = drop_after});
    kill({2});
    const sim::DiskImage replaced = cluster().node_machine(2).disk().copy();
    cluster().replace_node(2);
    kill({2});
    world().run_for(7s);
    // Each replica comes to know of it only by a base: its own, or one that it is sent.
    write_megabytes(20);
    for (size_t i = 0; i < 3; ++i) {
      replica(i).kill();
      if (i != 0) replica(i).disk().wipe();
      replica(i).start();
      ASSERT_TRUE(trusted_within(i, 5s));
    }
    start_on(replaced);
    world().run_for(4s);
    EXPECT_EQ(counted(), 4) << report();
  }
}

TEST(Membership, AMemberIsNotTakenForRemovedThoughAnEarlierReleaseKeptItsTag) {
  raft::Membership members;
  members.apply({}, raft::Remove{"a", true});
  EXPECT_TRUE(members.was_removed("a"));
  members.set_in_crew("a", true);
  EXPECT_FALSE(members.was_removed("a"));
}

TEST_P(Crew, ACopyOfARunningNodesDirectoryMakesItLarger) {
  begin();
  world().run_for(1s);
  start_on(cluster().node_machine(0).disk().copy());
  world().run_for(5s);
  EXPECT_EQ(standing().nodes.size(), 4);
  EXPECT_EQ(cluster().ledger().expulsions, 0);
}

TEST_P(Crew, KnownFaultACloneOfAStoppedNodesWholeDiskTakesItsPlace) {
  begin();
  kill({2});
  start_on(cluster().node_machine(2).disk().copy());
  world().run_for(5s);
  EXPECT_KNOWN_FAULT(counted() == 3, "it is the same bytes as that disk on another machine");
}

TEST_P(Crew, KnownFaultANodeOfAnOlderReleaseLeavesItsFormerAddressInIt) {
  begin({.labelled = false});
  move(2);
  world().run_for(5s);
  EXPECT_KNOWN_FAULT(counted() == 4, "its Join does not say where it comes from");
}

TEST_P(Crew, NewNodesDoNotTakeThePlacesOfSilentOnes) {
  begin({.drop_absent_after = 5s});
  kill({1, 2});
  world().run_for(3s);
  for (int added = 0; added < 2; ++added) cluster().add_node();
  ASSERT_TRUE(cluster().settles_within(5s));
  const Position lacked = kill({0});
  world().run_for(20s);
  write_megabytes(20);
  EXPECT_LE(standing().first, lacked);
}

TEST_P(Crew, TheDroppedStillCountOnceAnotherNodeIsRemoved) {
  begin({.nodes = 6, .drop_absent_after = 5s});
  kill({3, 4, 5});
  world().run_for(7s);
  const Position lacked = kill({2});
  world().run_for(3s);
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  write_megabytes(20);
  EXPECT_LE(standing().first, lacked);
}

TEST_P(Crew, AnAbsentHalfHoldsUpAFillingLogOnlyForAsLongAsARestartTakes) {
  begin({.nodes = 4});
  const Position lacked = kill({2, 3});
  world().run_for(20s);
  EXPECT_EQ(standing().nodes.size(), 4);
  write_megabytes(20);
  EXPECT_GT(standing().first, lacked);
  EXPECT_EQ(standing().dropped.value().size(), 2);
}

TEST_P(Crew, ADamagedListOfItIsNotTakenForAnEmptyOne) {
  expect_no_trim_after([](sim::Disk& disk, const Bytes& path) {
    disk.flip_bit(path, 20, 0);
    EXPECT_TRUE(absl::IsDataLoss(read_root(disk, "/log").status()));
  });
}

TEST_P(Crew, NorIsAMissingOne) {
  expect_no_trim_after([](sim::Disk& disk, const Bytes& path) {
    ASSERT_EQ(disk.remove(path), Status());
    ASSERT_EQ(disk.sync_directory("/log"), Status());
    EXPECT_TRUE(absl::IsDataLoss(read_root(disk, "/log").status()));
  });
}

TEST_P(Crew, ANodeThatIsDroppedAndThenRemovedStaysOutUntilItIsStartedAgain) {
  begin();
  world().run_for(1s);
  const std::array zone{&replica(leader() + 1), &cluster().node_machine(2)};
  for (sim::Machine* machine : zone) machine->pause();
  world().run_for(7s);
  ASSERT_EQ(standing().nodes.size(), 2);
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  for (sim::Machine* machine : zone) machine->resume();
  world().run_for(5s);
  EXPECT_THAT(cluster().node(2)->refusal().message(), HasSubstr("an operator has removed"));
  EXPECT_EQ(standing().nodes.size(), 2);

  cluster().node_machine(2).restart();
  EXPECT_TRUE(cluster().settles_within(5s));
  for (sim::Machine* machine : zone) machine->pause();
  world().run_for(7s);
  for (sim::Machine* machine : zone) machine->resume();
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(Crew, TheNodesInTouchAtARebuildCountThoughALogIsKept) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) {
    replica(i).kill();
    if (i != 0) replica(i).disk().wipe();
    replica(i).start();
  }
  cluster().node_machine(2).restart();  // so that it cannot bear witness
  // They hang just before the order is given.
  world().after(7500ms, [this] {
    for (const size_t i : {1, 2}) cluster().node_machine(i).pause();
  });
  ASSERT_THAT(cluster().rebuild().value_or(""), HasSubstr("The log of"));
  ASSERT_TRUE(cluster().settles_within(5s));
  write_megabytes(30);
  EXPECT_EQ(standing().first, 1);
}

TEST_P(Crew, ARecoveryNeedsNoWitnessAtAnAddressThatItsDirectoryHasLeft) {
  begin();
  world().run_for(1s);
  const size_t first = leader();
  replica(first + 1).kill();
  cluster().move_node(2);
  cluster().node(2)->set_checkpoint_time(1min);
  world().run_for(1s);
  replica(first + 2).restart();
  EXPECT_TRUE(cluster().settles_within(15s)) << report();
}

TEST_P(Crew, NoSeriesOfQuickMovesKeepsARecoveryWaiting) {
  for (uint64_t trial = 0; trial < kTrials; ++trial) {
    const size_t nodes = 1 + (trial % 3);
    const Bytes story = move_about(trial, nodes);
    for (size_t i = 0; i < 3; ++i) replica(i).restart();
    EXPECT_TRUE(cluster().settles_within(15s)) << story;
    EXPECT_TRUE(!cluster().leader() || cluster().poll_until([&] { return counted() == nodes; }, 8s, 100ms)) << story;
  }
}

TEST_P(Crew, ARecoveryDoesNotAwaitTheAddressesThatANodeHasJustLeft) {
  begin();
  world().run_for(1s);
  for (const size_t from : {1, 3, 4}) {
    cluster().node_machine(from).kill();
    start_on(cluster().node_machine(from).disk().copy());
    world().run_for(400ms);
  }
  ASSERT_EQ(standing().nodes.size(), 6);
  for (size_t i = 0; i < 3; ++i) replica(i).kill();
  cluster().node_machine(0).kill();
  for (size_t i = 0; i < 3; ++i) replica(i).start();
  world().run_for(5s);
  EXPECT_FALSE(cluster().leader().has_value());
  cluster().node_machine(0).disk().wipe();
  cluster().node_machine(0).start();
  EXPECT_TRUE(world().run_until([&] { return cluster().leader().has_value(); }, 10s)) << report();
}

}  // namespace
}  // namespace lockstep::log
