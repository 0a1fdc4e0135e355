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

TEST(ToldTime, AScriptWaitsForTheLogsTimeOnceExpiryMayBeMovedNoFurther) {
  constexpr View kLeadOfTime = R"(
    local time = redis.call('TIME')
    redis.call('SET', 'lease', 1, 'PX', 5000)
    return time[1] * 1000 + math.floor(time[2] / 1000) + 5000 - redis.call('PEXPIRETIME', 'lease'))";
  sim::World world(1);
  testing::WrittenLog log;
  testing::MachineRig rig(world, {});
  bool time_stands_still = true;
  const auto commit = rig.env.loop.alarm([&] { rig.receive(log); });
  rig.on_proposal = [&](Bytes payload) {
    log.now -= time_stands_still ? 1 : 0;
    log.propose(std::move(payload));
    if (!commit->pending()) commit->after(1ms);
  };
  rig.outbox.add_signal(Kind::kUpgrade, {});
  const testing::Parsed time({{"TIME"}});
  for (int asked = 0; asked < 50'999; ++asked) rig.outbox.add(time.request, 0);
  ASSERT_TRUE(world.run_until([&] { return rig.outbox.operations() == 0; }, 10s));
  std::vector<Bytes> replies;
  rig.on_reply = [&](uint64_t /*ticket*/, View reply) { replies.emplace_back(reply); };
  testing::Parsed script({{"EVAL", Bytes(kLeadOfTime), "0"}});
  script.request.connection = 1;
  script.request.expires = rig.env.loop.now() + 2s;
  for (const uint64_t ticket : {1, 2}) rig.submit(script.request, ticket);
  world.run_until([&] { return !replies.empty() && rig.machine->admission().counters().bounces > 2; }, 100ms);
  time_stands_still = false;
  world.run_until([&] { return replies.size() == 2; }, 1s);
  EXPECT_THAT(replies, ::testing::ElementsAre(":0\r\n", ":0\r\n"));
}

}  // namespace
}  // namespace lockstep::machine
