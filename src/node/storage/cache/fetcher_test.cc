#include "node/storage/cache/fetcher.h"

#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

constexpr Space kSpace = testing::CacheRig::kSpace;

class FetcherTest : public ::testing::Test {
 protected:
  FetcherTest() {
    for (int name = 0; name < 10; ++name) rig_.put(std::to_string(name), "v");
    rig_.go_cold();
    txn_.read_from(&snapshot_.emplace(rig_.cache, nullptr));
  }
  bool wait() {
    ++waits_;
    return rig_.world.run_until([&] { return !hold_.waiting(); }, 1s);
  }
  int count_present() {
    int present = 0;
    for (int name = 0; name < 10; ++name) present += txn_.find(kSpace, std::to_string(name)).exists() ? 1 : 0;
    return present;
  }

  testing::CacheRig rig_{1, kMiB};
  std::optional<RetainedSnapshot> snapshot_;
  Hold hold_{rig_.cache, [] {}};
  Txn txn_{rig_.cache, Txn::Kind::kRetained};
  Fetcher& fetcher_ = txn_.fetcher();
  int waits_ = 0;
};

TEST_F(FetcherTest, RunsOnPastMissesSoThatOneWaitBringsThemAll) {
  txn_.begin({}, &hold_);
  EXPECT_EQ(count_present() + count_present(), 0);
  EXPECT_EQ(fetcher_.misses(), 10);
  txn_.abort_and_wait(hold_);
  ASSERT_TRUE(wait());
  rig_.cache.evict_all();

  txn_.begin({}, &hold_);
  EXPECT_EQ(count_present(), 10);
  EXPECT_FALSE(fetcher_.cold());
  txn_.commit();
}

TEST_F(FetcherTest, SuspendsAtEachMissAndScanIfToldTo) {
  fetcher_.suspend_with([this] { return wait(); });
  txn_.begin({}, &hold_);
  int listed = 0;
  txn_.scan(kSpace, 0, 100, [&](View, View) { ++listed; });
  EXPECT_EQ(listed, 10);
  EXPECT_EQ(count_present(), 10);
  EXPECT_EQ(waits_, 11);
  txn_.commit();
}

TEST_F(FetcherTest, SuspendsWhileReadingAheadOnlyInApply) {
  fetcher_.suspend_with([this] { return wait(); }, Fetcher::Suspends::kWhileReadingAhead);
  for (const bool in_apply : {false, true}) {
    txn_.begin({}, &hold_);
    if (in_apply) fetcher_.set_in_apply();
    fetcher_.set_reads_ahead(true);
    EXPECT_EQ(txn_.find(kSpace, "0").exists(), in_apply);
    EXPECT_EQ(fetcher_.misses_in_apply(), in_apply ? 1 : 0);
    txn_.abort();
  }
}

TEST_F(FetcherTest, GivesUpIfASuspensionIsCalledOff) {
  fetcher_.suspend_with([] { return false; });
  txn_.begin({}, &hold_);
  EXPECT_THROW(txn_.find(kSpace, "0"), OverWorkLimit);
  EXPECT_TRUE(txn_.gave_up() && fetcher_.cold());
  txn_.abort();
}

TEST_F(FetcherTest, ReadsAheadForNothingAndStaysWarm) {
  txn_.begin({});
  EXPECT_TRUE(txn_.read_ahead(kSpace, "0"));
  EXPECT_FALSE(txn_.read_ahead(kSpace, "0"));
  EXPECT_FALSE(txn_.read_ahead(kSpace + 1, "0"));
  EXPECT_EQ(txn_.units() + txn_.bytes(), 0);
  txn_.commit();
  rig_.world.run_for(10ms);
  EXPECT_NE(rig_.cache.peek(store::Key::of(kSpace, "0")), nullptr);
}

}  // namespace
}  // namespace lockstep::cache
