#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

TEST(Diagnostics, AReadsTimeIncludesItsWaitForTheDisk) {
  testing::Front front;
  testing::Front::Client& client = front.connect();
  front.node().cold.insert("k");
  client.send("GET k");
  EXPECT_EQ(client.receive(1, 250ms), "");
  front.node().warm("k");
  EXPECT_EQ(client.receive(), "nil");
  EXPECT_THAT(client("INFO commandstats"), ::testing::ContainsRegex("cmdstat_get:calls=1,usec=2[45][0-9]{4},"));
}

}  // namespace
}  // namespace lockstep::server
