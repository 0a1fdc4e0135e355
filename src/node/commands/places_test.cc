#include <gtest/gtest.h>

#include "testing/session.h"

namespace lockstep::commands {
namespace {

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
