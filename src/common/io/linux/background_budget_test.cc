#include "common/io/linux/background_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace lockstep::io {
namespace {

constexpr Duration kLength = 10s;
constexpr Duration kStint = 250us;
constexpr double kSixth = 1.0 / 6;

using Use = BackgroundBudget::Use;
using Charge = std::function<Instant(BackgroundBudget&, const Use&)>;

Charge shared_cores(size_t cores) {
  return [cores](BackgroundBudget& budget, const Use& use) { return budget.charge_processor(use, cores, true); };
}

// The share of the time that each job takes, given its lateness, if it works for `stint` whenever it may.
std::vector<double> shares(const Charge& charge, const std::vector<double>& lateness, Duration stint = kStint) {
  BackgroundBudget budget;
  std::vector<Instant> rest_ends(lateness.size());
  std::vector<double> taken(lateness.size());
  while (std::ranges::min(rest_ends) < Instant(kLength)) {
    const size_t job = std::ranges::min_element(rest_ends) - rest_ends.begin();
    rest_ends[job] = charge(budget, {rest_ends[job], stint, lateness[job]});
    taken[job] += std::chrono::duration<double>(stint) / kLength;
  }
  return taken;
}

TEST(BackgroundBudget, LongerStintsEarnNoMoreTime) {
  for (const Duration stint : {250us, 1500us}) EXPECT_NEAR(shares(shared_cores(1), {0}, stint)[0], kSixth, 0.01);
}

TEST(BackgroundBudget, JobsOnTwoCoresTakeNoMoreTogetherThanOneWould) {
  for (const double share : shares(shared_cores(2), {0, 0, 0})) EXPECT_NEAR(share, kSixth / 3, 0.01);
}

TEST(BackgroundBudget, MoreCoresServeMoreJobsButNoneOfThemFaster) {
  for (const double share : shares(shared_cores(16), {0, 0, 0})) EXPECT_NEAR(share, kSixth, 0.01);
}

TEST(BackgroundBudget, JobsLeaveMostOfTheDiskToColdReads) {
  for (const double share : shares(&BackgroundBudget::charge_disk, {0, 0})) EXPECT_NEAR(share, kSixth, 0.01);
}

TEST(BackgroundBudget, AJobSpeedsUpByDegreesAsItGetsLate) {
  double before = kSixth;
  for (int tenths = 1; tenths <= 10; ++tenths) {
    const double share = shares(shared_cores(2), {tenths / 10.0})[0];
    EXPECT_GT(share, before);
    EXPECT_LT(share, before * 1.6);
    before = share;
  }
  EXPECT_NEAR(before, 1, 0.01);
}

TEST(BackgroundBudget, ALateJobTakesItsTimeFromTheOthersButDoesNotStopThem) {
  const std::vector<double> taken = shares(shared_cores(2), {0.8, 0});
  EXPECT_GT(taken[0], 2 * taken[1]);
  EXPECT_LT(taken[1], kSixth);
  EXPECT_GT(taken[1], 0.01);
}

}  // namespace
}  // namespace lockstep::io
