#include "models/stamps.h"

#include <gtest/gtest.h>

#include <iostream>

namespace lockstep::models {
namespace {

std::string fault_of(StampRule rule, int replicas = 3) {
  const Finding finding = search(rule, replicas);
  std::cout << finding.states << " states\n";
  for (const std::string& step : finding.counterexample) std::cout << "  " << step << '\n';
  return finding.counterexample.empty() ? "" : finding.counterexample.back();
}

TEST(Stamps, AFollowersReadingIsAsSafeAsTheRound) {
  EXPECT_EQ(fault_of(StampRule::kRound), "");
  EXPECT_EQ(fault_of(StampRule::kFollowersReading), "");
  EXPECT_EQ(fault_of(StampRule::kFollowersReading, 5), "");
}

TEST(Stamps, ItMustBeAReplicasAndLaterThanTheWriteAndMakeAMajority) {
  EXPECT_EQ(fault_of(StampRule::kNodesReading), "so it expires early");
  EXPECT_EQ(fault_of(StampRule::kReadingFromBefore), "so it expires early");
  EXPECT_EQ(fault_of(StampRule::kTwoAlwaysSuffice, 5), "so it expires early");
}

TEST(Stamps, NoneCanBeCheckedOnceItIsInTheLog) {
  EXPECT_EQ(fault_of(StampRule::kReplyWaits), "so it expires early");
  EXPECT_EQ(fault_of(StampRule::kOneRefusalWithdraws), "so the nodes differ");
  EXPECT_EQ(fault_of(StampRule::kAllMustRefuse), "so the log waits for a dead replica");
}

}  // namespace
}  // namespace lockstep::models
