// Stories of what a node has promised a recovery. In most, a deposed leader still has a majority, by a follower that
// was cut off with it and then replaced at its address.
#include "common/io/files.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using lockstep::testing::ToyNode;

class Promises : public lockstep::testing::LogStory {
 protected:
  sim::Machine& node(size_t i) { return cluster().node_machine(i); }
  sim::Network& network() { return world().network(); }

  void split() {
    world().run_for(1s);
    const size_t first = leader();
    deposed_ = &replica(first);
    replaced_ = &replica(first + 1);
    follower_ = (first + 1) % 3;
    others_ = {replica(first + 2).name()};
    for (size_t i = 0; i < cluster().nodes(); ++i) {
      cluster().node(i)->checkpoint();
      others_.push_back(node(i).name());
    }
    before_ = node(0).disk().copy();
    others_.push_back(cluster().replace_replica(follower_).name());
    network().partition({deposed_->name(), replaced_->name()}, others_);
    ASSERT_TRUE(cluster().settles_within(10s)) << report();
    ASSERT_TRUE(deposed_->program<lockstep::testing::ReplicaProgram>()->replica->standing(false).leads());
  }
  // Node 0 starts where it reaches only the deposed leader and its follower.
  void expect_no_service_beside_the_deposed_leader() {
    std::erase(others_, node(0).name());
    network().heal();
    network().partition({deposed_->name(), replaced_->name(), node(0).name()}, others_);
    node(0).start();
    EXPECT_FALSE(cluster().poll_until([&] { return cluster().node(0)->serving(); }, 10s));
    replaced_->kill();
    network().heal();
    world().run_for(2s);
    if (!cluster().node(0)->refusal().ok()) node(0).restart();
    EXPECT_TRUE(cluster().settles_within(15s)) << report();
  }
  // Only a recovery with every node's testimony can follow.
  void leave_no_trusted_majority() {
    const size_t first = leader();
    replica(first).kill();
    replica(first + 1).restart();
  }

  sim::Machine* deposed_ = nullptr;
  sim::Machine* replaced_ = nullptr;
  size_t follower_ = 0;
  std::vector<Bytes> others_;
  sim::DiskImage before_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Promises, ::testing::Range<uint64_t>(1, 6));

TEST_P(Promises, OneOutlastsACrash) {
  begin();
  split();
  GetParam() % 2 == 0 ? node(0).kill() : node(0).power_off();
  expect_no_service_beside_the_deposed_leader();
}

TEST_P(Promises, AndACleanStopAndTheMachinesMemory) {
  begin();
  split();
  cluster().node(0)->client().say_farewell();
  node(0).kill();
  cluster().lose_memento(0);
  expect_no_service_beside_the_deposed_leader();
}

TEST_P(Promises, ADirectoryThatWentBackInPlaceHasToBeAdmitted) {
  begin();
  split();
  node(0).kill();
  node(0).disk().restore(before_);
  if (GetParam() % 2 == 0) cluster().lose_memento(0);
  expect_no_service_beside_the_deposed_leader();
}

TEST_P(Promises, SoHasOneThatWasEmptied) {
  begin();
  split();
  node(0).kill();
  node(0).disk().wipe();
  expect_no_service_beside_the_deposed_leader();
}

TEST_P(Promises, AndOneWhosePromiseIsDamagedThoughItsNodeSaidFarewell) {
  begin();
  split();
  cluster().node(0)->client().say_farewell();
  node(0).kill();
  node(0).disk().flip_bit("/node/promise", 0);
  if (GetParam() % 2 == 0) cluster().lose_memento(0);
  expect_no_service_beside_the_deposed_leader();
}

TEST_P(Promises, AnIntactDirectoryNeedsNoAdmission) {
  begin({.nodes = 1});
  leave_no_trusted_majority();
  ASSERT_TRUE(cluster().settles_within(5s));
  node(0).restart();
  EXPECT_TRUE(cluster().settles_within(2s)) << report();
}

TEST_P(Promises, ANodeBearsNoWitnessWhileItsSyncFailsOrHangs) {
  for (const auto fault : {&sim::Disk::fail_syncs, &sim::Disk::hang}) {
    begin();
    for (size_t i = 0; i < 3; ++i) cluster().node(i)->refuse_checkpoints(true);
    (node(0).disk().*fault)(true);
    leave_no_trusted_majority();
    EXPECT_FALSE(cluster().poll_until([&] { return cluster().leader().has_value(); }, 10s));
    (node(0).disk().*fault)(false);
    EXPECT_TRUE(cluster().settles_within(5s)) << report();
  }
}

TEST_P(Promises, ASlowSyncOnlyDelaysTheRecovery) {
  begin();
  node(0).disk().timing().sync = {700ms, 700ms};
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->refuse_checkpoints(true);
  leave_no_trusted_majority();
  EXPECT_TRUE(cluster().settles_within(15s)) << report();
}

// Of the two that raised the epoch, one goes back in time and the other is lost, while the node is no member.
TEST_P(Promises, ALogPassesAnEpochThatOnlyANodeRemembers) {
  begin();
  const Standing standing = *cluster().standing(leader());
  node(0).kill();
  sim::Disk& disk = world().add_machine("workshop").disk();
  disk.restore(node(0).disk().copy());
  const feed::Promise::Terms terms{standing.cluster, standing.term.epoch + 2};
  ASSERT_EQ(io::write_sealed(disk, ToyNode::kDirectory, "promise", serialize(terms)), Status());
  node(0).disk().restore(disk.copy());
  node(0).start();
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
  EXPECT_GT(cluster().standing(leader())->term.epoch, terms.epoch);
}

}  // namespace
}  // namespace lockstep::log
