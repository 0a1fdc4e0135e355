#include "node/machine/skip/skip_agreement.h"

#include <gtest/gtest.h>

#include "log/raft/membership.h"

namespace lockstep::machine {
namespace {

using Fate = FirstRun::Fate;

constexpr OperationId kSkipped{2, 0};
constexpr feed::Incarnation kBefore = 1;  // the process that ran it
constexpr feed::Incarnation kAfter = 5;
constexpr Position kHorizon = 6;

class SkipAgreementTest : public testing::Test {
 protected:
  SkipAgreementTest() {
    const Bytes member = serialize(feed::Member{.behaviour_version = 3});
    join_ = serialize(raft::Control(raft::Join{.address = "a", .description = member}));
    encode_signal(Kind::kAdmission, serialize(Word(Fence{7, 30})), fence_);
    encode_signal(Kind::kPlace, SkipAgreement::announcement_of(kSkipped), announcement_);
    log_ = {{.position = kBefore, .control = join_},
            {.position = 2},
            {.position = 3},
            {.position = 4, .proposals = {{kBefore, 1, fence_}}},
            {.position = kAfter, .control = join_},
            {.position = kHorizon, .proposals = {{kAfter, 1, announcement_}}},
            {.position = 7, .control = join_}};
    state_.catalog.since3.skips.known_from = 1;
  }

  static void expect_fates(const FirstRun& first_run) {
    EXPECT_EQ(first_run.fate_of({1, 0}, {10, kBefore, 7}), Fate::kOpen);
    EXPECT_EQ(first_run.fate_of({3, 0}, {29, kBefore, 7}), Fate::kRan);
    EXPECT_EQ(first_run.fate_of({3, 1}, {30, kBefore, 7}), Fate::kBounced);
    EXPECT_EQ(first_run.fate_of({kHorizon + 1, 0}, {40, kAfter, 7}), Fate::kOpen);
  }

  static Bytes report_for(feed::Incarnation earlier, OperationId skipped = kSkipped) {
    Bytes report;
    encode_signal(Kind::kPlace, SkipAgreement::report_of(skipped, earlier), report);
    return report;
  }

