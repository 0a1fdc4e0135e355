#include "node/server/lateness.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

TEST(Lateness, ANodeThatSeldomRunsStillAnswersAWriteInTime) {
  testing::Front front;
  auto& client = front.connect();
  ASSERT_EQ(client("SET k 1"), "OK");
  front.stall_log();
  front.host.pause();
  client.send("SET k 2");
  for (int cycle = 0; cycle < 8; ++cycle) {
    front.host.pause();
    front.world.run_for(240ms);
    front.host.resume();
    front.world.run_for(5ms);
  }
  EXPECT_THAT(client.replies, ::testing::ElementsAre(::testing::StartsWith("-INDOUBT")));
}

// For a write that is sent just after a turn of a node which has long had only one after each `pause`.
bool is_answered_in_time(Duration pause, bool has_threads = false) {
  testing::Front front(1, {}, {}, has_threads);
  auto& client = front.connect();
  const auto limp = [&](int64_t cycles) {
    for (int64_t cycle = 0; cycle < cycles; ++cycle) {
      front.world.run_for(pause);
      front.host.resume();
      front.world.run_for(5ms);
      front.host.pause();
    }
  };
  EXPECT_EQ(client("SET k 1"), "OK");
  front.stall_log();
  front.host.pause();
  limp(6);
  client.send("SET k 2");
  limp(2s / (pause + 5ms));
  return client.replies.size() == 1 && client.replies[0].starts_with("-INDOUBT");
}

TEST(Lateness, AlsoIfItReadsTheWriteLateAndItsDeadlineJustAfterATurn) { EXPECT_TRUE(is_answered_in_time(400ms)); }

TEST(Lateness, AlsoIfItRunsOnlyTwiceASecond) { EXPECT_TRUE(is_answered_in_time(550ms)); }

TEST(Lateness, AlsoIfAClientThreadHasReadTheWrite) { EXPECT_TRUE(is_answered_in_time(400ms, true)); }

TEST(Lateness, KnownFaultNotIfBothAreSo) {
  EXPECT_KNOWN_FAULT(!is_answered_in_time(550ms, true), "its three turns end before the loop has the connection back");
}

TEST(Lateness, OneStallShortensNoDeadline) {
  Lateness lateness;
  lateness.on_deadline_tick(1s);
  EXPECT_EQ(lateness.haste(), 0us);
}

}  // namespace
}  // namespace lockstep::server
