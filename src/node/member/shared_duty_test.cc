#include "node/member/shared_duty.h"

#include <gtest/gtest.h>

#include <list>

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

TEST_F(SharedDuties, FewOfAThousandProposeWhenAnOutageEnds) {
  constexpr size_t kMany = 1000;
  serving = false;
  std::list<SharedDuty> crowd;
  for (size_t i = 0; i < kMany; ++i)
    crowd.emplace_back(world.machine("node").env().loop, [this] { return serving && ++proposals > 0; })
        .due_in(0s, kMany);
  world.run_for(20s);
  serving = true;
  world.run_for(50ms);
  EXPECT_GT(proposals, 0);
  EXPECT_LT(proposals, 50);
}

}  // namespace
}  // namespace lockstep::node
