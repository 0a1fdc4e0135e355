#include "node/machine/behaviour.h"

#include <gmock/gmock.h>

#include "log/raft/membership.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

constexpr uint32_t kOlder = kBehaviourVersion - 1;
constexpr uint32_t kNewer = kBehaviourVersion + 1;

Bytes join_of(const Bytes& address, uint32_t version) {
  return serialize(raft::Control(raft::Join{address, 1, serialize(feed::Member{.behaviour_version = version})}));
}

class Behaviour : public ::testing::Test {
 protected:
  Behaviour() { state.catalog.behaviour = kOlder; }
  void start(const Bytes& address, uint32_t version) {
    state.roster.observe({.position = ++state.position, .control = join_of(address, version)});
  }

  Checkpoint state;
};

TEST_F(Behaviour, ChangesWhenTheLastNodeKnowsItAndNeverGoesBack) {
  EXPECT_FALSE(can_upgrade(state));
  start("a", kNewer);
  start("b", kOlder);
  upgrade(state);
  EXPECT_EQ(state.catalog.behaviour, kOlder);

  start("b", kBehaviourVersion);
  EXPECT_TRUE(can_upgrade(state));
  upgrade(state);
  start("b", kOlder);
  upgrade(state);
  EXPECT_EQ(Checkpoint::decode(state.encode())->catalog.behaviour, kBehaviourVersion);
}

TEST_F(Behaviour, ACheckpointMadeUnderANewerOneIsRefused) {
  state.catalog.behaviour = kNewer;
  EXPECT_THAT(Bytes(message_of(Checkpoint::decode(state.encode()).status())), ::testing::HasSubstr("upgrade it"));
}

TEST_F(Behaviour, AProgramThatMeetsTheUpgradeToANewerOneStops) {
  testing::WrittenLog log;
  const Bytes join = join_of("node", kNewer);
  log.entries[0].control = join;
  Bytes payload;
  encode_signal(Kind::kUpgrade, {}, payload);
  log.propose(payload);
  sim::World world(1);
  testing::MachineRig rig(world, {});
  EXPECT_DEATH(rig.play(log), "upgrade it");
}

}  // namespace
}  // namespace lockstep::machine