  Bytes join_, fence_, announcement_;
  std::vector<feed::Entry> log_;
  Checkpoint state_;
};

TEST_F(SkipAgreementTest, ACopyFromBeforeTheHorizonGoesOnAlikeWithoutTheFlag) {
  SkipAgreement first(state_, {kSkipped});
  for (const feed::Entry& entry : log_) {
    EXPECT_EQ(first.is_reading(), entry.position <= kHorizon);
    first.read(entry, kAfter);
  }
  expect_fates(first);

  state_.roster.observe(log_[0]);
  state_.position = kSkipped.position;
  EXPECT_FALSE(SkipAgreement::check(state_, {kSkipped}).ok());
  static_cast<FirstRun&>(first).on_entry_applied(kSkipped.position, state_.catalog.since3.skips);
  EXPECT_TRUE(SkipAgreement::check(state_, {kSkipped}).ok());

  SkipAgreement second(state_, {});
  EXPECT_FALSE(second.admits(kSkipped.position + 1));
  for (const feed::Entry& entry : log_) second.read(entry, log_.back().position);
  EXPECT_FALSE(second.is_reading());
  expect_fates(second);
}

TEST_F(SkipAgreementTest, ACopyFromBeforeBehaviour3KeepsItsHorizon) {
  for (const uint32_t behaviour : {1, 2}) {
    Checkpoint state;
    state.catalog.behaviour = behaviour;
    state.position = kSkipped.position;
    EXPECT_TRUE(SkipAgreement::has_passed(*Checkpoint::decode(state.encode()), kSkipped));
    state.catalog.since3.skips.made = {{kSkipped.position, kSkipped.index, kHorizon}};
    const Checkpoint opened = *Checkpoint::decode(state.encode());
    EXPECT_FALSE(SkipAgreement::has_passed(opened, kSkipped));
    EXPECT_TRUE(SkipAgreement(opened, {}).is_needed());
  }
}

TEST_F(SkipAgreementTest, AnOperationIsRefusedIfANodeGotPastItUnlessOneHasSkippedIt) {
  state_.version = 29;  // so the first operation, that of entry 4, is number 30
  const auto signal = [](Kind kind, View detail) {
    Bytes bytes;
    encode_signal(kind, detail, bytes);
    return bytes;
  };
  const auto fence = [&](keyspace::Version version) {
    return signal(Kind::kAdmission, serialize(Word(Fence{7, version})));
  };
  const auto is_refused = [&](const Bytes& evidence, const Bytes& ending) {
    log_[3].proposals[0].payload = evidence;
    const Bytes announced = announcement_ + ending;
    log_[5].proposals[0].payload = announced;
    SkipAgreement skip_agreement(state_, {kSkipped});
    for (const feed::Entry& entry : log_) skip_agreement.read(entry, kAfter);
    return !skip_agreement.obstacle().ok();
  };
  for (const Bytes& past : {fence(30), fence(30 | Fence::kNoBounce), signal(Kind::kPlace, "refused 30"),
                            signal(Kind::kFinding, serialize(kSkipped.position) + "s"),
                            signal(Kind::kPlace, SkipAgreement::survival_of(kSkipped))}) {
    EXPECT_TRUE(is_refused(past, ""));
    EXPECT_FALSE(is_refused(past, signal(Kind::kPlace, SkipAgreement::confirmation_of(kSkipped))));
  }
  for (const Bytes& before : {fence(29), fence(29 | Fence::kNoBounce), signal(Kind::kPlace, "refused 29"),
                              signal(Kind::kFinding, serialize(kSkipped.position - 1) + "s")}) {
    EXPECT_FALSE(is_refused(before, ""));
  }
}

TEST_F(SkipAgreementTest, OnlyWhatHasNoHorizonAndHasNotCrashedThisProcessIsTried) {
  constexpr OperationId kSecond{3, 0};
  constexpr OperationId kThird{3, 1};
  for (const bool has_crashed : {false, true}) {
    SkipAgreement skip_agreement(state_, {kSkipped, kSecond, kThird});
    for (const feed::Entry& entry : log_) skip_agreement.read(entry, log_.back().position);
    EXPECT_EQ(skip_agreement.drop_untried(has_crashed ? std::set{kSecond} : std::set<OperationId>()),
              has_crashed ? kThird : kSecond);
    EXPECT_EQ(skip_agreement.skipped(), has_crashed ? (std::set{kSkipped, kSecond}) : std::set{kSkipped});
    EXPECT_EQ(skip_agreement.is_reading(), has_crashed);  // for the other members to crash on it too
  }
}

TEST_F(SkipAgreementTest, AMemberThatWasDroppedIsAwaitedUntilAnOperatorRemovesIt) {
  const Bytes other_joins = serialize(raft::Control(raft::Join{.address = "b"}));
  const Bytes drop = serialize(raft::Control(raft::Remove{"b", false}));
  const Bytes removal = serialize(raft::Control(raft::Remove{"b", true}));
  log_[2].control = other_joins;
  log_.back().control = drop;
  for (const uint32_t behaviour : {4, 5}) {
    state_.catalog.behaviour = behaviour;
    SkipAgreement agreement(state_, {kSkipped});
    for (const feed::Entry& entry : log_) agreement.read(entry, kAfter);
    EXPECT_EQ(agreement.is_reading(), behaviour == 5) << "nodes of 0.5.0 must find the same horizon";
    EXPECT_EQ(agreement.awaited(), std::vector<Bytes>(behaviour == 5 ? 1 : 0, "b"));
    agreement.read({.position = 8, .control = removal}, kAfter);
    EXPECT_FALSE(agreement.is_reading());
  }
}

TEST_F(SkipAgreementTest, WhatARemovedMemberMayHaveAnsweredMustBeGivenUpUnlessItHadCrashed) {
  const Bytes other_joins = serialize(raft::Control(raft::Join{.address = "b"}));
  const Bytes removal = serialize(raft::Control(raft::Remove{"b", true}));
  Bytes report;
  encode_signal(Kind::kPlace, SkipAgreement::report_of(kSkipped), report);
  log_[2].control = other_joins;
  const Bytes reports = report_for(kBefore) + report;
  log_[5].proposals[0].payload = reports;
  log_.back().control = removal;
  for (const bool had_crashed : {false, true}) {
    if (had_crashed) log_[3].proposals = {{3, 1, report}};
    SkipAgreement agreement(state_, {kSkipped});
    for (const feed::Entry& entry : log_) {
      agreement.read(entry, kAfter);
      if (entry.position != 6) continue;
      EXPECT_TRUE(agreement.check_given_up({}).ok());
      EXPECT_EQ(agreement.may_announce(kSkipped), had_crashed);
    }
    EXPECT_TRUE(agreement.is_reading()) << "reports make no horizon";
    EXPECT_EQ(agreement.check_given_up({}).ok(), had_crashed);
    EXPECT_EQ(agreement.check_given_up({{2, 5}, {3, 6}, {1, 100}}).ok(), had_crashed);
    EXPECT_TRUE(agreement.check_given_up({{2, 6}}).ok());
    EXPECT_TRUE(agreement.may_announce(kSkipped));
  }
}

TEST_F(SkipAgreementTest, AStartDoesNotSpeakForEarlierOnesAtItsAddress) {
  constexpr feed::Incarnation kBetween = 3;
  log_[2].control = join_;
  log_.pop_back();
  const auto goes_on = [&](Bytes reports, const std::set<Span>& given_up) {
    encode_signal(Kind::kPlace, SkipAgreement::report_of(kSkipped), reports);
    log_[5].proposals[0].payload = reports;
    SkipAgreement agreement(state_, {kSkipped});
    for (const feed::Entry& entry : log_) agreement.read(entry, kAfter);
    return agreement.check_given_up(given_up).ok() && agreement.may_announce(kSkipped);
  };
  EXPECT_TRUE(goes_on(report_for(kBefore) + report_for(kBetween), {}));
  for (const Bytes& reports : {Bytes(), report_for(kBefore), report_for(kBefore) + report_for(kBetween, {2, 1})}) {
    EXPECT_FALSE(goes_on(reports, {}));
    EXPECT_TRUE(goes_on(reports, {{2, 4}}));
  }
  EXPECT_FALSE(goes_on(report_for(kBetween), {}));
  EXPECT_TRUE(goes_on(report_for(kBetween), {{2, 2}}));
}

// As nodes of 0.6.0 make it.
TEST_F(SkipAgreementTest, AHorizonThatARemovalMadeStandsAndNeedsNoWordOnceItIsConfirmed) {
  const Bytes other_joins = serialize(raft::Control(raft::Join{.address = "b"}));
  const Bytes removal = serialize(raft::Control(raft::Remove{"b", true}));
  Bytes confirmation;
  encode_signal(Kind::kPlace, SkipAgreement::confirmation_of(kSkipped), confirmation);
  log_[2].control = other_joins;
  log_.back().control = removal;
  const Bytes reports = report_for(kBefore) + announcement_;
  log_[5].proposals[0].payload = reports;
  SkipAgreement agreement(state_, {kSkipped});
  for (const feed::Entry& entry : log_) agreement.read(entry, 9);
  EXPECT_FALSE(agreement.check_given_up({}).ok());
  agreement.read({.position = 8, .proposals = {{kAfter, 2, confirmation}}}, 9);
  EXPECT_TRUE(agreement.check_given_up({}).ok());
  static_cast<FirstRun&>(agreement).on_entry_applied(kSkipped.position, state_.catalog.since3.skips);
  EXPECT_EQ(state_.catalog.since3.skips.made.at(0).horizon, 7);
}

}  // namespace
}  // namespace lockstep::machine
