#include "node/server/commands/hot_keys.h"

#include <gmock/gmock.h>

#include "node/machine/operation.h"
#include "testing/front.h"
#include "testing/machine_rig.h"

namespace lockstep::server {
namespace {

class Hot : public ::testing::Test {
 protected:
  void sample(const testing::Parsed& parsed, int times) {
    const Bytes operation = machine::operation_of(parsed.request);
    for (int i = 0; i < times; ++i) front_.node().observer().on_sample(operation);
  }
  void wait(Duration length) { EXPECT_EQ(client_.receive(1, length), ""); }

  testing::Front front_;
  testing::Front::Client& client_ = front_.connect();
};

TEST_F(Hot, WritesFromTheLogAreListedBusiestFirstForTheirDatabase) {
  sample(testing::Parsed({{"INCR", "less"}}), 2);
  sample(testing::Parsed({{"ZINCRBY", "most", "1", "m"}}), 5);
  sample(testing::Parsed({{"SET", "once", "v"}}), 1);
  sample(testing::Parsed({{"GET", "read"}, {"SELECT", "1"}, {"DEL", "there"}}, true), 3);
  EXPECT_EQ(client_("LOCKSTEP HOTKEYS"), R"([["most", 0, 640], ["less", 0, 256]])");
  EXPECT_EQ(client_("LOCKSTEP HOTKEYS 1; LOCKSTEP HOTKEYS 0"), R"([["most", 0, 640]]; [])");
  EXPECT_EQ(client_("SELECT 1; LOCKSTEP HOTKEYS"), R"(OK; [["there", 0, 384]])");
  for (const View bad : {"LOCKSTEP HOTKEYS -1", "LOCKSTEP HOTKEYS many", "LOCKSTEP HOTKEYS 1 2"})
    EXPECT_THAT(client_(bad), ::testing::HasSubstr("ERR"));
}

TEST_F(Hot, ASteadyRateIsShownAsItIsAndThenForgotten) {
  for (int second = 0; second < 45; ++second) {
    sample(testing::Parsed({{"INCR", "k"}}), 10);
    wait(1s);
  }
  EXPECT_THAT(client_("LOCKSTEP HOTKEYS"), ::testing::MatchesRegex(R"(\[\["k", 0, 1[23][0-9][0-9]\]\])"));
  wait(120s);
  EXPECT_EQ(client_("LOCKSTEP HOTKEYS"), "[]");
}

TEST_F(Hot, AKeyStandsOutOfACrowdAndALongNameIsCut) {
  const Bytes name(HotKeys::kNameBytesMax, 'n');
  for (int i = 0; i < 20'000; ++i) {
    sample(testing::Parsed({{"INCR", std::to_string(i)}}), 1);
    if (i % 100 == 0) sample(testing::Parsed({{"INCR", name + "and more"}}), 1);
  }
  EXPECT_THAT(client_("LOCKSTEP HOTKEYS"), ::testing::MatchesRegex(R"(\[\["n{256}\.\.\.", 0, 25[0-9]{3}\]\])"));
}

TEST_F(Hot, TheFrequencyOfAColdKeyNeedsNoDisk) {
  EXPECT_EQ(client_("SET cold v"), "OK");
  front_.node().cold.insert("cold");
  sample(testing::Parsed({{"SET", "cold", "v"}}), 3);
  EXPECT_EQ(client_("OBJECT FREQ cold; OBJECT FREQ absent"), "32; nil");
}

}  // namespace
}  // namespace lockstep::server
