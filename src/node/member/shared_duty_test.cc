#include "node/member/shared_duty.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace lockstep::node {
namespace {

class SharedDuties : public ::testing::Test {
 protected:
  static constexpr size_t kMembers = 3;

  sim::World world{1};
  bool serving = true;
  int proposals = 0;
  SharedDuty duty{world.add_machine("node").env().loop, [this] { return serving && ++proposals > 0; }};
};

TEST_F(SharedDuties, WhoeverDidItLastDoesItOnTime) {
  duty.done(true);
  duty.due_in(1s, kMembers);
  world.run_for(990ms);
  EXPECT_EQ(proposals, 0);
  world.run_for(20ms);
  EXPECT_EQ(proposals, 1);
}

TEST_F(SharedDuties, AnotherNodeStepsInOnlyIfItIsLeftUndone) {
  duty.due_in(1s, kMembers);
  world.run_for(1010ms);
  duty.done(false);
  duty.due_in(1s, kMembers);
  world.run_for(1010ms);
  EXPECT_EQ(proposals, 0);
  world.run_for(200ms);
  EXPECT_EQ(proposals, 1);
}

TEST_F(SharedDuties, ItIsBroughtForwardAndNeverPutOff) {
  duty.due_in(1h, kMembers);
  duty.due_in(1s, kMembers);
  duty.due_in(1h, kMembers);
  world.run_for(2s);
  EXPECT_EQ(proposals, 1);
}

TEST_F(SharedDuties, OneProposalIsInFlightAtATime) {
  duty.try_now();
  duty.done(false);
  duty.try_now();
  EXPECT_EQ(proposals, 1);
  duty.done(true);
  duty.try_now();
  EXPECT_EQ(proposals, 2);
}

TEST_F(SharedDuties, ANodeThatCannotProposeTriesAgain) {
  serving = false;
  duty.try_now();
  world.run_for(1s);
  serving = true;
  world.run_for(1s);
  EXPECT_EQ(proposals, 1);
}

}  // namespace
}  // namespace lockstep::node
