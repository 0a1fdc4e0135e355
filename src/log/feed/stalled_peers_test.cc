// A node that stalls amid a long message must not hold up the others, on simulated machines.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/log_cluster.h"
#include "testing/quiet.h"
#include "testing/seeds.h"

namespace lockstep::feed {
namespace {

class StalledPeers : public ::testing::Test {
 protected:
  static constexpr size_t kHealthy = 4;

  void SetUp() override {
    testing::quiet_logs();
    ASSERT_TRUE(cluster.init().ok());
    ASSERT_TRUE(cluster.settles_within(3s));
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_THAT(cluster.ledger().violations, ::testing::IsEmpty()); }

  void begin_long_write(size_t node) {
    const auto sent = [&] { return world.network().bytes_sent(cluster.node_machine(node).name()); };
    const uint64_t before = sent();
    ASSERT_TRUE(cluster.node(node)->write(3 * kMiB));
    ASSERT_TRUE(world.run_until([&] { return sent() > before + (400 * kKiB); }, 1s));
  }
  bool healthy_node_writes_within(Duration time) {
    return cluster.node(kHealthy)->write(3 * kMiB) &&
           world.run_until([&] { return cluster.node(kHealthy)->idle(); }, time);
  }

  testing::LogCluster cluster{testing::seeds(1).first, {.replicas = 1, .nodes = 6, .retain_bytes = 128 * kMiB}};
  sim::World& world = cluster.world();
};

TEST_F(StalledPeers, PausedSendersDelayAnotherLongWriteOnlyBriefly) {
  for (const size_t paused : {1, 3}) {
    for (size_t node = 0; node < paused; ++node) {
      begin_long_write(node);
      cluster.node_machine(node).pause();
    }
    EXPECT_TRUE(healthy_node_writes_within(paused == 1 ? 400ms : 1s)) << paused;
    for (size_t node = 0; node < paused; ++node) cluster.node_machine(node).resume();
    ASSERT_TRUE(cluster.settles_within(5s));
  }
}

TEST_F(StalledPeers, SoDoesASlowSenderWhoseOwnWriteStillArrives) {
  world.network().set_delay(cluster.node_machine(0).name(), cluster.replica_machine(0).name(), {100ms, 100ms});
  begin_long_write(0);
  world.run_for(250ms);
  EXPECT_TRUE(healthy_node_writes_within(400ms));
  EXPECT_TRUE(cluster.settles_within(5s));
}

TEST_F(StalledPeers, PausedReadersOfTheLogDelayNoOtherReader) {
  for (size_t node = 0; node < kHealthy; ++node) cluster.node(node)->pause(true);
  testing::ToyNode& reader = *cluster.node(kHealthy + 1);
  reader.pause(true);
  for (int write = 0; write < 24; ++write) ASSERT_TRUE(healthy_node_writes_within(1s));
  for (size_t node = 0; node < kHealthy; ++node) {
    world.network().set_delay(cluster.replica_machine(0).name(), cluster.node_machine(node).name(), {100ms, 100ms});
    cluster.node(node)->pause(false);
  }
  world.run_for(1s);
  for (size_t node = 0; node < kHealthy; ++node) cluster.node_machine(node).pause();
  reader.pause(false);
  EXPECT_TRUE(world.run_until([&] { return reader.applied() >= cluster.node(kHealthy)->applied(); }, 1s));
}

}  // namespace
}  // namespace lockstep::feed
