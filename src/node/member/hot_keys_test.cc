// A node returns, and reads the keys that were hot before it is asked for them.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"

namespace lockstep::node {
namespace {

class AReturningNode : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    world.chaos().force("everything goes cold", 0);
    cluster.node(0).retire();
    sim::add_node(cluster, 256 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    for (const char* kind : {"hot", "cold"}) ask_each("MSET", kind, "value");
    world.run_for(15s);
    node().node()->machine()->ground().cache.evict_all();
    for (int uses = 0; uses < 3; ++uses) ask_each("MGET", "hot");
  }
  void TearDown() override {
    node().start();
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    world.run_for(5s);
    EXPECT_EQ(ask_each("MGET", "hot"), 0);
    EXPECT_GE(ask_each("MGET", "cold"), kKeys / 2);
    EXPECT_EQ(verdict.text(), "");
  }

  // Returns the disk reads that it took.
  uint64_t ask_each(const char* verb, View kind, const char* value = nullptr, size_t through = 1) {
    const uint64_t before = node().figure("disk_reads");
    sim::Connection connection(cluster, verdict, through);
    for (int first = 0; first < kKeys; first += 100) {
      sim::Words words{verb};
      for (int key = first; key < first + 100; ++key) {
        words.push_back(fmt::format("player:{}:{}", kind, key));
        if (value != nullptr) words.emplace_back(value);
      }
      connection.send(words);
      EXPECT_TRUE(world.run_until([&] { return connection.idle(); }, 5s));
    }
    return node().figure("disk_reads") - before;
  }
  sim::Member& node() { return cluster.node(1); }

  static constexpr int kKeys = 2000;
  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

TEST_F(AReturningNode, IsWarmAfterAStop) {
  node().stop();
  ASSERT_TRUE(world.run_until([&] { return !node().machine.running(); }, 15s));
}

// Until the cache is full nothing else has to leave it, so they would be most of the list.
TEST_F(AReturningNode, ReadsNoRecordsThatWereOnlyWrittenThroughAnother) {
  sim::add_node(cluster, 256 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  ask_each("MSET", "loaded", "value", 2);
  world.run_for(1s);
  node().stop();
  ASSERT_TRUE(world.run_until([&] { return !node().machine.running(); }, 15s));
  node().start();
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  world.run_for(5s);
  EXPECT_GE(ask_each("MGET", "loaded"), kKeys / 2);
}

TEST_F(AReturningNode, IsWarmAfterACrash) {
  world.run_for(65s);
  node().crash(true);
}

TEST_F(AReturningNode, IsWarmAfterACrashThoughNoReadHadMissed) {
  ask_each("DEL", "hot");
  world.run_for(65s);
  ask_each("MSET", "hot", "value");
  for (int uses = 0; uses < 3; ++uses) ask_each("MGET", "hot");
  world.run_for(65s);
  node().crash(true);
}

TEST_F(AReturningNode, IsWarmAfterTwoStopsWithFewReadsBetween) {
  for (const bool is_first : {true, false}) {
    node().stop();
    ASSERT_TRUE(world.run_until([&] { return !node().machine.running(); }, 15s));
    if (!is_first) break;
    node().start();
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    world.run_for(5s);
    ask_each("MSET", "new", "value");
    for (int uses = 0; uses < 3; ++uses) ask_each("MGET", "new");
  }
}

}  // namespace
}  // namespace lockstep::node
