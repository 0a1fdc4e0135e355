#include "node/storage/store/merge_policy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lockstep::store {
namespace {

constexpr MergeLimits kLimits{
    .garbage_bytes = 500, .newer_index_bytes = 100, .small_run_bytes = 1, .includes_oldest = true};

std::vector<RunWeight> above(size_t count, RunWeight each, std::vector<RunWeight> older) {
  older.insert(older.begin(), count, each);
  return older;
}

TEST(MergePolicy, WaitsForEightRunsOfOneSize) {
  EXPECT_EQ(choose_merge(above(7, {10, 10}, {{1000, 1000}}), kLimits), 0);
  EXPECT_EQ(choose_merge(above(8, {10, 10}, {{1000, 1000}}), kLimits), 8);
}

TEST(MergePolicy, TakesTheOldestRunOnlyIfTheGarbageIsThere) {
  EXPECT_EQ(choose_merge(above(2, {300, 300}, {{1000, 400}}), kLimits), 3);
  EXPECT_EQ(choose_merge(std::vector<RunWeight>{{300, 300}, {600, 20}, {1000, 990}}, kLimits), 2);
}

TEST(MergePolicy, MergesEverythingWhenTheNewerIndexesGrowLarge) {
  EXPECT_EQ(choose_merge(above(2, {10, 10, 50}, {{1000, 1000, 200}}), kLimits), 0);
  EXPECT_EQ(choose_merge(above(3, {10, 10, 50}, {{1000, 1000, 200}}), kLimits), 4);
}

TEST(MergePolicy, MergesDozensOfSmallRunsBeforeALongMergeWouldKeepThem) {
  EXPECT_EQ(choose_merge(above(50, {10, 10}, {{2000, 1400}}), kLimits), 50);
  EXPECT_EQ(choose_merge(above(1, {500, 500}, {{2000, 1400}}), kLimits), 2);
}

TEST(MergePolicy, BoundsTheNumberOfRunsWhateverTheirSizes) {
  std::vector<RunWeight> runs;
  for (uint64_t bytes = 1; runs.size() < 13; bytes *= 2) runs.push_back({bytes, bytes});
  EXPECT_GT(choose_merge(runs, kLimits), 1);

  MergeLimits roomy = kLimits;
  roomy.has_room = true;
  EXPECT_EQ(choose_merge(runs, roomy), 0);
  while (runs.size() < 17) runs.push_back({2 * runs.back().data_bytes, 2 * runs.back().data_bytes});
  EXPECT_GT(choose_merge(runs, roomy), 1);
}

TEST(MergePolicy, LeavesSpillsForTheirCheckpointUnlessTheyAreManyOrTheDiskIsTight) {
  MergeLimits limits{.garbage_bytes = 500, .small_run_bytes = 1, .has_room = true, .are_spills = true};
  EXPECT_EQ(choose_merge(above(40, {10, 9}, {}), limits), 0);
  EXPECT_EQ(choose_merge(above(41, {10, 9}, {}), limits), 41);
  EXPECT_EQ(choose_merge(above(10, {100, 10}, {}), limits), 10) << "for their garbage";
  limits.has_room = false;
  EXPECT_EQ(choose_merge(above(8, {10, 9}, {}), limits), 8);
}

// Follows the policy through a month of a store of 2.4 TB, which takes 15 MB of writes a second and makes a checkpoint
// every ten. Returns the bytes that it writes for each that it takes. A tenth of the records are the active ones.
double write_amplification(double share_of_active) {
  constexpr double kLiveBytes = 2.4e12;
  constexpr double kBatchBytes = 150e6;
  constexpr int kBatches = 30 * 8640;
  const auto distinct = [&](double bytes) {
    const double of_any = bytes * (1 - share_of_active) / kLiveBytes;
    const double of_active = bytes * share_of_active / (kLiveBytes / 10);
    return static_cast<uint64_t>(-kLiveBytes * ((0.9 * std::expm1(-of_any)) + (0.1 * std::expm1(-of_any - of_active))));
  };
  std::vector<double> runs{1e18};  // the bytes of the writes that went into each
  double written = 0;
  for (int batch = 0; batch < kBatches; ++batch) {
    runs.insert(runs.begin(), kBatchBytes);
    written += kBatchBytes;
    std::vector<RunWeight> weights;
    std::vector<double> newer{0};
    uint64_t garbage = 0;
    for (const double run : runs) {
      const uint64_t live = std::min(distinct(newer.back() + run) - distinct(newer.back()), distinct(run));
      garbage += weights.emplace_back(distinct(run), live).data_bytes - live;
      newer.push_back(newer.back() + run);
    }
    const auto limit = static_cast<uint64_t>(kLiveBytes / (is_quiet(distinct(kBatchBytes), garbage) ? 10 : 2));
    const size_t count =
        choose_merge(weights, {limit, UINT64_MAX, kMiB, true, SIZE_MAX, width_for(distinct(newer.back()), 256 * kGiB)});
    if (count == 0) continue;
    runs.erase(runs.begin() + 1, runs.begin() + static_cast<ptrdiff_t>(count));
    written += static_cast<double>(distinct(runs.front() = newer[count]));
  }
  return written / (kBatches * kBatchBytes);
}

TEST(MergePolicy, RewritesTerabytesOnlyAFewTimes) {
  EXPECT_LT(write_amplification(0.9), 4);
  EXPECT_LT(write_amplification(0), 5.5);
}

}  // namespace
}  // namespace lockstep::store
