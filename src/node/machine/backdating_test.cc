#include <gmock/gmock.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

TEST(ToldTime, ScriptsThatUseUpAMillisecondMoveExpiryOnWithThem) {
  constexpr View kLeadOfTime = R"(
    local time = redis.call('TIME')
    local now = time[1] * 1000 + math.floor(time[2] / 1000)
    redis.call('SET', 'lease', 1, 'PX', 5000)
    return now + 5000 - redis.call('PEXPIRETIME', 'lease'))";
  sim::World world(1);
  testing::WrittenLog log;
  testing::MachineRig rig(world, {});
  log.upgrade();
  log.write({testing::split("SET brief 1 PX 2")});
  rig.play(log);
  rig.checkpoint();
  rig.restart_as_sender();
  std::map<Bytes, int> replies;
  rig.on_reply = [&](uint64_t /*ticket*/, View reply) { ++replies[Bytes(reply)]; };
  for (int entry = 0; entry < 5; ++entry) {
    --log.now;  // so all have one time
    log.write(std::vector<testing::Words>(700, {"EVAL", Bytes(kLeadOfTime), "0"}));
  }
  rig.play(log);
  EXPECT_THAT(replies, ::testing::ElementsAre(::testing::Pair(":0\r\n", 3500)));

  // What those scripts saw as expired stays so, though the next entry's time is still that of theirs.
  --log.now;
  log.write({testing::split("PERSIST brief")});
  rig.play(log);
  EXPECT_EQ(replies[":0\r\n"], 3501);
  EXPECT_EQ(rig.machine->state().time, log.now + 3);
}

}  // namespace
}  // namespace lockstep::machine
