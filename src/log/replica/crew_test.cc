// Stories of which nodes' disks count (raft/crew.h).
#include "log/feed/provenance.h"
#include "log/replica/layout.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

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
  for (const bool identified : {true, false}) {
    begin({.identified = identified});
    const Position lacked = kill({1, 2});
    write_megabytes(30);
    for (int moves = 0; moves < 3; ++moves) move(0);
    EXPECT_LE(standing().first, lacked);
  }
}

TEST_P(Crew, NorTwiceWhileItWaitsToBeAdmittedAtAnotherMembersAddress) {
  begin();
  const Position lacked = kill({1, 2});
  write_megabytes(20);
  replica(leader() + 1).kill();
  cluster().node(0)->checkpoint();
  for (const size_t i : {0, 1}) {
    const sim::DiskImage disk = cluster().node_machine(0).disk().copy();
    cluster().node_machine(0).power_off();
    cluster().replace_node(i, disk);
    world().run_for(500ms);
  }
  world().run_for(3s);
  EXPECT_LE(cluster().standing(leader())->first, lacked);
  EXPECT_LT(cluster()
                .replica_machine(leader())
                .program<lockstep::testing::ReplicaProgram>()
                ->replica->consensus()
                ->state()
                .trimmable,
            lacked);
}

TEST_P(Crew, TheAddressesThatNodesHaveLeftCountUntilTheyAreRemoved) {
  begin();
  for (size_t i = 0; i < 3; ++i) move(i);
  world().run_for(3s);
  EXPECT_EQ(counted(), 6);
  EXPECT_THAT(report(), HasSubstr("node0:7000, node1:7000, node2:7000: not heard from, but still counted"));
  EXPECT_THAT(report(), HasSubstr("run `lockstep remove-node node0:7000`"));
  for (size_t i = 0; i < 3; ++i) ASSERT_EQ(cluster().command(RemoveNode{fmt::format("node{}:7000", i)}), Status());
  EXPECT_EQ(counted(), 3);
  const Position lacked = kill({0});
  write_megabytes(20);
  EXPECT_GT(standing().first, lacked);
}

TEST_P(Crew, SoDoesOneThatWasDropped) {
  begin({.drop_absent_after = 5s});
  kill({2});
  world().run_for(7s);
  move(2);
  EXPECT_EQ(counted(), 4);
  EXPECT_THAT(report(), HasSubstr("run `lockstep remove-node node2:7000`"));
  ASSERT_EQ(cluster().command(RemoveNode{"node2:7000"}), Status());
  EXPECT_THAT(standing().dropped.value(), IsEmpty());
}

TEST_P(Crew, NodesThatGetEachOthersAddressesReplaceEachOther) {
  begin();
  for (size_t first = 0; first < 4; ++first) {
    kill({first, first + 1, first + 2});
    start_on(cluster().node_machine(first + 2).disk().copy());
    for (const size_t i : {first + 2, first + 1}) {
      world().run_for(world().between(0s, 1s) * (first % 2));
      cluster().replace_node(i, cluster().node_machine(i - 1).disk().copy());
    }
    world().run_for(4s);
    ASSERT_EQ(counted(), 4) << report();
    ASSERT_EQ(cluster().command(RemoveNode{fmt::format("node{}:7000", first)}), Status());
  }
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

// A leader of 0.6.0 logged a move so, and put where the directory came from into each Join.
TEST(Membership, AMoveThatAnEarlierReleaseLoggedIsReplayed) {
  raft::Membership members;
  members.apply({}, raft::enter_crew({"a", "b"}));
  members.apply({}, raft::CountCopies{{"c", "", "a"}});
  EXPECT_THAT(members.crew, ::testing::ElementsAre("b", "c"));
  const uint64_t label_and_origin = uint64_t{0x1234'5677} << 33 | uint64_t{0x89ab'cdef} << 1;
  EXPECT_EQ(feed::provenance_in(serialize(feed::Member{.incarnation = label_and_origin})), feed::Provenance::kStarted);
  EXPECT_EQ(feed::provenance_in(serialize(feed::Member{.incarnation = label_and_origin | 1})),
            feed::Provenance::kRejoins);
}

TEST_P(Crew, ACopyOfARunningNodesDirectoryMakesItLarger) {
  begin();
  world().run_for(1s);
  start_on(cluster().node_machine(0).disk().copy());
  world().run_for(5s);
  EXPECT_EQ(standing().nodes.size(), 4);
  EXPECT_EQ(cluster().ledger().expulsions, 0);
}

TEST_P(Crew, SoDoesACloneOfAStoppedNodesWholeDisk) {
  begin();
  kill({2});
  start_on(cluster().node_machine(2).disk().copy());
  world().run_for(5s);
  EXPECT_EQ(counted(), 4);
  const Position lacked = kill({1});
  write_megabytes(10);
  EXPECT_LE(standing().first, lacked);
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

}  // namespace
}  // namespace lockstep::log
