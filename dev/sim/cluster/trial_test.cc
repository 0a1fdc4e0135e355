#include "sim/cluster/trial.h"

#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "testing/known_fault.h"

namespace lockstep::sim {
namespace {

// The wide search over seeds is `make simulate`.
class Simulation : public ::testing::Test {
  void SetUp() override { set_least_severity(Severity::kFatal); }
};

TEST_F(Simulation, KeepsEveryPromiseAndReplaysExactly) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Trial trial = run_trial(seed);
    EXPECT_EQ(trial.broken, "") << "seed " << seed;
    EXPECT_GT(trial.acknowledged, 0);
    EXPECT_EQ(run_trial(seed).fingerprint, trial.fingerprint);
  }
}

// A change to the system may give this seed another story. The journal's node-joins-a-deposed-leader.md has this one.
TEST_F(Simulation, KnownFaultANodeEndsAfterJoiningALeaderThatADuplicateReplicaHasDeposed) {
  EXPECT_KNOWN_FAULT(run_trial(9'203'455).broken.find("has replaced this one") != Bytes::npos,
                     "its earlier start has a later position in the log that goes on");
}

}  // namespace
}  // namespace lockstep::sim
