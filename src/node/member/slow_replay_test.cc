// A node returns to a history that the log still has, and that takes it a minute to apply.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "node/storage/store/inspect.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/invariants.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

bool has_three_nodes_and_a_long_log(sim::Cluster& drawn) {
  return drawn.nodes().size() == 3 && drawn.replicas()[0].replica()->standing(false).retain_bytes >= kMiB;
}

class LongHistory : public ::testing::Test {
 protected:
  static constexpr int kWrites = 20;

  explicit LongHistory(int seeds_skipped = 0)
      : world(sim::first_seed(
            [&](sim::Cluster& drawn) { return has_three_nodes_and_a_long_log(drawn) && seeds_skipped-- == 0; })) {}

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    before_the_absence();
    late().crash(false);
    for (int write = 0; write < kWrites; ++write) {
      ask(0, {"EVAL", "for i = 1, 3e6 do end return redis.call('INCR', 'runs')", "0"});
      world.run_for(1s);
    }
    world.chaos().force("a long operation pauses", 1);
    late().machine.loop().processor().set_costs({.turn = 3ms});
  }
  virtual void before_the_absence() {}
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  Bytes ask(size_t node, const sim::Words& words) {
    sim::Connection connection(cluster, verdict, node);
    Bytes text;
    connection.send(words, [&](const sim::Answer& answer) { text = answer.value.text; });
    world.run_until([&] { return connection.idle(); }, 10s);
    return text;
  }
  void expect_service_within(Duration limit, uint64_t copies) {
    ASSERT_TRUE(world.run_until([&] { return late().node()->state() == feed::NodeState::kServing; }, limit));
    EXPECT_EQ(ask(2, {"GET", "runs"}), std::to_string(kWrites));
    EXPECT_EQ(late().figure("snapshots_installed"), copies);
  }
  sim::Member& late() { return cluster.node(2); }

  sim::World world;
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  sim::Invariants invariants{cluster, verdict};
};

TEST_F(LongHistory, ANodeThatWasDownCopiesAPeer) {
  late().start();
  expect_service_within(10s, 1);
}

TEST_F(LongHistory, ItDecidesThatAfterASecond) {
  late().start();
  ASSERT_TRUE(world.run_until([&] { return late().node()->applied() > 0; }, 2s));
  EXPECT_TRUE(world.run_until([&] { return late().node()->machine() == nullptr; }, 2s));
  expect_service_within(5s, 1);
}

TEST_F(LongHistory, SoDoesOneThatIsEmpty) {
  late().lose_disk(false);
  late().start();
  expect_service_within(10s, 1);
}

TEST_F(LongHistory, AndOneWhoseOnlyRunningPeerIsNoMajority) {
  cluster.node(1).lose_disk(false);
  late().start();
  expect_service_within(10s, 1);
}

// Trimming has counted on the late node's checkpoint, and its one peer has much that it lacks.
class LongHistoryOfTwo : public LongHistory {
 protected:
  static constexpr int kValues = 200;

  void SetUp() override {
    LongHistory::SetUp();
    cluster.node(1).crash(false);
    std::optional<Status> removed;
    cluster.admin().command(
        log::RemoveNode{sim::Cluster::peer_address("node1"), true}, [](View /*progress*/) {},
        [&](const Status& status) { removed = status; });
    ASSERT_TRUE(world.run_until([&] { return removed == Status(); }, 10s));
    for (int key = 0; key < kValues; ++key)
      ASSERT_EQ(ask(0, {"SET", std::to_string(key), testing::random_bytes(world.rng(), 100 * kKiB)}), "OK");
    late().start();
  }
  bool has_whole_checkpoint() {
    const Result<store::Inspection> store = store::inspect(late().machine.disk(), "data/store");
    return store.ok() && store->checkpoint != store::kUnfinished;
  }
};

TEST_F(LongHistoryOfTwo, TheLateNodeCopiesItsPeerInTime) { expect_service_within(15s, 1); }

