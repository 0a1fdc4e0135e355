#include "node/server/connection/reply_clock.h"

#include <gtest/gtest.h>

namespace lockstep::server {
namespace {

Instant at(Duration time) { return Instant() + time; }

TEST(ReplyClock, EachRequestCountsFromItsOwnArrivalOrFromLaterHeadway) {
  ReplyClock clock;
  clock.on_input(0, true, false, at(1s));
  clock.on_input(10, false, false, at(2s));
  clock.on_input(20, false, false, at(3s));
  EXPECT_EQ(clock.start_of_byte(9), at(1s));
  EXPECT_EQ(clock.start_of_byte(10), at(2s));
  clock.on_headway(at(4s));
  EXPECT_EQ(clock.start_of_byte(20), at(4s));
  EXPECT_EQ(clock.renewed(at(1s)), at(4s));
  EXPECT_EQ(clock.renewed(at(5s)), at(5s));
}

TEST(ReplyClock, AWaitThatIsExcusedGivesNoTimeToWhatIsInFlight) {
  ReplyClock clock;
  clock.on_input(0, true, false, at(1s));
  clock.excuse(500ms, at(2s));
  EXPECT_EQ(clock.start_of_byte(0), at(1500ms));
  clock.restart(at(3s));
  EXPECT_EQ(clock.start_of_byte(0), at(3s));
  EXPECT_EQ(clock.renewed(at(1s)), at(1s));
}

TEST(ReplyClock, InputThatWasLeftInTheSocketIsOldUntilThatHasStayedEmpty) {
  ReplyClock clock;
  clock.on_input(0, true, true, at(1s));
  clock.on_reading_resumed(100, true, at(3s));
  clock.on_input(100, true, true, at(3010ms));
  clock.on_input(200, true, false, at(3020ms));
  EXPECT_EQ(clock.start_of_byte(200), at(1s));
  clock.on_input(300, true, true, at(3022ms));
  EXPECT_EQ(clock.start_of_byte(300), at(3022ms));
}

TEST(ReplyClock, ItStaysOldOnANodeThatSeldomGetsToReadIt) {
  ReplyClock clock;
  clock.on_input(0, true, true, at(1s));
  clock.on_reading_resumed(100, true, at(2s));
  for (int piece = 1; piece <= 5; ++piece) clock.on_input(piece * kMiB, true, true, at(2s + piece * 200ms));
  EXPECT_EQ(clock.start_of_byte(5 * kMiB), at(1s));
  clock.on_input(9 * kMiB, true, true, at(4s));
  EXPECT_EQ(clock.start_of_byte(9 * kMiB), at(4s)) << "no kernel holds so much";
}

TEST(ReplyClock, SoDoesWhatFollowsARefusedUploadButNotForEver) {
  ReplyClock clock;
  clock.on_input(0, true, true, at(1s));
  clock.on_backlog_refused(100, at(2200ms));
  clock.on_input(2 * kMiB, true, true, at(3500ms));
  EXPECT_EQ(clock.start_of_byte(2 * kMiB), at(1s));
  clock.on_input(3 * kMiB, true, true, at(7s));
  EXPECT_EQ(clock.start_of_byte(3 * kMiB), at(7s));
}

TEST(ReplyClock, AClientThatNeverPausesDoesNotStayLateOnceTheNodeKeepsUp) {
  ReplyClock clock;
  clock.on_input(0, true, true, at(1s));
  clock.on_reading_resumed(100, true, at(3s));
  for (int packet = 1; packet <= 1000; ++packet) clock.on_input(packet, true, false, at(3s + packet * 100us));
  EXPECT_EQ(clock.start_of_byte(1000), at(3100ms));
}

}  // namespace
}  // namespace lockstep::server
