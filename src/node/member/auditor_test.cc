#include "node/member/auditor.h"

#include <gtest/gtest.h>

#include "node/member/options.h"

namespace lockstep::node {
namespace {

TEST(Auditor, GoesThroughDataOfAnySizeInADay) {
  for (const uint64_t stored : {kMiB, 3 * kGiB, 200 * kGiB, 3072 * kGiB}) {
    EXPECT_LE(stored / Auditor::range_bytes(stored, 2) * Options().audit_interval, 24h) << stored;
  }
}

TEST(Auditor, KeepsTheOldReleasesRangesUntilAllNodesAreNew) {
  EXPECT_EQ(Auditor::range_bytes(3072 * kGiB, 1), 16 * kMiB);
}

}  // namespace
}  // namespace lockstep::node
