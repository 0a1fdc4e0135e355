#include "node/machine/replay_limit.h"

#include <gtest/gtest.h>

namespace lockstep::machine {
namespace {

TEST(ReplayLimit, ANodeThatIsBusyWithOrdinaryWritesWaitsForTheNextAudit) {
  EXPECT_FALSE(ReplayLimit().is_passed({.operations = 500'000, .busy = 7s}));
  EXPECT_FALSE(ReplayLimit().is_passed({.operations = 1'000'000, .busy = 9s}));
}

TEST(ReplayLimit, CostlyWritesPassIt) {
  EXPECT_FALSE(ReplayLimit().is_passed({.operations = 5000, .busy = 4900ms}));
  EXPECT_TRUE(ReplayLimit().is_passed({.operations = 5000, .busy = 5100ms}));
}

TEST(ReplayLimit, SoDoVeryManyCheapOnes) {
  EXPECT_TRUE(ReplayLimit().is_passed({.operations = 1'600'000, .busy = 2s}));
}

TEST(ReplayLimit, ItCountsFromTheLastCheckpoint) {
  ReplayLimit limit;
  limit.on_checkpoint({.operations = 9'000'000, .busy = 10s});
  EXPECT_FALSE(limit.is_passed({.operations = 9'001'000, .busy = 14s}));
  EXPECT_TRUE(limit.is_passed({.operations = 9'001'000, .busy = 16s}));
}

}  // namespace
}  // namespace lockstep::machine
