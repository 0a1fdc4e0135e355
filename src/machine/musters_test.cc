#include <gmock/gmock.h>

#include "base/codec.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

// Returns what a crash would be blamed on, each time that the node says something about the muster called at 3.0.
std::vector<Spot> blamed_in_a_muster(std::set<Spot> skipped) {
  sim::World world(1);
  testing::MachineRig rig(world, {});
  testing::WrittenLog log;
  log.write({{"SET", "cold", "1"}});
  rig.play(log);
  rig.go_cold();

  std::vector<Spot> blamed;
  rig.on_say = [&](View /*detail*/) {
    blamed.push_back(Applier::running());
    return true;
  };
  rig.machine->applier().skip(std::move(skipped));
  Bytes write;
  encode_request(testing::Parsed({{"INCR", "cold"}}).request, write);
  Bytes call;
  encode_signal(Kind::kPlace, Bytes(1, '\0').append(Decoder(write).string()), call);
  log.propose(call);
  rig.play(log);
  world.run_for(1s);
  EXPECT_EQ(Applier::running(), Spot());
  return blamed;
}

TEST(Musters, ACrashInOneIsBlamedOnItsCallWhichCanBeSkipped) {
  EXPECT_THAT(blamed_in_a_muster({}), ::testing::ElementsAre(Spot{3, 0}, Spot{3, 0}));
  EXPECT_THAT(blamed_in_a_muster({{3, 0}}), ::testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::machine
