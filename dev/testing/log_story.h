// The fixture for stories of a whole log, each told with a few seeds. The ledger must stay clean throughout.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/replica/overview.h"
#include "testing/log_cluster.h"
#include "testing/quiet.h"

namespace lockstep::testing {

class LogStory : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { quiet_logs(); }
  void begin(LogCluster::Shape shape = {}) {
    cluster_.emplace(GetParam(), std::move(shape));
    ASSERT_EQ(cluster().init(), Status());
    ASSERT_TRUE(cluster().settles_within(2s));
  }
  void TearDown() override {
    if (cluster_) EXPECT_THAT(cluster().ledger().violations, ::testing::IsEmpty());
  }

  LogCluster& cluster() { return *cluster_; }
  sim::World& world() { return cluster().world(); }
  size_t leader() { return cluster().leader().value(); }
  sim::Machine& replica(size_t i) { return cluster().replica_machine(i % cluster().replicas()); }
  Bytes report() { return log::Overview(cluster().survey()).text(20); }
  bool trusted_within(size_t i, Duration limit) {
    return cluster().poll_until([&] { return cluster().standing(i % cluster().replicas())->trusted; }, limit);
  }
  // A node that runs on can be removed once it says that it does not serve.
  Status remove_running(size_t node, bool force = false) {
    cluster().node(node)->leave_service();
    return cluster().command(log::RemoveNode{fmt::format("node{}:7000", node), force});
  }
  void write_megabytes(size_t count) {
    cluster().load(5ms, 20 * kKiB);
    world().run_for(count * 90ms);
    cluster().load(0ms, 0);
  }

  std::optional<LogCluster> cluster_;
};

}  // namespace lockstep::testing
