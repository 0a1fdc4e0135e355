#include "node/machine/instruments/instruments.h"

#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using Cause = PauseLog::Cause;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

TEST(WriteStages, OneWriteStandsForItsProposalAndASignalForNothing) {
  WriteStages stages;
  const Instant arrival(10s);
  const Submission write{.expires = arrival + WriteStages::kRequestLifetime, .sent_at = arrival + 1ms};
  stages.on_applied(std::vector(4, write), arrival + 11ms, arrival + 111ms);
  stages.on_applied(std::vector(4, Submission()), arrival + 11ms, arrival + 111ms);
  EXPECT_EQ(stages.at_node.total_us, 4'000);
  EXPECT_EQ(stages.round.total_us, 40'000);
  EXPECT_EQ(stages.apply.total_us, 400'000);
}

TEST(Distance, IsTheQuickestBarrierOfLate) {
  Distance distance;
  Instant now(1000s);
  const auto barriers = [&](Duration each, Duration length) {
    for (const Instant end = now + length; now < end; now += 1s) distance.on_barrier(now - each, now);
    return distance.round_trip();
  };
  EXPECT_EQ(barriers(2ms, 5s), 2ms);
  EXPECT_EQ(barriers(30ms, 90s), 2ms);
  EXPECT_EQ(barriers(30ms, 30s), 30ms);
  EXPECT_EQ(barriers(1ms, 1s), 1ms);
}

class Pauses : public ::testing::Test {
 protected:
  Pauses() {
    set_least_severity(Severity::kWarning);
    ::testing::internal::CaptureStderr();
    pass(1s, {});
  }

  void pass(Duration length, const PauseLog::Look& look, bool leader_answers = true) {
    for (const Instant end = now_ + length; now_ < end;) {
      now_ += 100ms;
      if (leader_answers) log_.on_barrier(now_);
      log_.look(now_, look);
    }
  }
  Bytes lines() {
    pass(1s, {});
    return ::testing::internal::GetCapturedStderr();
  }

  PauseLog log_;
  Instant now_{1000s};
};

TEST_F(Pauses, ShortOnesAndSteadyWorkLeaveNoLine) {
  pass(700ms, {.hold = Cause::kLogFull});
  pass(100ms, {});
  for (uint64_t step = 1; step < 50; ++step)
    pass(100ms, {.oldest_proposal = step, .has_entries = true, .applied = step});
  for (uint64_t step = 1; step < 50; ++step) pass(100ms, {.hold = Cause::kOtherNodes, .answered = step});
  pass(5s, {}, false);
  EXPECT_EQ(lines(), "");
}

TEST_F(Pauses, ASilentLeaderIsBlamedForTheTimeThatItTookToNotice) {
  pass(1100ms, {.oldest_proposal = 7}, false);
  EXPECT_THAT(lines(), HasSubstr("writes were paused for 1.1 s: no leader of the log answered\n"));
}

TEST_F(Pauses, ALongOneIsAnnouncedOnceWhileItLasts) {
  pass(20s, {.oldest_proposal = 7});
  const Bytes said = lines();
  EXPECT_THAT(said, ContainsRegex("3.0 s so far: the log answered but did not commit.*\n.*were paused for 20.0 s"));
  EXPECT_EQ(std::ranges::count(said, '\n'), 2);
}

TEST_F(Pauses, AProcessThatStoodStillSaysSo) {
  now_ += 2s;
  EXPECT_THAT(lines(), HasSubstr("paused for 2.1 s: this process stood still\n"));
}

TEST_F(Pauses, TheLongestCommandIsNamedWithItsUserAndNoData) {
  pass(1500ms, {.hold = Cause::kHeavyWrite, .has_entries = true, .applied = 5});
  testing::Parsed culprit({{"FCALL", "sweep\nup", "1", "secret-key", "secret-value"}});
  culprit.request.user = "night\njob";
  log_.on_stall(culprit.request, 1200ms);
  log_.on_stall(testing::Parsed({{"DEL", "other"}}).request, 300ms);
  const Bytes said = lines();
  EXPECT_THAT(said, HasSubstr(R"(held up all the others; 'fcall' "sweep\nup" by user "night\njob" took 1.2 s)"));
  EXPECT_THAT(said, Not(HasSubstr("secret")));
}

TEST_F(Pauses, AnEarlierCommandIsNotBlamed) {
  log_.on_stall(testing::Parsed({{"DEL", "other"}}).request, 600ms);
  pass(100ms, {});
  pass(1s, {.hold = Cause::kLogFull});
  EXPECT_THAT(lines(), HasSubstr(": the log was full\n"));
}

}  // namespace
}  // namespace lockstep::machine