TEST_F(LongHistoryOfTwo, ItKeepsItsOwnCheckpointUntilTheCopyIsWhole) {
  late().machine.disk().timing().sync = {100ms, 100ms};
  ASSERT_TRUE(world.run_until([&] { return late().figure("snapshot_bytes_received") > 18 * kMiB; }, 30s));
  cluster.node(0).lose_disk(false);
  world.run_for(3s);
  EXPECT_TRUE(has_whole_checkpoint());
  expect_service_within(5min, 0);
  EXPECT_EQ(ask(2, {"GET", std::to_string(kValues - 1)}).size(), 100 * kKiB);
}

// Its disk has no room for two whole copies.
class LongHistoryOnASmallDisk : public LongHistory {
 protected:
  static constexpr uint64_t kDiskBytes = 48 * kMiB;

  using LongHistory::LongHistory;

  void write_all() {
    for (int key = 0; key < 225; ++key)
      ASSERT_EQ(ask(0, {"SET", std::to_string(key), testing::random_bytes(world.rng(), 100 * kKiB)}), "OK") << key;
  }
  void before_the_absence() override {
    write_all();
    world.run_for(10s);  // the merges that so much data sets off must end before the absence begins
    bool is_saved = false;
    late().node()->stop([&] { is_saved = true; });
    ASSERT_TRUE(world.run_until([&] { return is_saved; }, 10s));
    late().node_options.self.disk_bytes = kDiskBytes;
    // A simulated node may have as little as 64 KB. Its own index then overfills its memory, whatever its disk holds.
    late().node_options.memory_bytes = std::max(late().node_options.memory_bytes, kMiB);
  }
};

class LongHistoriesOnASmallDisk : public LongHistoryOnASmallDisk, public ::testing::WithParamInterface<int> {
 protected:
  LongHistoriesOnASmallDisk() : LongHistoryOnASmallDisk(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongHistoriesOnASmallDisk, ::testing::Range(0, 3));

TEST_P(LongHistoriesOnASmallDisk, ItStillCopiesItsOnlyRunningPeer) {
  cluster.node(1).lose_disk(false);
  late().start();
  expect_service_within(15s, 1);
  EXPECT_LE(late().machine.disk().used_bytes(), kDiskBytes);
}

TEST_F(LongHistoryOnASmallDisk, KnownFaultItReplaysIfAllHasChanged) {
  cluster.node(1).lose_disk(false);
  world.run_for(3s);
  world.chaos().force("a long operation pauses", 0);
  write_all();
  world.chaos().force("a long operation pauses", 1);
  late().start();
  const auto serves = [&] {
    EXPECT_LE(late().machine.disk().used_bytes(), kDiskBytes);
    return late().node()->state() == feed::NodeState::kServing;
  };
  const bool in_time = world.run_until(serves, 15s);
  expect_service_within(5min, 0);
  EXPECT_KNOWN_FAULT(!in_time, "its checkpoint must stay, and leaves no room for the new data");
}

TEST_F(LongHistoryOnASmallDisk, KnownFaultOrIfItsPeerHasMergedEverythingSince) {
  cluster.node(1).lose_disk(false);
  world.chaos().force("the store merges early", 1);
  ASSERT_EQ(ask(0, {"SET", "gold", "1"}), "OK");
  world.run_for(5s);
  late().start();
  const bool in_time = world.run_until([&] { return late().node()->state() == feed::NodeState::kServing; }, 15s);
  expect_service_within(5min, 0);
  EXPECT_KNOWN_FAULT(!in_time, "its checkpoint must stay, and the peer can give only a whole copy");
}

TEST_F(LongHistory, ItGoesOnWithItsOwnCopyIfThePeersGoMeanwhile) {
  late().start();
  ASSERT_TRUE(world.run_until([&] { return late().node()->applied() > 0; }, 2s));
  ASSERT_TRUE(world.run_until([&] { return late().node()->machine() == nullptr; }, 10s));
  for (const size_t peer : {0, 1}) cluster.node(peer).crash(false);
  expect_service_within(5min, 0);
}

}  // namespace
}  // namespace lockstep::node
