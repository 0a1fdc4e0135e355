#include <gtest/gtest.h>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

// The replies are those of Valkey 9.1.
TEST(Places, InAPolygonHaveTheirDistancesFromItsCenter) {
  testing::Session redis;
  redis("GEOADD g 1 1 a 2 2 b 10 10 c 1.5 40 d");
  constexpr View kSearch = "GEOSEARCH g BYPOLYGON 3 0 0 0 50 5 0 WITHDIST ASC";
  redis.catalog.behaviour = 3;
  EXPECT_EQ(redis(kSearch), "-ERR syntax error");
  redis.catalog.behaviour = 4;
  EXPECT_EQ(redis(kSearch), R"([["b", "1577079.0548"], ["a", "1691088.0617"]])");
  EXPECT_EQ(redis("GEOSEARCHSTORE all g BYPOLYGON 4 -170 -10 170 -10 170 60 -170 60"), "4");
}

TEST(Places, OneOnTheEdgeOfTheMapIsFoundOnceAtAnyRadius) {
  testing::Session redis;
  redis.catalog.behaviour = 3;
  for (const View longitude : {"180", "-180", "0"}) {
    for (const View latitude : {"85.05112878", "-85.05112878", "0", "43.010417", "43.01042", "-76.0315"}) {
      redis({"GEOADD", "k", longitude, latitude, "m"});
      for (const View radius : {"0", "0.01", "1", "100000"}) {
        EXPECT_EQ(redis({"GEOSEARCH", "k", "FROMMEMBER", "m", "BYRADIUS", radius, "m"}), R"(["m"])")
            << longitude << ' ' << latitude << ' ' << radius;
      }
    }
  }
  redis("GEOADD k 180 0 m");
  EXPECT_EQ(redis("GEOSEARCHSTORE found k FROMMEMBER m BYBOX 0 0 m"), "1");
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis("GEOSEARCHSTORE found k FROMMEMBER m BYBOX 0 0 m"), "0");  // as in release 0.3.0
}

}  // namespace
}  // namespace lockstep::commands
