// A long write that glances at records, and waits for those in mid-run.
#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

constexpr Space kSpace = testing::CacheRig::kSpace;

class Glance : public ::testing::Test {
 protected:
  Glance() {
    for (int index = 0; index < 100; ++index) rig_.put(std::to_string(index), Bytes(1000, 'v'));
    rig_.go_cold();
    txn_.read_from(&snapshot_.emplace(rig_.cache, nullptr));
    hold_.make_urgent();
  }

  void begin() {
    txn_.begin({}, &hold_);
    txn_.fingerprint_into(fingerprint_);
  }
  bool wait() {
    return rig_.world.run_until([&] { return !hold_.waiting(); }, 1s);
  }
  void pause_at_next_charge() {
    txn_.pause_with([this] { return rig_.world.run_for(1ms), true; });
    txn_.charge(512);
  }

  testing::CacheRig rig_{1, kMiB};
  std::optional<RetainedSnapshot> snapshot_;
  Hold hold_{rig_.cache, [] {}};
  Txn txn_{rig_.cache, Txn::Kind::kRetained};
  uint64_t fingerprint_ = 0;
};

// Or its node would count more work than the others, and might alone take the write for too large.
TEST_F(Glance, ThatIsChargedLeavesTheRunColdEvenIfTheRecordArrivesMeanwhile) {
  begin();
  txn_.read_ahead(kSpace, "0");
  pause_at_next_charge();
  const uint64_t units = txn_.units();
  EXPECT_EQ(txn_.glance(kSpace, "0").size(), 1000);
  EXPECT_TRUE(txn_.cold() || txn_.units() == units);
  txn_.abort();
}

// Or a preflight would end at the work limit before its write does, with a plan that the write can only leave.
TEST_F(Glance, IsListedOnceInAFootprintAndStillCostsNothing) {
  rig_.get("0");
  begin();
  Footprint footprint;
  txn_.note_into(footprint);
  txn_.glance(kSpace, "0");
  EXPECT_TRUE(txn_.peek(store::Key::of(kSpace, "0")));
  EXPECT_EQ(txn_.units() + txn_.bytes() + txn_.records_met(), 0);
  txn_.abort();
  Footprint expected;
  expected.add(store::Key::of(kSpace, "0"));
  EXPECT_EQ(footprint.take(), expected.take());
}

TEST_F(Glance, AtAMissThatHasArrivedAndLeftAgainStartsAReadThatEnds) {
  begin();
  txn_.find(kSpace, "0");
  txn_.find(kSpace, "1");
  rig_.world.run_for(1ms);
  rig_.cache.evict_all();
  txn_.glance(kSpace, "1");
  txn_.abort_and_wait(hold_);
  EXPECT_TRUE(wait());
}

TEST_F(Glance, ThatWaitsKeepsWhatTheRunBeforeFound) {
  txn_.fetcher().suspend_with([this] { return wait() && (rig_.cache.evict_all(), true); },
                              Fetcher::Suspends::kWhileReadingAhead);
  for (const int run : {0, 1}) {
    begin();
    txn_.fetcher().set_reads_ahead(true);
    txn_.read_ahead(kSpace, "0");
    EXPECT_EQ(txn_.glance(kSpace, "0").size(), 1000);
    txn_.fetcher().set_reads_ahead(false);
    for (int index = 1; index < 100; ++index) txn_.find(kSpace, std::to_string(index));
    EXPECT_EQ(txn_.cold(), run == 0);
    txn_.cold() ? txn_.abort_and_wait(hold_) : txn_.abort();
    ASSERT_TRUE(wait());
    rig_.cache.evict_all();
  }
}

}  // namespace
}  // namespace lockstep::cache
