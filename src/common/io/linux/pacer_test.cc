#include "common/io/linux/pacer.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

TEST(Slack, AJobIsPutOffOnceAndThenKeepsItsUsualPace) {
  Slack slack;
  EXPECT_EQ(slack.left(1), Slack::kMax);
  slack.on_wait(2 * Slack::kMax);
  EXPECT_EQ(slack.left(1), 0us);
  slack.on_stint(2ms, 1);
  EXPECT_EQ(slack.left(1), 2ms);
}

TEST(Slack, EarlyLoansAndPausesEarnItBack) {
  Slack slack;
  slack.on_wait(Slack::kMax);
  for (int loans = 0; loans < 10; ++loans) {
    slack.on_stint(2ms, 1);
    slack.on_wait(1ms);
  }
  EXPECT_EQ(slack.left(1), 10ms);
  slack.on_pause(1h);
  EXPECT_EQ(slack.left(1), Slack::kMax);
}

TEST(Slack, ALateJobHasLess) {
  Slack slack;
  EXPECT_EQ(slack.left(0.5), Slack::kMax / 4);
  EXPECT_EQ(slack.left(0), 0us);
  slack.on_stint(2ms, 0.5);
  EXPECT_EQ(slack.left(0.5), 1ms);
}

int own_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  return CPU_COUNT(&set);
}

class ShortOfCores : public ::testing::Test {
 protected:
  void SetUp() override {
    if (own_cores() < 2) GTEST_SKIP() << "it needs two cores";
    std::jthread([&] { group_->cores.claim_until({}); }).join();  // as if there were a second loop
    group_->cores.avoid_claims_of_others(loop_.now());
    group_->short_of_cores_until = Instant::max();
  }

  const std::shared_ptr<EventLoop::Group> group_ = std::make_shared<EventLoop::Group>();
  EventLoop loop_{2, group_};
  const std::unique_ptr<Worker> worker_ = loop_.worker("job", Urgency::kSteady);
};

TEST_F(ShortOfCores, ALoopThatRunsOutOfWorkLendsItsCoreUntilTheJobEnds) {
  std::unique_ptr<Alarm> tick;
  tick = loop_.alarm([&] { tick->after(1ms); });
  tick->this_turn();
  worker_->run(
      [&, limit = loop_.now() + 60s] {
        while (own_cores() > 1 && loop_.now() < limit) give_way();
        EXPECT_EQ(own_cores(), 1);
      },
      nullptr);
  worker_->run([all = own_cores()] { EXPECT_EQ(own_cores(), all); }, [&] { loop_.stop(0); });
  loop_.run();
}

TEST_F(ShortOfCores, ALoopWithABacklogPutsAJobOffButDoesNotStarveIt) {
  const std::function<void()> spin = [&] { loop_.post(spin); };
  spin();
  worker_->run(
      [&, began = loop_.now()] {
        for (int stints = 0; stints < 20; ++stints) {
          for (const Instant end = loop_.now() + CoreLoans::kLength; loop_.now() <= end;) continue;
          give_way();
          EXPECT_GE(loop_.now() - began, Slack::kMax);
          EXPECT_GT(own_cores(), 1);
        }
      },
      [&] { loop_.stop(0); });
  loop_.run();
}

}  // namespace
}  // namespace lockstep::io
