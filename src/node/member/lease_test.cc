#include "node/member/lease.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using feed::NodeState;

constexpr Instant kStart(100s);

TEST(Lease, BeginsOnlyWhenABarrierHasBeenApplied) {
  Lease lease(kStart);
  lease.on_barrier({.number = 1, .asked = kStart, .commit = 10}, kStart + 1ms);
  EXPECT_EQ(lease.on_applied(9), std::nullopt);
  EXPECT_EQ(lease.state(kStart + 2ms), NodeState::kCatchingUp);
  EXPECT_EQ(lease.on_applied(10), 1);
  EXPECT_EQ(lease.state(kStart + 2ms), NodeState::kServing);
}

TEST(Lease, RunsFromTheAskingHoweverLateTheAnswerComes) {
  Lease lease(kStart);
  lease.on_barrier({.number = 1, .asked = kStart, .commit = 10}, kStart + 1800ms);
  lease.on_applied(10);
  EXPECT_EQ(lease.state(kStart + 1800ms), NodeState::kServing);
  EXPECT_EQ(lease.state(kStart + 2s), NodeState::kCutOff);
}

TEST(Lease, ANodeThatHearsTheLogButLagsIsCatchingUp) {
  Lease lease(kStart);
  lease.on_barrier({.number = 1, .asked = kStart, .commit = 10}, kStart);
  lease.on_barrier({.number = 2, .asked = kStart + 1s, .commit = 20}, kStart + 1s);
  EXPECT_EQ(lease.on_applied(15), 1);
  EXPECT_EQ(lease.state(kStart + 2s), NodeState::kCatchingUp);
}

TEST(Lease, BeginsOnceItHasClosedInOrHasTriedForASecond) {
  for (const bool closes_in : {false, true}) {
    Lease lease(kStart);
    for (uint64_t number = 1; number <= 6; ++number) {
      const Instant now = kStart + (number * 250ms);
      lease.on_barrier({.number = number, .asked = now, .commit = 10 * number}, now);
      lease.on_applied(closes_in && number == 3 ? 30 : 10 * (number - 1));
      EXPECT_EQ(lease.state(now), number >= (closes_in ? 3 : 6) ? NodeState::kServing : NodeState::kCatchingUp);
    }
  }
}

TEST(Lease, ALaterBarrierThatAsksLessStandsForTheEarlierOne) {
  Lease lease(kStart);
  lease.on_barrier({.number = 1, .asked = kStart, .commit = 20}, kStart);
  lease.on_barrier({.number = 2, .asked = kStart + 1s, .commit = 15}, kStart + 1s);
  EXPECT_EQ(lease.on_applied(15), 2);
}

TEST(Lease, OnceRevokedItIgnoresBarriersThatWereAskedBefore) {
  Lease lease(kStart);
  lease.on_barrier({.number = 1, .asked = kStart, .commit = 10}, kStart);
  lease.on_applied(10);
  lease.revoke(kStart + 10ms);
  lease.on_barrier({.number = 2, .asked = kStart + 5ms, .commit = 10}, kStart + 20ms);
  EXPECT_EQ(lease.on_applied(10), std::nullopt);
  EXPECT_EQ(lease.state(kStart + 20ms), NodeState::kCatchingUp);
}

TEST(Lease, EndsByTheWallClockIfTheOtherStoodStill) {
  UnixMs wall = 50'000;
  Lease lease(kStart, [&] { return wall; });
  lease.on_barrier({.asked = kStart, .commit = 10, .asked_wall = wall}, kStart);
  lease.on_applied(10);
  ASSERT_EQ(lease.state(kStart), NodeState::kServing);
  wall += 1000;
  EXPECT_GE(lease.log_time_doubt_ms(kStart), 1000);
  wall += 1000;
  EXPECT_NE(lease.state(kStart + 1ms), NodeState::kServing);
  lease.on_barrier({.asked = kStart + 1ms, .commit = 10, .asked_wall = 50'001}, kStart + 2ms);  // it was on its way
  lease.on_applied(10);
  EXPECT_NE(lease.state(kStart + 2ms), NodeState::kServing);
  lease.on_barrier({.asked = kStart + 3ms, .commit = 10, .asked_wall = wall}, kStart + 4ms);
  lease.on_applied(10);
  EXPECT_EQ(lease.state(kStart + 4ms), NodeState::kServing);
}

TEST(Lease, EndsByTheFirstWordOfTheLogIfBothClocksStoodStill) {
  for (const bool entry : {false, true}) {
    Lease lease(kStart);
    lease.on_barrier({.asked = kStart, .commit = 10, .time = 100'000, .present = 100'000}, kStart);
    lease.on_applied(10);
    ASSERT_EQ(lease.state(kStart), NodeState::kServing);
    const feed::Barrier later{.asked = kStart + 1ms, .commit = 20, .time = 102'000, .present = 102'000};
    entry ? lease.on_entry(102'000) : lease.on_barrier(later, kStart + 2ms);
    EXPECT_EQ(lease.state(kStart + 2ms), NodeState::kCatchingUp);
    lease.on_barrier(later, kStart + 2ms);
    lease.on_applied(20);
    EXPECT_EQ(lease.state(kStart + 2ms), NodeState::kServing);
  }
}

TEST(Lease, LogTimeGoesOnFromTheLastBarrier) {
  Lease lease(kStart);
  EXPECT_EQ(lease.log_time(kStart), 0);
  lease.on_barrier({.number = 1, .asked = kStart, .time = 5000}, kStart + 10ms);
  EXPECT_EQ(lease.log_time(kStart + 110ms), 5100);
  EXPECT_GT(lease.log_time_doubt_ms(kStart + 10ms),
            10);  // the answer may have been given at any time in its round trip
}

TEST(Lease, DoubtCoversAnEntryThatHoldsTheTimeBack) {
  Lease lease(kStart);
  lease.on_barrier({.asked = kStart, .time = 100'000, .present = 160'000}, kStart);
  EXPECT_GE(lease.log_time(kStart) + lease.log_time_doubt_ms(kStart), 160'000);
  lease.on_barrier({.asked = kStart + 1s, .time = 161'000, .present = 161'000}, kStart + 1s);
  EXPECT_LT(lease.log_time_doubt_ms(kStart + 1s), 10);
}

TEST(Lease, DoubtCoversAClockThatRunsSlow) {
  Lease lease(kStart);
  lease.on_barrier({.asked = kStart, .time = 100'000}, kStart);
  const Instant now = kStart + 1710ms;  // 1,800 ms by a clock that is a twentieth slow
  EXPECT_GE(lease.log_time(now) + lease.log_time_doubt_ms(now), 101'800);
}

}  // namespace
}  // namespace lockstep::node
