#include "node/member/chore.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace lockstep::node {
namespace {

class Chores : public ::testing::Test {
 protected:
  static constexpr size_t kMembers = 3;

  sim::World world{1};
  bool serving = true;
  int proposals = 0;
  Chore chore{world.add_machine("node").env().loop, [this] { return serving && ++proposals > 0; }};
};

TEST_F(Chores, WhoeverDidItLastDoesItOnTime) {
  chore.done(true);
  chore.due_in(1s, kMembers);
  world.run_for(990ms);
  EXPECT_EQ(proposals, 0);
  world.run_for(20ms);
  EXPECT_EQ(proposals, 1);
}

TEST_F(Chores, AnotherNodeStepsInOnlyIfItIsLeftUndone) {
  chore.due_in(1s, kMembers);
  world.run_for(1010ms);
  chore.done(false);
  chore.due_in(1s, kMembers);
  world.run_for(1010ms);
  EXPECT_EQ(proposals, 0);
  world.run_for(200ms);
  EXPECT_EQ(proposals, 1);
}

TEST_F(Chores, ItIsBroughtForwardAndNeverPutOff) {
  chore.due_in(1h, kMembers);
  chore.due_in(1s, kMembers);
  chore.due_in(1h, kMembers);
  world.run_for(2s);
  EXPECT_EQ(proposals, 1);
}

TEST_F(Chores, OneProposalIsInFlightAtATime) {
  chore.try_now();
  chore.done(false);
  chore.try_now();
  EXPECT_EQ(proposals, 1);
  chore.done(true);
  chore.try_now();
  EXPECT_EQ(proposals, 2);
}

TEST_F(Chores, ANodeThatCannotProposeTriesAgain) {
  serving = false;
  chore.try_now();
  world.run_for(1s);
  serving = true;
  world.run_for(1s);
  EXPECT_EQ(proposals, 1);
}

}  // namespace
}  // namespace lockstep::node
