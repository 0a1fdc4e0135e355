#include "sim/cluster/trial.h"

#include <gtest/gtest.h>

#include "common/base/logging.h"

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

}  // namespace
}  // namespace lockstep::sim
