// Reads on a node whose estimate of the time has passed a deadline that its last entry has not, and logged sweeps.
#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;
using Read = Backend::Read;

class NearADeadline : public ::testing::Test {
 protected:
  void set_keys(int lasting, int brief) {
    log.upgrade();
    log.write({{"EVAL", "for i = 1, ARGV[1] do redis.call('SET', 'lasting' .. i, 1) end", "0", std::to_string(lasting)},
               {"EVAL", "for i = 1, ARGV[1] do redis.call('SET', i, 1, 'PX', 100) end", "0", std::to_string(brief)}});
    rig.play(log);
  }

  // Gives kCold only for one that still waits a second later.
  Read read(const testing::Words& words, UnixMs ahead_ms) {
    const testing::Parsed parsed({words});
    out.clear();
    resp::Reply reply(out, resp::Protocol::kResp2);
    Backend::Waiter waiter{.wake = [](void*) {}, .snapshot = snapshot};
    Outcome outcome;
    for (;;) {
      const Read end = rig.machine->read(parsed.request, rig.machine->state().time + ahead_ms, reply, waiter, outcome);
      if (end != Read::kCold || !world.run_until([&] { return !waiter.hold->waiting(); }, 1s)) return end;
    }
  }

  void expect_all_to_ask_the_time() {
    for (const testing::Words& words : {split("KEYS *"),
                                        split("SCAN 0 COUNT 10000"),
                                        split("DBSIZE"),
                                        {"EVAL_RO", "return #redis.call('KEYS', '*')", "0"}}) {
      EXPECT_EQ(read(words, 50), Read::kDone) << words[0];
      EXPECT_EQ(read(words, 150), Read::kNeedsLog) << words[0];
      rig.machine->set_clock_doubt(100);
      EXPECT_EQ(read(words, 50), Read::kNeedsLog) << words[0];
      rig.machine->set_clock_doubt(0);
    }
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {}};
  SnapshotPtr snapshot;  // for all reads
  Bytes out;
};

TEST_F(NearADeadline, AKeyThatMayHaveExpiredIsNeitherListedNorCounted) {
  set_keys(0, 1);
  expect_all_to_ask_the_time();
  EXPECT_EQ(read(split("RANDOMKEY"), 150), Read::kNeedsLog);
}

TEST_F(NearADeadline, NorOneAmongMany) {
  set_keys(9000, 1);
  expect_all_to_ask_the_time();
}

TEST_F(NearADeadline, NorACrowd) {
  set_keys(0, 3000);
  expect_all_to_ask_the_time();
  log.now += 200;
  log.write({split("SET lasting 1")});
  rig.play(log);
  EXPECT_EQ(read(split("DBSIZE"), 0), Read::kCold) << out;
}

TEST_F(NearADeadline, DbsizeCountsByItselfOnceTheSweepsAreFarBehind) {
  set_keys(5000, 30'000);
  log.now += 2200;
  log.write({split("SET another 1")});
  rig.play(log);
  EXPECT_EQ(rig.read("DBSIZE"), "5001");
  rig.go_cold();
  EXPECT_EQ(rig.read("DBSIZE"), "5001");
}

TEST_F(NearADeadline, AReadOnASnapshotDoesNotWaitForASweep) {
  set_keys(0, 30'000);
  log.now += 200;
  log.write({split("DEL absent")});
  rig.play(log);
  snapshot = rig.machine->snapshot();
  for (const testing::Words& words : {split("DBSIZE"), {"EVAL_RO", "return redis.call('DBSIZE')", "0"}}) {
    EXPECT_EQ(read(words, 0), Read::kDone);
    EXPECT_EQ(out, ":0\r\n");
  }
  EXPECT_EQ(read(split("RANDOMKEY"), 0), Read::kDone);
  EXPECT_EQ(out, "$-1\r\n");
}

TEST_F(NearADeadline, ReadsThatMeetNoSuchKeyDoNotWait) {
  set_keys(1, 1);
  EXPECT_EQ(read({"EVAL_RO", "return redis.call('GET', 'lasting1')", "0"}, 1800), Read::kDone);
  log.write({split("PEXPIRE 1 5000")});
  rig.play(log);
  EXPECT_EQ(read(split("KEYS *"), 1800), Read::kDone);
  EXPECT_EQ(read(split("DBSIZE"), 1800), Read::kDone);
  EXPECT_EQ(out, ":2\r\n");
}

TEST(ASweepInPasses, KeepsUpWithAFloodAndLeavesHotAndColdNodesEqual) {
  const auto signal = [](Kind kind, View detail) {
    Bytes payload;
    encode_signal(kind, detail, payload);
    return payload;
  };
  sim::World world(1);
  testing::WrittenLog log;
  testing::MachineRig hot(world, {});
  testing::MachineRig cold(world, {.memory_bytes = 4 * kMiB});
  log.upgrade();
  log.propose(signal(Kind::kUpgrade, serialize(uint64_t{64 * kMiB})));
  for (int round = 0; round < 8; ++round) {
    for (int part = 0; part < 3; ++part) {
      log.write({{"EVAL", "for i = 1, 500 do redis.call('SET', ARGV[1] .. i, ('v'):rep(5000), 'PX', 1) end", "0",
                  fmt::format("{}.{}.", round, part)}});
    }
    log.now += 10;
    log.propose(signal(Kind::kSweep, {}));
  }
  hot.play(log);
  world.chaos().force("an operation seems long", 0.5);
  cold.play(log);
  ASSERT_EQ(hot.machine->state().catalog.capacity.memory_bytes, 64 * kMiB);
  EXPECT_LT(hot.machine->cache().stored_bytes(), kMiB);
  EXPECT_EQ(hot.machine->key_counts().expired, 8 * 3 * 500);
  EXPECT_EQ(cold.machine->fingerprint(), hot.machine->fingerprint());
  EXPECT_EQ(cold.machine->state().catalog.encode(), hot.machine->state().catalog.encode());
}

}  // namespace
}  // namespace lockstep::machine
