#include "node/member/throttle.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

class Throttling : public ::testing::Test {
 protected:
  // One period, of which applying took `busy`. Returns whether the node tells the others to wait.
  bool pass(Duration lag, Duration busy = 0ms) {
    sample = {sample.now + Throttle::kPeriod, lag, sample.busy + busy};
    return throttle.sample(sample);
  }
  void strain(size_t nodes, size_t members) {
    for (size_t node = 1; node <= nodes; ++node) throttle.on_strain(sample.now, node, false, members);
  }
  void work_hard() {
    for (int period = 0; period < 25; ++period) pass(0ms, Throttle::kPeriod);
  }

  Throttle throttle;
  Throttle::Sample sample;
};

TEST_F(Throttling, AGrowingLagIsToldUntilItHasEased) {
  EXPECT_FALSE(pass(160ms));
  EXPECT_FALSE(pass(180ms));
  EXPECT_TRUE(pass(200ms));
  EXPECT_TRUE(pass(120ms));
  EXPECT_FALSE(pass(90ms));
}

TEST_F(Throttling, InACrowdThatLagsEachTellsOfItOnlyOftenEnoughToBeCounted) {
  for (const Duration lag : {160ms, 180ms, 200ms}) pass(lag);
  const auto told_in_a_second = [&](size_t others) {
    int told = 0;
    for (Duration time{0}; time < 1s; time += Throttle::kPeriod) {
      strain(others, 1000);
      told += pass(200ms) ? 1 : 0;
    }
    return told;
  };
  EXPECT_EQ(told_in_a_second(11), 25);
  EXPECT_EQ(told_in_a_second(999), 3);
  EXPECT_EQ(told_in_a_second(0), 25);
}

TEST_F(Throttling, ALagThatShrinksHoldsNobodyBack) {
  for (Duration lag = 1s; lag > 0s; lag -= 50ms) EXPECT_FALSE(pass(lag));
}

TEST_F(Throttling, OnlyABusyNodeWaitsForOthers) {
  pass(0ms);
  strain(2, 3);
  EXPECT_FALSE(throttle.holds(sample.now));
  work_hard();
  strain(2, 3);
  EXPECT_TRUE(throttle.holds(sample.now));
  EXPECT_FALSE(throttle.holds(sample.now + 200ms));
}

TEST_F(Throttling, ANodeThatIsBeingLoadedInBulkWaitsThoughItIsNotBusy) {
  for (int period = 0; period < 25; ++period) {
    sample = {.now = sample.now + Throttle::kPeriod, .pressing = true};
    throttle.sample(sample);
  }
  strain(2, 3);
  EXPECT_TRUE(throttle.holds(sample.now));
}

TEST_F(Throttling, ACrowdWaitsOnAnIdleNodeTooButNotForLong) {
  for (int period = 0; period < 35; ++period) {
    pass(0ms);
    strain(2, 3);
    EXPECT_EQ(throttle.holds_a_crowd(sample.now), period * Throttle::kPeriod < 1s) << period;
    EXPECT_FALSE(throttle.holds(sample.now));
  }
}

TEST_F(Throttling, ANodeThatNeverCatchesUpIsNotWaitedForLong) {
  work_hard();
  for (int period = 0; period < 35; ++period) {
    strain(2, 3);
    pass(0ms);
  }
  EXPECT_FALSE(throttle.holds(sample.now));
}

TEST_F(Throttling, WritesWaitOnlyForOverAThirdOfTheNodes) {
  work_hard();
  strain(1, 3);
  strain(4, 12);
  EXPECT_FALSE(throttle.holds(sample.now));
  strain(5, 12);
  EXPECT_TRUE(throttle.holds(sample.now));
}

TEST_F(Throttling, NodesThatAreOutAsTooSlowCountButHoldNobodyByThemselves) {
  work_hard();
  for (const feed::Incarnation node : {4, 5}) throttle.on_too_slow(sample.now, node);
  EXPECT_FALSE(throttle.holds_a_crowd(sample.now));
  strain(1, 5);
  EXPECT_TRUE(throttle.holds(sample.now));
}

TEST_F(Throttling, ForOneThatIsALittleSlowerOnlyCostlyWritesAndLoadsWait) {
  work_hard();
  throttle.on_strain(sample.now, 1, false, 3, Speeds::Verdict::kALittleSlower);
  EXPECT_TRUE(throttle.holds_costly_writes(sample.now));
  EXPECT_FALSE(throttle.holds(sample.now));
  EXPECT_FALSE(throttle.holds_a_load(sample.now));
  throttle.sample({.now = sample.now, .busy = sample.busy, .loaded = true});
  for (int period = 0; period < 100; ++period) {
    throttle.on_strain(sample.now, 1, false, 3, Speeds::Verdict::kALittleSlower);
    pass(0ms);
    ASSERT_TRUE(throttle.holds_a_load(sample.now));
  }
  EXPECT_FALSE(throttle.holds_a_load(sample.now + 200ms));
}

TEST_F(Throttling, NothingWaitsForOneThatIsFarSlower) {
  throttle.sample({.now = sample.now, .loaded = true});
  throttle.on_strain(sample.now, 1, false, 3, Speeds::Verdict::kFarSlower);
  EXPECT_FALSE(throttle.holds_a_crowd(sample.now));
  EXPECT_FALSE(throttle.holds_a_load(sample.now));
}

TEST_F(Throttling, ACrowdWaitsForAStragglerForLittleOfTheTime) {
  Duration held{0};
  for (Duration time{0}; time < 10min; time += Throttle::kPeriod) {
    pass(0ms, Throttle::kPeriod);
    if (time % 1s < 800ms) strain(1, 3);
    if (throttle.holds_a_crowd(sample.now)) held += Throttle::kPeriod;
  }
  EXPECT_GT(held, 3s);
  EXPECT_LT(held, 40s);
}

}  // namespace
}  // namespace lockstep::node
