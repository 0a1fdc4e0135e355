#include "node/member/brake.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

constexpr uint64_t kRoomBytes = 100 * kMiB;
constexpr Duration kTick = 10ms;

// Writers that would use the room in 2 s, beside a copy that takes a minute.
struct Race {
  explicit Race(int ticks_per_step) {
    Duration held{0};
    for (int tick = 0; tick < 6000 && room_bytes > 0; ++tick) {
      const bool holds = brake.holds(Instant() + tick * kTick, room_bytes, tick / ticks_per_step);
      held = holds ? held + kTick : 0us;
      longest_hold = std::max(longest_hold, held);
      if (!holds) room_bytes -= std::min(room_bytes, kRoomBytes / 200);
    }
  }

  Brake brake;
  uint64_t room_bytes = kRoomBytes;
  Duration longest_hold{0};
};

TEST(Brake, MakesTheRoomLastAndStillLetsWritesThrough) {
  const Race race(1);
  EXPECT_GT(race.room_bytes, 0);
  EXPECT_LT(race.room_bytes, kRoomBytes / 20);
}

TEST(Brake, ACopyThatStandsStillHoldsNobodyForLong) {
  const Race race(1'000'000);
  EXPECT_EQ(race.room_bytes, 0);
  EXPECT_LT(race.longest_hold, 1s);
}

TEST(Brake, HalfOfTheRoomIsFree) {
  Brake brake;
  EXPECT_FALSE(brake.holds({}, kRoomBytes, 0));
  EXPECT_FALSE(brake.holds(Instant() + kTick, kRoomBytes / 2 + 1, 1));
}

TEST(Brake, ACopyThatHasNotBegunHoldsNobody) {
  Brake brake;
  EXPECT_FALSE(brake.holds({}, 0, 7));
  EXPECT_FALSE(brake.holds(Instant() + kTick, 0, 7));
}

}  // namespace
}  // namespace lockstep::node
