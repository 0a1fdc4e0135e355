#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"

namespace lockstep::node {
namespace {

constexpr int kLinks = 3000;

uint64_t seed_with_one_roomy_node() {
  for (uint64_t seed = 1;; ++seed) {
    sim::World world(seed);
    sim::Cluster cluster(world);
    if (cluster.nodes().size() != 1 || !world.run_until([&] { return cluster.healthy(); }, 15s)) continue;
    if (cluster.leader()->replica()->standing(false).retain_bytes < 4 * kMiB) continue;  // it would ask for checkpoints
    if (cluster.node(0).node()->least_memory_bytes() >= 64 * kMiB) return seed;
  }
}

class Preloading : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override { ASSERT_TRUE(heals()); }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  bool heals() {
    return world.run_until([&] { return cluster.healthy(); }, 15s);
  }
  Bytes ask(const sim::Words& words, int times = 1) {
    sim::Connection connection(cluster, verdict, 0);
    Bytes text;
    while (times-- > 0) connection.send(words, [&](const sim::Answer& answer) { text = answer.value.text; });
    world.run_until([&] { return connection.idle(); }, 10s);
    return text;
  }

  void lose_power_after(int keys, const Bytes& script) {
    for (int first = 0; first <= keys; first += 1000)
      ask({"EVAL", "for i = ARGV[1], ARGV[1] + 999 do redis.call('SET', i + 0, i + 1) end", "0",
           std::to_string(first)});
    const Position filled = member.node()->applied();
    ASSERT_TRUE(world.run_until([&] { return member.checkpoint() >= filled; }, 5s));

    const Position checkpoint = member.checkpoint();
    ask({"EVAL", script, "0"}, kLinks);
    ASSERT_EQ(member.checkpoint(), checkpoint);
    member.crash(true);
    member.machine.disk().timing().read = {10ms, 10ms};
    member.start();
  }

  sim::World world{seed_with_one_roomy_node()};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  sim::Member& member = cluster.node(0);
};

TEST_F(Preloading, WorkThatWasHotIsAppliedAgainInTimeOnASlowDisk) {
  lose_power_after(kLinks, "redis.call('SET', 'at', redis.call('GETSET', redis.call('GET', 'at') or 0, 'passed'))");
  ASSERT_TRUE(heals());
  EXPECT_EQ(ask({"GET", "at"}), std::to_string(kLinks));
  EXPECT_EQ(ask({"GET", "1"}), "passed");
}

TEST_F(Preloading, DrawsDoNotWaitForListingsThatItHasMadeNeedless) {
  lose_power_after(20'000, "redis.call('INCR', redis.call('RANDOMKEY'))");
  EXPECT_TRUE(world.run_until([&] { return cluster.healthy(); }, 4s));
}

// Each listing has been asked for before its operation's turn, so none of these waits counts as a stall.
TEST_F(Preloading, BeginsAlsoIfAllThatApplyWaitsForWasForeseen) {
  lose_power_after(20'000, "redis.call('SET', 'drawn', redis.call('RANDOMKEY'))");
  EXPECT_TRUE(world.run_until([&] { return cluster.healthy(); }, 4s));
}

}  // namespace
}  // namespace lockstep::node
