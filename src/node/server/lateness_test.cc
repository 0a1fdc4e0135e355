#include "node/server/lateness.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/front.h"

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

TEST(Lateness, AlsoIfItReadsTheWriteLateAndItsDeadlineJustAfterATurn) {
  testing::Front front;
  auto& client = front.connect();
  const auto limp = [&](int cycles) {
    for (int cycle = 0; cycle < cycles; ++cycle) {
      front.world.run_for(400ms);
      front.host.resume();
      front.world.run_for(5ms);
      front.host.pause();
    }
  };
  ASSERT_EQ(client("SET k 1"), "OK");
  front.stall_log();
  front.host.pause();
  limp(6);
  client.send("SET k 2");
  limp(4);
  EXPECT_THAT(client.replies, ::testing::ElementsAre(::testing::StartsWith("-INDOUBT")));
}

TEST(Lateness, OneStallShortensNoDeadline) {
  Lateness lateness;
  lateness.on_sweep(1s);
  EXPECT_EQ(lateness.haste(), 0us);
}

}  // namespace
}  // namespace lockstep::server
