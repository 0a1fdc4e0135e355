#include "node/member/reserve.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

TEST(Reserve, KeepsRoomForWhatComesBackAndGivesUpWhatDoesNot) {
  Reserve reserve;
  Instant now;
  for (int second = 0; second < 100; ++second) {
    const size_t used = second % 10 == 0 ? 50 : 40;
    EXPECT_EQ(used + reserve.update(now += 1s, used), 50) << second;
  }
  for (int second = 0; second < 30; ++second) reserve.update(now += 1s, 40);
  EXPECT_EQ(reserve.update(now, 40), 0);
}

}  // namespace
}  // namespace lockstep::node
