#include "node/storage/store/merge_policy.h"

#include <gtest/gtest.h>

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
}

}  // namespace
}  // namespace lockstep::store
