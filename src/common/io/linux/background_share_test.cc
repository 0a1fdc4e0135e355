#include "common/io/linux/background_share.h"

#include <gtest/gtest.h>

#include <vector>

namespace lockstep::io {
namespace {

// The cores that so many jobs take together, if each works for `stint` whenever it may.
double cores_taken(size_t jobs, Duration stint, size_t cores) {
  constexpr Duration kLength = 10s;
  BackgroundShare share;
  std::vector<Instant> rest_ends(jobs);
  Duration worked{0};
  while (std::ranges::min(rest_ends) < Instant(kLength)) {
    Instant& first = *std::ranges::min_element(rest_ends);
    first = share.end_of_rest(first + stint, stint, cores);
    worked += stint;
  }
  return std::chrono::duration<double>(worked) / kLength;
}

constexpr double kPart = 1.0 / BackgroundShare::kParts;

TEST(BackgroundShare, LongerStintsEarnNoMoreTime) {
  for (const Duration stint : {250us, 1500us}) EXPECT_NEAR(cores_taken(1, stint, 1), kPart, 0.01);
}

TEST(BackgroundShare, JobsOnOneCoreTakeNoMoreThanOneWould) { EXPECT_NEAR(cores_taken(3, 250us, 1), kPart, 0.01); }

TEST(BackgroundShare, MoreCoresServeMoreJobsButNoneOfThemFaster) {
  EXPECT_NEAR(cores_taken(1, 250us, 8), kPart, 0.01);
  EXPECT_NEAR(cores_taken(3, 250us, 2), 2 * kPart, 0.01);
  EXPECT_NEAR(cores_taken(3, 250us, 8), 3 * kPart, 0.01);
}

// The part of a core that one job takes while the loops sleep once in each `period`.
double taken_between_sleeps(Duration period) {
  constexpr Duration kLength = 10s;
  constexpr Duration kStint = 250us;
  BackgroundShare share;
  Duration worked{0};
  Instant began;
  Instant end;
  for (Instant now; now < Instant(kLength); now += kStint) {
    if (now.time_since_epoch() % period == 0us) share.on_idle(now);
    if (now < end || share.extends_rest(now, began, end)) continue;
    worked += kStint;
    began = now + kStint;
    end = share.end_of_rest(began, kStint, 2);
  }
  return std::chrono::duration<double>(worked) / kLength;
}

TEST(BackgroundShare, JobsKeepTheirShareWhileTheLoopsKeepUp) { EXPECT_NEAR(taken_between_sleeps(1ms), kPart, 0.01); }

TEST(BackgroundShare, BurstsSlowAJobButDoNotStopIt) { EXPECT_NEAR(taken_between_sleeps(100ms), kPart / 4, 0.01); }

TEST(BackgroundShare, JobsKeepTheirShareInALastingOverload) { EXPECT_NEAR(taken_between_sleeps(10s), kPart, 0.01); }

}  // namespace
}  // namespace lockstep::io
