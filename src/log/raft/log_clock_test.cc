#include "log/raft/log_clock.h"

#include <gtest/gtest.h>

namespace lockstep::raft {
namespace {

constexpr UnixMs kStart = 1'800'000'000'000;
constexpr UnixMs kHour = 3'600'000;
constexpr Duration kBeat = 50ms;

// A leader and its followers. `errors` are those of the wall clocks that answer, and the first is the leader's.
class Clocks : public ::testing::Test {
 protected:
  using Errors = std::vector<UnixMs>;

  Clocks() { elect(); }

  void elect() {
    clock_.follow(truth());
    clock_.begin_leading();
  }
  void pass(Duration time, const Errors& errors) {
    true_ += time;
    steady_ += time + Duration(static_cast<int64_t>(drift_ * static_cast<double>(time.count())));
    clock_.tick({steady_, truth() + errors[0]});
  }
  void answer(const Errors& errors) {
    for (size_t i = 1; i < errors.size(); ++i) {
      clock_.hear_wall(replicas_[i], truth() + errors[i] - back_ / 1ms);
      clock_.note_answer(replicas_[i], steady_ - out_ - back_);
    }
    clock_.settle_doubt(replicas_[0], replicas_);
  }
  // Log time less true time.
  UnixMs error() {
    const UnixMs read = clock_.read(replicas_[0], replicas_);
    EXPECT_GE(read, std::exchange(last_, read));
    return read - truth();
  }
  UnixMs error_after(Duration time, const Errors& errors) {
    for (const Duration end = true_ + time; true_ < end; error()) {
      pass(kBeat, errors);
      answer(errors);
    }
    return error();
  }
  UnixMs truth() const { return kStart + true_ / 1ms; }

