#include "models/recovery.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <iostream>
#include <sstream>

namespace lockstep::models {
namespace {

using testing::IsEmpty;

// The rule in force is searched within these bounds too, so its test could find each mistake below.
constexpr Bounds kThree{.replicas = 3, .nodes = 2, .entries = 3, .restarts = 2};
constexpr Bounds kOneNode{.replicas = 3, .nodes = 1, .entries = 3, .restarts = 2};

std::vector<std::string> counterexample(Rule rule, Bounds bounds) {
  const Finding finding = search(rule, bounds);
  std::cout << finding.states << " states\n";
  for (const std::string& step : finding.counterexample) std::cout << "  " << step << '\n';
  return finding.counterexample;
}

// MODEL_BOUNDS="REPLICAS NODES ENTRIES RESTARTS [ORDERS [TWIN]]" searches further.
TEST(Recovery, LosesNothingWheneverNodesAreDropped) {
  Bounds bounds = kThree;
  if (const char* given = std::getenv("MODEL_BOUNDS")) {
    std::istringstream words(given);
    ASSERT_TRUE(words >> bounds.replicas >> bounds.nodes >> bounds.entries >> bounds.restarts);
    words >> bounds.orders >> bounds.twin;
    ASSERT_TRUE(bounds.replicas > 0 && bounds.replicas <= 5 && bounds.nodes <= 3 && bounds.entries <= 7);
  }
  EXPECT_THAT(counterexample(Rule::kEveryMember, bounds), IsEmpty());
}

TEST(Recovery, NorWithFiveReplicas) {
  EXPECT_THAT(counterexample(Rule::kEveryMember, {.replicas = 5, .entries = 2, .restarts = 2}), IsEmpty());
}

TEST(Recovery, NorWithTwoProcessesAtOneAddressIfPromisesOutlastRestarts) {
  constexpr Bounds kTwin{.replicas = 3, .nodes = 1, .entries = 3, .restarts = 2, .twin = true};
  EXPECT_THAT(counterexample(Rule::kEveryMember, kTwin), IsEmpty());
  EXPECT_FALSE(counterexample(Rule::kPromiseOnlyInMemory, kTwin).empty());
  EXPECT_FALSE(counterexample(Rule::kLostPromiseGoesUnnoticed, kTwin).empty());
}

TEST(Recovery, WhatFollowsAnOrderStandsOnlyIfItsEpochPassesTheForgottenOnes) {
  constexpr Bounds kOrders{.replicas = 3, .nodes = 1, .entries = 3, .restarts = 2, .orders = 2};
  EXPECT_THAT(counterexample(Rule::kEveryMember, kOrders), IsEmpty());
  EXPECT_FALSE(counterexample(Rule::kOrdersStepFromKnownEpochs, kOrders).empty());
}

TEST(Recovery, EachPlantedMistakeIsFound) {
  for (const Rule rule : {Rule::kDropCountsOnceCommitted, Rule::kDroppedNodeServesOn, Rule::kReturnNeedsNoAdmission,
                          Rule::kWitnessesHeedOldEpochs}) {
    EXPECT_FALSE(counterexample(rule, kThree).empty()) << static_cast<int>(rule);
  }
}

TEST(Recovery, TheSimpleWaysToDoWithoutWitnessesLoseWrites) {
  EXPECT_FALSE(counterexample(Rule::kMostMembers, {.nodes = 3, .entries = 2}).empty());
  for (const Rule rule :
       {Rule::kTrustedCandidate, Rule::kExclusionCommitted, Rule::kExclusionSeen, Rule::kFarewellAlone}) {
    EXPECT_FALSE(counterexample(rule, kOneNode).empty()) << static_cast<int>(rule);
  }
}

TEST(Recovery, TheirStrictFormsDoNot) {
  EXPECT_THAT(counterexample(Rule::kExclusionStrict, kOneNode), IsEmpty());
  EXPECT_THAT(counterexample(Rule::kFarewell, kOneNode), IsEmpty());
}

}  // namespace
}  // namespace lockstep::models
