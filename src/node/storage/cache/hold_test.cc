#include "node/storage/cache/hold.h"

#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

constexpr Space kSpace = testing::CacheRig::kSpace;
constexpr size_t kWorkBytes = 9 * kMiB;
constexpr int kJobRecords = 500;
constexpr size_t kValueBytes = 16'000;
constexpr size_t kJobBytes = kJobRecords * kValueBytes;

// There is room for the records of one job, and not for those of two.
class LargeHolds : public ::testing::Test {
 protected:
  LargeHolds() {
    rig_.cache.set_work_bytes(kWorkBytes);
    for (int name = 0; name < 2 * kJobRecords; ++name) rig_.put(std::to_string(name), Bytes(kValueBytes, 'v'));
    rig_.go_cold();
    logged_.make_urgent();
  }
  // Returns whether the run was warm.
  bool run(Hold& hold, int first, int count = kJobRecords) {
    rig_.txn.begin({}, &hold);
    for (int name = first; name < first + count; ++name) rig_.txn.find(kSpace, std::to_string(name));
    const bool is_warm = !rig_.txn.cold();
    is_warm ? rig_.txn.abort() : rig_.txn.abort_and_wait(hold);
    EXPECT_TRUE(rig_.world.run_until([&] { return !hold.waiting(); }, 1s));
    rig_.cache.evict_all();
    return is_warm;
  }

  testing::CacheRig rig_{1, 4 * kMiB};
  Hold other_{rig_.cache, [] {}};
  std::optional<Hold> place_of_logged_{std::in_place, rig_.cache, [] {}};
  Hold& logged_ = *place_of_logged_;
};

TEST_F(LargeHolds, AnotherGivesWayToTheOperationBeingAppliedAndGetsOnAfterwards) {
  EXPECT_FALSE(run(other_, 0));
  EXPECT_GT(rig_.cache.memory_bytes(), kJobBytes);
  EXPECT_FALSE(run(logged_, kJobRecords));
  EXPECT_LT(rig_.cache.memory_bytes(), kJobBytes / 2 * 3);
  EXPECT_TRUE(run(logged_, kJobRecords));

  place_of_logged_.reset();
  EXPECT_FALSE(run(other_, 0));
  EXPECT_TRUE(run(other_, 0));
}

TEST_F(LargeHolds, AnotherKeepsAllWhileBothFit) {
  EXPECT_FALSE(run(other_, 0));
  EXPECT_FALSE(run(logged_, kJobRecords, kJobRecords / 2));
  EXPECT_TRUE(run(other_, 0));
}

TEST_F(LargeHolds, OneThatCannotKeepAllKeepsOnlyWhatItsRunWillUse) {
  rig_.txn.set_prices({.large_jobs = true});
  EXPECT_FALSE(run(logged_, 0, 2 * kJobRecords));
  EXPECT_LT(rig_.cache.memory_bytes(), kWorkBytes / 3 * 2);
  EXPECT_TRUE(run(logged_, 0, kJobRecords / 2));
}

// A hold pins every eighth record of one size, and the others of that size are evicted.
class PinnedSlabs : public ::testing::Test {
 protected:
  static constexpr int kRecords = 12'000;
  static constexpr size_t kBudgetBytes = 32 * kMiB;

  PinnedSlabs() {
    for (int name = 0; name < kRecords; ++name) rig_.put(std::to_string(name), Bytes(2000, 'v'));
    rig_.put("cold", "v");
    rig_.go_cold();
    for (int name = 0; name < kRecords; ++name) rig_.get(std::to_string(name));
    hold_->make_urgent();
    rig_.txn.begin({}, &*hold_);
    for (int name = 0; name < kRecords; name += 8) rig_.txn.find(kSpace, std::to_string(name));
    rig_.txn.find(kSpace, "cold");
    rig_.txn.abort_and_wait(*hold_);
    rig_.cache.evict_all();
    rig_.cache.set_budget(kBudgetBytes);
    rig_.world.run_for(1s);
    EXPECT_GT(rig_.cache.memory_bytes(), 20 * kMiB);
  }

  testing::CacheRig rig_{1, 64 * kMiB};
  std::optional<Hold> hold_{std::in_place, rig_.cache, [] {}};
};

TEST_F(PinnedSlabs, OtherRecordsMakeUpForTheirHoles) {
  for (int name = 0; name < 3000; ++name) rig_.put(fmt::format("large:{}", name), Bytes(10'000, 'v'));
  rig_.world.run_for(1s);
  EXPECT_LT(rig_.cache.memory_bytes(), kBudgetBytes + 7 * kMiB);
}

TEST_F(PinnedSlabs, AreEmptiedOnceThePinsHaveGone) {
  hold_.reset();
  rig_.cache.set_budget(8 * kMiB);
  EXPECT_LT(rig_.cache.memory_bytes(), 9 * kMiB);
}

}  // namespace
}  // namespace lockstep::cache