  std::vector<Address> replicas_{"a", "b", "c"};
  Duration true_{};
  Instant steady_;
  double drift_ = 0;  // of the leader's monotonic clock
  Duration out_{};    // the delays to the followers and from them
  Duration back_{};
  LogClock clock_{kStart - 1, {steady_, kStart}};
  UnixMs last_ = 0;
};

TEST_F(Clocks, OneWrongWallClockChangesNothingEvenAmongTwo) {
  EXPECT_EQ(error_after(1s, {0, 0, 0}), 0);
  for (const UnixMs wrong : {kHour, -kHour, UnixMs{400}, UnixMs{-400}}) {
    for (const Errors& errors : {Errors{wrong, 0, 0}, {wrong, 0}, {wrong}, {0, wrong}, {0, 0, 0}})
      EXPECT_EQ(error_after(10s, errors), 0);
  }
}

TEST_F(Clocks, ItStepsForwardWithAMajorityAndOnlySlowsDownToGoBack) {
  EXPECT_EQ(error_after(1s, {0, 5000, 6000}), 5000);
  EXPECT_NEAR(error_after(10s, {0, 0, 0}), 4000, 100);
  EXPECT_NEAR(error_after(60s, {0, 0, 0}), 0, 20);
}

TEST_F(Clocks, ItNeverStartsBelowAVotersFloor) {
  clock_.raise_floor(kStart + 700);
  EXPECT_EQ(error_after(100ms, {0, 0, 0}), 600);
}

TEST_F(Clocks, AJumpOfBothOfTheLeadersClocksCountsForNothing) {
  for (const size_t answering : {3, 2}) {
    for (const Duration jump : {Duration(200ms), Duration(1500ms), Duration(1h)}) {
      Errors errors(answering, 0);
      error_after(3s, errors);
      const UnixMs before = last_;
      steady_ += jump;
      errors[0] = jump / 1ms;
      pass(10ms, errors);
      error();
      EXPECT_TRUE(clock_.in_doubt());
      EXPECT_EQ(last_, before);
      EXPECT_EQ(error_after(1s, errors), 0);
    }
  }
}

TEST_F(Clocks, AnAnswerToARoundFromBeforeAGapSettlesNothing) {
  error_after(1s, {0, 0, 0});
  out_ = 2s;
  pass(1s, {0});
  answer({0, 0, 0});
  EXPECT_TRUE(clock_.in_doubt());
}

TEST_F(Clocks, APauseCountsInFullThoughTheOnlyOtherClockIsSlow) {
  error_after(3s, {0, 0});
  error_after(3s, {0, -kHour});
  pass(5s, {0});
  EXPECT_EQ(error_after(kBeat, {0, -kHour}), 0);
}

TEST_F(Clocks, DelaysInEitherDirectionMoveNothing) {
  error_after(1s, {0, 0, 0});
  for (Duration* delay : {&out_, &back_}) {
    for (const Errors& errors : {Errors{0, 0, 0}, {-kHour, 0, 0}, {0, -kHour, 0}, {300, 0, 0}}) {
      *delay = 400ms;
      EXPECT_EQ(error_after(20s, errors), 0);
      *delay = 0us;
      EXPECT_EQ(error_after(1s, errors), 0);
    }
  }
}

TEST_F(Clocks, AJumpIsFoundThoughItIsShorterThanTheDelay) {
  error_after(1s, {0, 0, 0});
  out_ = 400ms;
  error_after(1s, {0, 0, 0});
  steady_ += 300ms;
  EXPECT_EQ(error_after(1s, {300, 0, 0}), 0);
}

TEST_F(Clocks, AJumpIsFoundThoughTheDelayTurnsRoundAtThatMoment) {
  error_after(1s, {0, 0});
  out_ = 200ms;
  error_after(1s, {0, 0});
  std::swap(out_, back_);
  steady_ += 600ms;
  EXPECT_NEAR(error_after(1s, {600, 0}), 0, kBeat / 1ms);
}

TEST_F(Clocks, AJumpIsFoundInFullThoughADelayEndsAtThatMoment) {
  error_after(1s, {0, 0});
  back_ = 400ms;
  error_after(1s, {0, 0});
  back_ = 0us;
  steady_ += 2s;
  EXPECT_EQ(error_after(400ms, {2000, 0}), 0);
}

TEST_F(Clocks, APauseIsNotTakenForAJumpOnTheWordOfOneSlowClock) {
  error_after(1s, {0, 0, 0});
  pass(1s, {0});
  answer({0, -400});
  EXPECT_TRUE(clock_.in_doubt());
  answer({0, -400, 0});
  EXPECT_EQ(error(), 0);
}

TEST_F(Clocks, ALeaderWhoseClocksDriftIsOutvoted) {
  for (const double drift : {0.5, -0.5}) {
    drift_ = drift;
    EXPECT_NEAR(error_after(60s, {drift > 0 ? kHour : -kHour, 0, 0}), 0, 20);
  }
}

TEST_F(Clocks, ANewLeaderWhoseClocksJumpedTakesItsVotersTime) {
  steady_ += 1h;
  pass(500ms, {kHour});
  clock_.begin_leading();
  EXPECT_EQ(error_after(1s, {kHour, 0}), 0);
}

TEST_F(Clocks, ALateAnswerDoesNotStretchAPromptVote) {
  steady_ += 300ms;
  for (int beat = 0; beat < 10; ++beat) pass(kBeat, {300});
  clock_.hear_wall("b", truth());
  clock_.hear_voter("b", truth());
  clock_.begin_leading();
  back_ = 400ms;
  EXPECT_EQ(error_after(400ms, {300, 0}), 0);
}

TEST_F(Clocks, ANewLeaderReadsItsOwnClockWhenAnswersAreLate) {
  pass(700ms, {0});
  clock_ = LogClock(kStart, {steady_, truth()});
  clock_.begin_leading();
  for (int beat = 0; beat < 10; ++beat) pass(kBeat, {0});
  back_ = 400ms;
  EXPECT_EQ(error_after(kBeat, {0, 0, 0}), 0);
}

TEST_F(Clocks, ANewLeaderWithNoRightClockErrsByHalfTheDelay) {
  steady_ += 1h;
  for (int beat = 0; beat < 10; ++beat) pass(kBeat, {kHour});
  clock_.begin_leading();
  back_ = 400ms;
  EXPECT_EQ(error_after(1s, {kHour, 0, 0}), -200);
}

TEST_F(Clocks, AfterAnOutageTheNodesDecideBetweenTwoClocks) {
  for (const Errors& errors : {Errors{0, -kHour}, {-kHour, 0}, {0, kHour}, {kHour, 0}}) {
    true_ += 10s;
    clock_ = LogClock(last_, {steady_, truth() + errors[0]});
    clock_.hear_node("x", truth());
    clock_.hear_node("y", truth());
    clock_.hear_node("z", truth() + kHour);
    clock_.begin_leading();
    EXPECT_EQ(error_after(400ms, errors), 0);
  }
}

TEST(Reckoning, OutlastsLateWordsButNotAJumpOfItsOwnClock) {
  Reckoning reckoning;
  Instant now;
  reckoning.hear(kStart, now);
  reckoning.hear(kStart + 1, now += 1s);
  EXPECT_EQ(reckoning.read(now), kStart + 990);
  now += 1h;
  for (UnixMs passed = 0; passed <= 11'000; passed += 100) reckoning.hear(kStart + 1000 + passed, now += 100ms);
  EXPECT_EQ(reckoning.read(now), kStart + 12'000);
}

}  // namespace
}  // namespace lockstep::raft
