#include <gmock/gmock.h>

#include "testing/front.h"
#include "testing/machine_rig.h"

namespace lockstep::server {
namespace {

TEST(Diagnostics, TheSlowLogNamesAWriteThatStallsAndNotOneThatWaitsForIt) {
  testing::Front front;
  testing::Front::Client& client = front.connect();
  front.stall_log();
  client.send("INCR victim");
  EXPECT_EQ(client.receive(1, 250ms), "");
  front.node().observer().on_stall(1, testing::Parsed({{"DEL", "culprit"}}).request, {}, 250ms);
  front.stall_log(false);
  EXPECT_EQ(client.receive(), "1");
  EXPECT_THAT(client("SLOWLOG LEN; SLOWLOG GET"), ::testing::ContainsRegex("^1; .*250000.*DEL.*culprit"));
}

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
