#include "node/member/pacer.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

class Pacing : public ::testing::Test {
 protected:
  // One period, of which applying took `busy`. Returns whether the node tells the others to wait.
  bool pass(Duration lag, Duration busy = 0ms) {
    sample = {sample.now + Pacer::kPeriod, lag, sample.busy + busy};
    return pacer.sample(sample);
  }
  void work_hard() {
    for (int period = 0; period < 25; ++period) pass(0ms, Pacer::kPeriod);
  }

  Pacer pacer;
  Pacer::Sample sample;
};

TEST_F(Pacing, AGrowingLagIsToldUntilItHasEased) {
  EXPECT_FALSE(pass(160ms));
  EXPECT_FALSE(pass(180ms));
  EXPECT_TRUE(pass(200ms));
  EXPECT_TRUE(pass(120ms));
  EXPECT_FALSE(pass(90ms));
}

TEST_F(Pacing, ALagThatShrinksHoldsNobodyBack) {
  for (Duration lag = 1s; lag > 0s; lag -= 50ms) EXPECT_FALSE(pass(lag));
}

TEST_F(Pacing, OnlyABusyNodeWaitsForAnother) {
  pass(0ms);
  pacer.on_strain(sample.now);
  EXPECT_FALSE(pacer.holds(sample.now));
  work_hard();
  pacer.on_strain(sample.now);
  EXPECT_TRUE(pacer.holds(sample.now));
  EXPECT_FALSE(pacer.holds(sample.now + 200ms));
}

TEST_F(Pacing, ANodeThatIsBeingLoadedInBulkWaitsThoughItIsNotBusy) {
  for (int period = 0; period < 25; ++period) {
    sample = {.now = sample.now + Pacer::kPeriod, .pressing = true};
    pacer.sample(sample);
  }
  pacer.on_strain(sample.now);
  EXPECT_TRUE(pacer.holds(sample.now));
}

TEST_F(Pacing, ACrowdWaitsOnAnIdleNodeTooButNotForLong) {
  for (int period = 0; period < 35; ++period) {
    pass(0ms);
    pacer.on_strain(sample.now);
    EXPECT_EQ(pacer.holds_a_crowd(sample.now), period * Pacer::kPeriod < 1s) << period;
    EXPECT_FALSE(pacer.holds(sample.now));
  }
}

TEST_F(Pacing, ANodeThatNeverCatchesUpIsNotWaitedForLong) {
  work_hard();
  for (int period = 0; period < 35; ++period) {
    pacer.on_strain(sample.now);
    pass(0ms);
  }
  EXPECT_FALSE(pacer.holds(sample.now));
}

}  // namespace
}  // namespace lockstep::node
