// Large work on cold data, in a simulated cluster with slow disks, beside a client that keeps writing one hot key.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"

namespace lockstep::node {
namespace {

constexpr int kKeys = 12'000;
constexpr Duration kSlowRead = 50ms;  // all the keys then take over 3 s

class ColdWork : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override { heal(); }
  void TearDown() override {
    EXPECT_EQ(verdict.text(), "");
    if (IsSkipped()) return;
    for (const sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
  }

  void heal() {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }

  // Sends it again, to the next node if `roaming`, while it is refused.
  Bytes ask(const sim::Words& words, bool roaming = false) {
    Bytes text;
    for (size_t tries = 0; tries == 0 || (text.starts_with("TRYAGAIN") && tries < 10); ++tries) {
      sim::Connection connection(cluster, verdict, roaming ? tries % 3 : 0);
      connection.send(words, [&](const sim::Answer& answer) { text = answer.value.text; });
      world.run_until([&] { return connection.idle(); }, 10s);
    }
    return text;
  }

  void fill_and_go_cold(const Bytes& set_options = "") {
    for (int first = 0; first < kKeys; first += 1000) {
      ask({"EVAL", "for i = ARGV[1], ARGV[1] + 999 do redis.call('SET', 'k' .. i, 1" + set_options + ") end", "0",
           std::to_string(first)});
    }
    world.run_for(100ms);
    for (sim::Member& member : cluster.nodes()) member.stop();
    world.run_for(2s);
    for (sim::Member& member : cluster.nodes()) {
      member.machine.disk().remove("data/hot").IgnoreError();
      member.start();
    }
    heal();
    write_on();
    world.run_for(200ms);
    longest_write = 0us;
  }
  void slow_down(size_t node) { cluster.node(node).machine.disk().timing().read = {kSlowRead, kSlowRead}; }

  void let_all_expire() {
    // Until one node has taken on the duty, two may propose the same sweep, and the second meets unread keys.
    ask({"SET", "early", "1", "PX", "1"});
    world.run_for(2s);
    for (size_t node = 0; node < 3; ++node) slow_down(node);
    world.run_until([&] { return cluster.node(2).figure("expired_keys") > kKeys; }, 60s);
    EXPECT_EQ(cluster.node(2).figure("expired_keys"), kKeys + 1);
  }

  void write_on() {
    if (!bystander) bystander.emplace(cluster, verdict, 2);
    bystander->send({"INCR", "hot"}, [this](const sim::Answer& answer) {
      EXPECT_EQ(answer.kind, sim::Answer::Kind::kReply);
      longest_write = std::max(longest_write, world.now() - answer.sent);
      if (answer.kind == sim::Answer::Kind::kReply && bystander_goes_on) write_on();
    });
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  std::optional<sim::Connection> bystander;
  bool bystander_goes_on = true;
  Duration longest_write{0};
};

const sim::Words kAddUp{
    "EVAL", "local n = 0 for i = 0, ARGV[1] - 1 do n = n + redis.call('INCR', 'k' .. i) end return tostring(n)", "0",
    std::to_string(kKeys)};

TEST_F(ColdWork, AScriptOnManyColdKeysHoldsUpNobodyAndRunsOnce) {
  fill_and_go_cold();
  for (size_t node = 0; node < 3; ++node) slow_down(node);
  EXPECT_EQ(ask(kAddUp, true), std::to_string(2 * kKeys));
  world.run_for(5s);
  EXPECT_LT(longest_write, 200ms);
}

TEST_F(ColdWork, SoDoesOneUnderTheWatchOfAnAbsentKeyAfterManyOthersWereDeleted) {
  fill_and_go_cold();
  sim::Connection watcher(cluster, verdict, 0, server::Port::kStrict);
  watcher.send({"WATCH", "absent"});
  world.run_for(100ms);
  for (int round = 0; round < 20; ++round) {
    ask({"EVAL", "for i = 1, 3000 do redis.call('SET', ARGV[1] .. i, 1) redis.call('DEL', ARGV[1] .. i) end", "0",
         fmt::format("gone{}:", round)});
  }
  for (sim::Member& member : cluster.nodes()) member.machine.disk().timing().read = {5ms, 5ms};
  longest_write = 0us;
  watcher.send({"MULTI"});
  watcher.send({kAddUp[0], kAddUp[1], "0", "600"});
  watcher.send({"EXEC"},
               [](const sim::Answer& answer) { EXPECT_TRUE(answer.is(resp::Type::kArray)) << answer.value.text; });
  ASSERT_TRUE(world.run_until([&] { return watcher.idle(); }, 10s));
  EXPECT_EQ(ask({"GET", "k599"}), "2");
  EXPECT_LT(longest_write, 200ms);
}

TEST_F(ColdWork, AChainOfColdKeysDelaysOnlyItsOwnClient) {
  constexpr int kLinks = 3000;
  ask({"EVAL", "for i = 1, ARGV[1] - 1 do redis.call('SET', 'link' .. i, 'link' .. i + 1) end", "0",
       std::to_string(kLinks)});
  fill_and_go_cold();
  for (sim::Member& member : cluster.nodes()) member.machine.disk().timing().read = {2ms, 2ms};
  EXPECT_EQ(ask({"EVAL",
                 "local key, n = 'link1', 0 while key do key, n = redis.call('GET', key), n + 1 end "
                 "return tostring(redis.call('INCRBY', 'links', n))",
                 "0"}),
            std::to_string(kLinks));
  world.run_for(2s);
  EXPECT_LT(longest_write, 200ms);
}

// Its word that it is falling behind comes when the sender has logged seconds of reads for it.
TEST_F(ColdWork, EndlessChainsOfScriptsDoNotLeaveASlowerNodeBehind) {
  fill_and_go_cold();
  bystander_goes_on = false;
  world.run_for(100ms);
  for (sim::Member& member : cluster.nodes()) member.machine.disk().timing().read = {1ms, 1ms};
  sim::Member& slow = cluster.node(2);
  slow.machine.disk().timing().read = {20ms, 20ms};
  for (int round = 0; round < 10 && slow.figure("leases_lost") == 0; ++round) {
    sim::Connection pipeline(cluster, verdict, 0);
    for (int script = 0; script < 300; ++script) {
      pipeline.send({"EVAL", "return redis.call('GET', 'k' .. redis.call('INCRBY', KEYS[1], 7919) % ARGV[1])", "1",
                     "counter", std::to_string(kKeys)});
    }
    ASSERT_TRUE(world.run_until([&] { return pipeline.idle(); }, 10s));
  }
  EXPECT_EQ(slow.figure("leases_lost"), 0);
}

TEST_F(ColdWork, AScriptThatScansColdKeysDelaysOnlyItsOwnClient) {
  fill_and_go_cold();
  for (sim::Member& member : cluster.nodes()) member.machine.disk().timing().read = {10ms, 10ms};
  EXPECT_EQ(
      ask({"EVAL",
           "local at, n = '0', 0 repeat local step = redis.call('SCAN', at, 'MATCH', 'k1*') at = step[1] "
           "for _, key in ipairs(step[2]) do n = n + redis.call('DEL', key) end until at == '0' return tostring(n)",
           "0"}),
      "3111");
  world.run_for(2s);
  EXPECT_LT(longest_write, 200ms);
}

TEST_F(ColdWork, AWriteWaitsForAnotherNodeThatIsSlowerToRead) {
  fill_and_go_cold();
  cluster.node(2).machine.disk().timing().read = {20ms, 20ms};
  sim::Words erase{"DEL"};
  for (int key = 0; key < kKeys; ++key) erase.push_back(fmt::format("k{}", key));
  ask(erase);
  world.run_for(5s);
  EXPECT_EQ(ask({"GET", "k7"}), "");
  EXPECT_LT(longest_write, 200ms);
}

TEST_F(ColdWork, ColdKeysThatExpireTogetherHoldUpNobody) {
  fill_and_go_cold(", 'EX', 30");
  let_all_expire();
  EXPECT_LT(longest_write, 2 * kSlowRead);
}

// More of them come due while a sweep's keys are being read.
TEST_F(ColdWork, NorDoThoseThatExpireOneAfterAnother) {
  fill_and_go_cold(", 'PX', 30000 + math.floor(i / 3)");
  let_all_expire();
  EXPECT_LT(longest_write, 3 * kSlowRead);
}

TEST_F(ColdWork, NorDoThoseThatAreColdOnOnlyOneNode) {
  for (int node = 0; node < 2; ++node) sim::add_node(cluster, 256 * kMiB);
  heal();
  sim::Connection connection(cluster, verdict, 3);
  const auto await = [&] { ASSERT_TRUE(world.run_until([&] { return connection.idle(); }, 10s)); };
  constexpr int kMany = 2 * kKeys;
  for (int first = 0; first < kMany; first += 1000) {
    connection.send({"EVAL", "for i = ARGV[1], ARGV[1] + 999 do redis.call('SET', i, 1, 'PX', 8000) end", "0",
                     std::to_string(first)});
    await();
  }
  sim::Member& cold = cluster.node(4);
  cold.stop();
  ASSERT_TRUE(world.run_until([&] { return !cold.machine.running(); }, 20s));
  cold.machine.disk().remove("data/hot").IgnoreError();
  cold.start();
  heal();
  cold.machine.disk().timing().read = {20ms, 20ms};
  bystander.emplace(cluster, verdict, 4);
  write_on();
  world.run_until([&] { return cold.figure("expired_keys") == kMany || HasFailure(); }, 90s);
  EXPECT_EQ(cold.figure("expired_keys"), kMany);
}

// As above, with a slower disk.
class MassExpiry : public ColdWork {
 protected:
  static constexpr int kMany = 5 * kKeys;
  static constexpr size_t kHot = 3;
  static constexpr size_t kCold = 4;

  void SetUp() override {
    for (int node = 0; node < 2; ++node) sim::add_node(cluster, 256 * kMiB);
    heal();
    sim::Connection connection(cluster, verdict, kHot);
    for (int first = 0; first < kMany; first += 1000) {
      connection.send({"EVAL", "for i = ARGV[1], ARGV[1] + 999 do redis.call('SET', i, 1, 'PX', 12000) end", "0",
                       std::to_string(first)});
      ASSERT_TRUE(world.run_until([&] { return connection.idle(); }, 10s));
    }
    sim::Member& cold = cluster.node(kCold);
    cold.stop();
    ASSERT_TRUE(world.run_until([&] { return !cold.machine.running(); }, 20s));
    cold.machine.disk().remove("data/hot").IgnoreError();
    cold.start();
    heal();
    slow_down(kCold);
  }

  bool fails_meanwhile(size_t node, const sim::Words& words) {
    sim::Connection connection(cluster, verdict, node);
    bool failed = false;
    while (!failed && cluster.node(kCold).figure("expired_keys") < kMany && world.now() < 120s) {
      connection.send(words, [&](const sim::Answer& answer) { failed = answer.kind != sim::Answer::Kind::kReply; });
      world.run_until([&] { return connection.idle(); }, 10s);
      world.run_for(50ms);
    }
    return failed;
  }
};

TEST_F(MassExpiry, DbsizeIsAnsweredWhileTheSweepsAreFarBehind) { EXPECT_FALSE(fails_meanwhile(kHot, {"DBSIZE"})); }

TEST_F(MassExpiry, TheClientsOfAColdNodeWithAVerySlowDiskGetNoErrors) {
  EXPECT_FALSE(fails_meanwhile(kCold, {"INCR", "hot"}));
  EXPECT_EQ(cluster.node(kCold).figure("leases_lost"), 0);
}

TEST_F(MassExpiry, NorDoTheyIfItLastsForOverAMinute) {
  ASSERT_TRUE(world.run_until([&] { return cluster.node(kCold).figure("expired_keys") > kKeys / 2; }, 20s));
  cluster.node(kCold).machine.disk().timing().read = {300ms, 300ms};
  EXPECT_FALSE(fails_meanwhile(kCold, {"INCR", "hot"}));
  EXPECT_GT(world.now(), 90s);
}

TEST_F(ColdWork, ANodeThatDiesWhileItReadsIsNotWaitedForLong) {
  fill_and_go_cold();
  slow_down(1);
  sim::Connection first(cluster, verdict, 0);
  first.send(kAddUp);
  world.run_for(500ms);
  cluster.node(1).crash(false);
  world.run_until([&] { return first.idle(); }, 10s);
  EXPECT_TRUE(first.was_refused());
  EXPECT_EQ(ask(kAddUp), std::to_string(2 * kKeys));
  cluster.node(1).machine.disk().timing() = cluster.disk_timing();
  cluster.node(1).start();
  heal();
}

TEST_F(ColdWork, HeavyWritesDoNotKeepWaitingForOneNodeThatAnswersLate) {
  const auto time_of_heavy_writes = [&] {
    const Duration began = world.now();
    for (int write = 0; write < 12; ++write)
      EXPECT_EQ(ask({"EVAL", "for i = 1, 2e7 do end return redis.call('SET', 'k', 1)", "0"}), "OK");
    return world.now() - began;
  };
  const Duration usual = time_of_heavy_writes();
  ASSERT_GE(cluster.node(0).figure("heavy_writes"), 12);
  for (const sim::Machine& other : world.machines())
    world.network().set_delay(cluster.node(2).machine.name(), other.name(), {250ms, 250ms});
  time_of_heavy_writes();
  EXPECT_LT(time_of_heavy_writes(), usual + 1s);
}

TEST_F(ColdWork, ADigestReadsThePagesOfLargeValuesSideBySide) {
  for (int first = 0; first < 30'000; first += 1000) {
    ask({"EVAL",
         "for i = ARGV[1], ARGV[1] + 999 do redis.call('HSETEX', 'h', 'EX', 9999, 'FIELDS', 1, i, ('v'):rep(30)) end "
         "redis.call('APPEND', 's', ('v'):rep(300000))",
         "0", std::to_string(first)});
  }
  ASSERT_EQ(ask({"STRLEN", "s"}), "9000000");
  world.run_for(3s);
  slow_down(0);
  sim::Connection connection(cluster, verdict, 0);
  connection.send({"LOCKSTEP", "DIGEST"},
                  [](const sim::Answer& answer) { EXPECT_TRUE(answer.is(resp::Type::kArray)); });
  const Duration began = world.now();
  EXPECT_TRUE(world.run_until([&] { return connection.idle(); }, 200s));
  EXPECT_LT(world.now() - began, 25s);
}

}  // namespace
}  // namespace lockstep::node
