#include "node/member/speeds.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using enum Speeds::Verdict;

// An operation takes this node a millisecond.
class Comparing : public ::testing::Test {
 protected:
  static constexpr Duration kPeriod = 40ms;

  // Returns the last verdict. `own` and `other` are the operations that each applies in a period.
  Speeds::Verdict pass(Duration time, int own, int other) {
    Speeds::Verdict verdict = kUnknown;
    for (const Instant end = now + time; now < end; now += kPeriod) {
      own_applied += own;
      others_applied += other;
      speeds.sample(now, own_applied, 1ms * own_applied);
      verdict = speeds.judge(1, others_applied, now.time_since_epoch() / 1ms);
    }
    return verdict;
  }

  Speeds speeds;
  Instant now{1h};
  keyspace::Version own_applied = 0;
  keyspace::Version others_applied = 0;
};

TEST_F(Comparing, TakesAMomentAndThenFollowsAChange) {
  EXPECT_EQ(pass(120ms, 40, 28), kUnknown);
  EXPECT_EQ(pass(240ms, 40, 28), kALittleSlower);
  EXPECT_EQ(pass(1s, 40, 13), kFarSlower);
  EXPECT_EQ(pass(1s, 0, 28), kALittleSlower);
}

TEST_F(Comparing, ANodeThatLagsUnderALightLoadIsFarSlower) { EXPECT_EQ(pass(1s, 10, 9), kFarSlower); }

TEST_F(Comparing, OneThatWouldNeedOverASecondToCatchUpIsNotWaitedFor) {
  EXPECT_EQ(pass(2s, 40, 28), kALittleSlower);
  EXPECT_EQ(pass(1s, 40, 28), kUnknown);
}

TEST_F(Comparing, NothingIsKnownOfOneInALongOperation) {
  ASSERT_EQ(pass(1s, 40, 28), kALittleSlower);
  EXPECT_EQ(pass(400ms, 1, 0), kUnknown);
}

TEST_F(Comparing, ATimeInWhichItDidNotLagDoesNotCount) {
  ASSERT_EQ(pass(1s, 40, 28), kALittleSlower);
  now += 2s;
  others_applied = own_applied;
  EXPECT_EQ(pass(120ms, 40, 28), kALittleSlower);
}

}  // namespace
}  // namespace lockstep::node
