#include "node/data/types/score.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/random.h"

namespace lockstep::types {
namespace {

TEST(Score, BytesSortAsTheNumbersDoAndReadBack) {
  std::vector<double> scores = {0, INFINITY, -INFINITY, 5e-324, -5e-324, 1.7976931348623157e308};
  Rng rng(1);
  while (scores.size() < 600) {
    scores.push_back(static_cast<double>(rng.below(300)) - 150);
    if (const auto any = std::bit_cast<double>(rng()); !std::isnan(any)) scores.push_back(any);
  }
  for (const double left : scores) {
    const Bytes item = Bytes(ScoreBytes(left).view()) + "\xff\xff";
    ASSERT_EQ(Scored::unpack(item).score, left);
    ASSERT_EQ(Scored::unpack(item).member, "\xff\xff");
    for (const double right : scores) {
      ASSERT_EQ(item < ScoreBytes(right).view(), left < right) << left << " " << right;
      ASSERT_EQ(item < ScoreBytes(right).past().view(), left <= right) << left << " " << right;
    }
  }
}

TEST(Score, BothZerosAreOne) { EXPECT_EQ(ScoreBytes(-0.0).view(), ScoreBytes(0).view()); }

}  // namespace
}  // namespace lockstep::types
