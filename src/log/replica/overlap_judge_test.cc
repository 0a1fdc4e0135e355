#include "log/replica/overlap_judge.h"

#include <gtest/gtest.h>

namespace lockstep::log {
namespace {

// How many of 100,000 frames it lets overlap, if they then take that long and else 2 ms. Four in 100 meet a stall.
int overlapped_frames(OverlapJudge& judge, Duration beside_others) {
  int count = 0;
  judge.on_synced(2ms, false);
  for (int frame = 0; frame < 100'000; ++frame) {
    const bool overlaps = judge.allows();
    const Duration stall = frame % 100 < 4 ? 30ms : 0ms;
    judge.on_synced((overlaps ? beside_others : 2ms) + stall, overlaps);
    count += overlaps ? 1 : 0;
  }
  return count;
}

TEST(OverlapJudge, GoesByWhatTheDiskDoesNow) {
  OverlapJudge judge;
  EXPECT_EQ(overlapped_frames(judge, 2300us), 100'000);
  EXPECT_LT(overlapped_frames(judge, 6ms), 500);
  EXPECT_GT(overlapped_frames(judge, 2300us), 95'000);
}

}  // namespace
}  // namespace lockstep::log
