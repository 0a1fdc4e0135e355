// A whole node whose disk is nearly full, on simulated time, where no deadline is missed for want of a core.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

uint64_t seed_with_one_node() {
  for (uint64_t seed = 1;; ++seed) {
    sim::World world(seed);
    if (sim::Cluster(world).nodes().size() == 1) return seed;
  }
}

TEST(SmallDisk, APipelineThatRewritesEverythingIsAnsweredWithNoDoubtOrRefusal) {
  constexpr uint64_t kDiskBytes = 32 * kMiB;
  constexpr size_t kValueBytes = 30'000;  // short enough to be one record
  constexpr size_t kKeys = 15 * kMiB / kValueBytes;
  set_least_severity(Severity::kFatal);
  sim::World world(seed_with_one_node());
  sim::Verdict verdict(world);
  sim::Cluster cluster(world);
  cluster.node(0).retire();
  const sim::Member& member = sim::add_node(cluster, 256 * kMiB, kDiskBytes);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));

  sim::Connection connection(cluster, verdict, 1);
  const auto succeeded = [](const sim::Answer& answer) {
    EXPECT_TRUE(answer.kind == sim::Answer::Kind::kReply && !answer.is(resp::Type::kError)) << answer.value.text;
  };
  const auto answered = [&] {
    EXPECT_LE(member.machine.disk().used_bytes(), kDiskBytes);
    return connection.idle();
  };
  for (size_t key = 0; key < kKeys; ++key) {
    connection.send({"SET", std::to_string(key), testing::random_bytes(world.rng(), kValueBytes)}, succeeded);
    ASSERT_TRUE(world.run_until([&] { return connection.idle(); }, 5s));
  }
  for (const char* round : {"a", "b", "c"}) {
    for (size_t key = 0; key < kKeys; ++key) connection.send({"SETRANGE", std::to_string(key), "0", round}, succeeded);
    ASSERT_TRUE(world.run_until(answered, 5s));
  }
  EXPECT_EQ(verdict.text(), "");
}

}  // namespace
}  // namespace lockstep::node
