#include "node/data/geo/grid.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "common/base/random.h"
#include "node/data/geo/trigonometry.h"

namespace lockstep::geo {
namespace {

TEST(Trigonometry, AgreesWithTheLibraryToTheLastBits) {
  Rng rng(1);
  for (int round = 0; round < 100'000; ++round) {
    const double angle = (rng.fraction() - 0.5) * 8;
    const double value = rng.fraction();
    ASSERT_NEAR(sine(angle), std::sin(angle), 0x1p-53);
    ASSERT_NEAR(cosine(angle), std::cos(angle), 0x1p-53);
    ASSERT_DOUBLE_EQ(arcsine(value), std::asin(value));
  }
}

TEST(Grid, CellsCoverEveryPointOfAnAreaAnywhereOnEarth) {
  Rng rng(2);
  const auto anywhere = [&] { return Point{rng.fraction() * 360 - 180, rng.fraction() * 170 - 85}; };
  for (int round = 0; round < 100'000; ++round) {
    const Point center = anywhere();
    Point point = anywhere();
    const double pull = std::pow(0.1, rng.fraction() * 5);
    if (round % 4 != 0)
      point = {std::lerp(center.longitude, point.longitude, pull), std::lerp(center.latitude, point.latitude, pull)};
    const double score = score_of(point);
    point = point_of(score);
    Area area{.center = center, .radius_m = distance_m(center, point) * 1.0001};
    if (round % 2 == 0) {
      area = {.center = center,
              .width_m = distance_m(point, {center.longitude, point.latitude}) * 2.0001,
              .height_m = distance_m(center, {center.longitude, point.latitude}) * 2.0001};
    }
    ASSERT_TRUE(area.distance_if_inside_m(point));
    ASSERT_EQ(
        std::ranges::count_if(area.cover(), [&](Area::Scores cell) { return score >= cell.first && score < cell.end; }),
        1)
        << center.longitude << " " << center.latitude << " to " << point.longitude << " " << point.latitude;
  }
}

}  // namespace
}  // namespace lockstep::geo
