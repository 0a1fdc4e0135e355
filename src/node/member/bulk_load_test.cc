// Bulk loads on a cluster of many nodes, on simulated time.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"

namespace lockstep::node {
namespace {

class LargeCluster : public ::testing::Test {
 protected:
  static constexpr size_t kNodes = 64;  // numbered from 1

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    while (cluster.nodes().size() <= kNodes) sim::add_node(cluster, 64 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  // Sends one pipeline through each of the first nodes. Returns how many writes were acknowledged.
  size_t load(size_t nodes, size_t writes_each) {
    std::deque<sim::Connection> loaders;
    size_t acknowledged = 0;
    for (size_t node = 1; node <= nodes; ++node) {
      sim::Connection& loader = loaders.emplace_back(cluster, verdict, node);
      for (size_t write = 0; write < writes_each; ++write)
        loader.send({"SET", "k", "1"}, [&](const sim::Answer& answer) { acknowledged += answer.value.text == "OK"; });
    }
    world.run_until([&] { return std::ranges::all_of(loaders, &sim::Connection::idle); }, 1min);
    return acknowledged;
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

// The nodes are slow, so that applying all the pipelines takes longer than a lease, as it does on hundreds of nodes.
TEST_F(LargeCluster, KeepsServingWhileAllItsNodesAreLoadedAtOnce) {
  for (size_t node = 1; node <= kNodes; ++node)
    cluster.node(node).machine.loop().processor().set_costs({.look = 100us});
  EXPECT_EQ(load(kNodes, 1024), kNodes * 1024);
  uint64_t leases_lost = 0;
  for (size_t node = 1; node <= kNodes; ++node) leases_lost += cluster.node(node).figure("leases_lost");
  EXPECT_EQ(leases_lost, 0);
}

TEST_F(LargeCluster, ALoneLoaderSoonHasAThousandWritesInFlight) {
  const auto time_of = [&](size_t writes) {
    const Duration began = world.now();
    EXPECT_EQ(load(1, writes), writes);
    return world.now() - began;
  };
  for (sim::Member& replica : cluster.replicas()) {
    for (sim::Machine& other : world.machines())
      world.network().set_delay(replica.machine.name(), other.name(), {20ms, 20ms});
  }
  world.run_for(1s);
  const Duration one_write = time_of(1);
  EXPECT_LT(time_of(10'000), 20 * one_write);
}

}  // namespace
}  // namespace lockstep::node
