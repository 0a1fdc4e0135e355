#include "log/feed/trim_gate.h"

#include <gtest/gtest.h>

namespace lockstep::feed {
namespace {

TrimGate counted_at(Position commit) {
  TrimGate gate;
  gate.on_checkpoint(5);
  gate.on_reported(1);
  gate.on_answer(1, commit);
  return gate;
}

TEST(TrimGate, OpensAtTheAnswerToTheBarrierThatCarriedACheckpoint) {
  TrimGate gate;
  EXPECT_FALSE(gate.has_news());
  EXPECT_EQ(gate.checkpoint_wanted(20), 20);
  gate.on_checkpoint(20);
  ASSERT_TRUE(gate.has_news());
  gate.on_reported(7);
  gate.on_answer(6, 21);
  EXPECT_FALSE(gate.admits(100));
  gate.on_answer(7, 30);
  EXPECT_EQ(gate.checkpoint_wanted(20), 30);
  EXPECT_FALSE(gate.admits(29));
  EXPECT_TRUE(gate.admits(30));
}

TEST(TrimGate, ReportsAgainWhatMayHaveBeenLost) {
  TrimGate gate;
  gate.on_checkpoint(20);
  gate.on_reported(7);
  gate.on_asks_lost();
  gate.on_answer(8, 30);
  EXPECT_FALSE(gate.admits(30));
  EXPECT_TRUE(gate.has_news());
}

TEST(TrimGate, ACopyThatIsMadeAgainMustReachWhatWasReportedOfTheLast) {
  TrimGate gate = counted_at(30);
  gate.on_checkpoint(90);
  gate.on_checkpoint(0);
  EXPECT_EQ(gate.checkpoint_wanted(20), 90);
  EXPECT_FALSE(gate.admits(89));
  EXPECT_TRUE(gate.admits(90));
}

TEST(TrimGate, ARecoveryVoidsOnlyABarrierThatWasNotReached) {
  TrimGate waiting = counted_at(30);
  EXPECT_TRUE(waiting.on_epoch(2));
  EXPECT_FALSE(waiting.admits(30));
  TrimGate open = counted_at(30);
  open.on_checkpoint(30);
  EXPECT_FALSE(open.on_epoch(2));
  EXPECT_TRUE(open.admits(30));
}

}  // namespace
}  // namespace lockstep::feed
