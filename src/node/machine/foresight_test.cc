#include "node/machine/foresight.h"

#include <gtest/gtest.h>

#include "log/raft/membership.h"

namespace lockstep::machine {
namespace {

using Fate = Precedent::Fate;

constexpr OperationId kSkipped{2, 0};
constexpr feed::Incarnation kBefore = 1;  // the process that ran it
constexpr feed::Incarnation kAfter = 5;
constexpr Position kHorizon = 6;

class ForesightTest : public testing::Test {
 protected:
  ForesightTest() {
    const Bytes member = serialize(feed::Member{.behaviour_version = 3});
    join_ = serialize(raft::Control(raft::Join{.address = "a", .description = member}));
    encode_signal(Kind::kAdmission, serialize(Word(Fence{7, 30})), fence_);
    encode_signal(Kind::kPlace, Foresight::announcement_of(kSkipped), announcement_);
    log_ = {{.position = kBefore, .control = join_},
            {.position = 2},
            {.position = 3},
            {.position = 4, .proposals = {{kBefore, 1, fence_}}},
            {.position = kAfter, .control = join_},
            {.position = kHorizon, .proposals = {{kAfter, 1, announcement_}}},
            {.position = 7, .control = join_}};
    state_.catalog.since3.skips.known_from = 1;
  }

  static void expect_fates(const Precedent& precedent) {
    EXPECT_EQ(precedent.fate_of({1, 0}, {10, kBefore, 7}), Fate::kOpen);
    EXPECT_EQ(precedent.fate_of({3, 0}, {29, kBefore, 7}), Fate::kRan);
    EXPECT_EQ(precedent.fate_of({3, 1}, {30, kBefore, 7}), Fate::kBounced);
    EXPECT_EQ(precedent.fate_of({kHorizon + 1, 0}, {40, kAfter, 7}), Fate::kOpen);
  }

  Bytes join_, fence_, announcement_;
  std::vector<feed::Entry> log_;
  Checkpoint state_;
};

TEST_F(ForesightTest, ACopyFromBeforeTheHorizonGoesOnAlikeWithoutTheFlag) {
  Foresight first(state_, {kSkipped});
  for (const feed::Entry& entry : log_) {
    EXPECT_EQ(first.is_reading(), entry.position <= kHorizon);
    first.read(entry, kAfter);
  }
  expect_fates(first);

  state_.roster.observe(log_[0]);
  state_.position = kSkipped.position;
  EXPECT_FALSE(Foresight::check(state_, {kSkipped}).ok());
  static_cast<Precedent&>(first).on_entry_applied(kSkipped.position, state_.catalog.since3.skips);
  EXPECT_TRUE(Foresight::check(state_, {kSkipped}).ok());

  Foresight second(state_, {});
  EXPECT_FALSE(second.admits(kSkipped.position + 1));
  for (const feed::Entry& entry : log_) second.read(entry, log_.back().position);
  EXPECT_FALSE(second.is_reading());
  expect_fates(second);
}

TEST_F(ForesightTest, ACopyFromBeforeBehaviour3KeepsItsHorizon) {
  for (const uint32_t behaviour : {1, 2}) {
    Checkpoint state;
    state.catalog.behaviour = behaviour;
    state.position = kSkipped.position;
    EXPECT_TRUE(Foresight::has_passed(*Checkpoint::decode(state.encode()), kSkipped));
    state.catalog.since3.skips.made = {{kSkipped.position, kSkipped.index, kHorizon}};
    const Checkpoint opened = *Checkpoint::decode(state.encode());
    EXPECT_FALSE(Foresight::has_passed(opened, kSkipped));
    EXPECT_TRUE(Foresight(opened, {}).is_needed());
  }
}

TEST_F(ForesightTest, AFenceOfAnOlderProgramLeavesNoHorizonUnlessItNamesAnEarlierRequest) {
  const Bytes member = serialize(feed::Member{.behaviour_version = 2});
  const Bytes old_join = serialize(raft::Control(raft::Join{.address = "a", .description = member}));
  log_[0].control = old_join;
  for (const keyspace::Version before_skipped : {29, 30}) {
    state_.version = before_skipped;
    Foresight foresight(state_, {kSkipped});
    for (const feed::Entry& entry : log_) foresight.read(entry, kAfter);
    EXPECT_EQ(foresight.is_reading(), before_skipped < 30);
    EXPECT_EQ(foresight.obstacle().ok(), !foresight.is_reading());
  }
}

}  // namespace
}  // namespace lockstep::machine
