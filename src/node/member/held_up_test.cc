// One write holds up apply for seconds, in a simulated cluster. A slow disk read stands for any long work.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/invariants.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

using Kind = sim::Answer::Kind;

class HeldUp : public ::testing::Test {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    heal();
    ask(0, {"EVAL", "for i = 0, 999 do redis.call('SET', 'cold' .. i, ('v'):rep(1000)) end", "0"});
    world.run_for(200ms);  // a node that stopped before applying that would do so at its start, and have the keys hot
    for (sim::Member& member : cluster.nodes()) member.stop();
    world.run_for(2s);
    for (sim::Member& member : cluster.nodes()) member.start();
    heal();
    ask(0, {"SET", "hot", "old"});
    world.run_for(100ms);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  void heal() {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }
  void slow_down(size_t node, Duration read = 5s) { cluster.node(node).machine.disk().timing().read = {read, read}; }
  void slow_down_all(Duration read = 5s) {
    for (size_t node = 0; node < 3; ++node) slow_down(node, read);
  }

  // On a new connection. The answers are there once it is idle.
  std::vector<sim::Answer>& send(size_t node, const std::vector<sim::Words>& pipeline) {
    std::vector<sim::Answer>& got = answers.emplace_back();
    sim::Connection& connection = connections.emplace_back(cluster, verdict, node);
    for (const sim::Words& words : pipeline) connection.send(words, [&got](const auto& each) { got.push_back(each); });
    return got;
  }
  sim::Answer ask(size_t node, const sim::Words& words) {
    const std::vector<sim::Answer>& got = send(node, {words});
    EXPECT_TRUE(world.run_until([&] { return !got.empty(); }, 10s));
    return got.at(0);
  }
  Bytes named_by(size_t node) {
    Bytes host;
    sim::Connection& connection = connections.emplace_back(cluster, verdict, node, server::Port::kCluster);
    connection.send({"CLUSTER", "SLOTS"}, [&](const sim::Answer& answer) {
      if (!answer.value.items.empty()) host = answer.value.items[0].items[2].items[0].text;
    });
    EXPECT_TRUE(world.run_until([&] { return connection.idle(); }, 5s));
    return host;
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  sim::Invariants invariants{cluster, verdict};
  std::deque<std::vector<sim::Answer>> answers;
  std::deque<sim::Connection> connections;
};

TEST_F(HeldUp, EverywhereItStopsNoReadAndLaterWritesAreRefused) {
  slow_down_all();
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(100ms);
  send(1, {{"SET", "other", "1"}});
  world.run_for(500ms);
  const auto& late = send(2, {{"SET", "late", "1"}});
  for (size_t round = 0; round < 40; ++round) {
    EXPECT_EQ(ask(round % 3, {"GET", "hot"}).value.text, "old");
    world.run_for(100ms);
  }
  EXPECT_EQ(late.at(0).kind, Kind::kRefused);
  for (const sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
}

TEST_F(HeldUp, TheMapGoesOnNamingALiveNodeButNoDeadOne) {
  const Bytes master = named_by(0);
  ASSERT_NE(master, "");
  slow_down_all(25s);
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(100ms);
  size_t dead = 0;
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_EQ(named_by(node), master);
    if (cluster.node(node).machine.name() == master) dead = node;
  }
  cluster.node(dead).crash(false);
  world.run_for(300ms);
  EXPECT_NE(named_by((dead + 1) % 3), master);
}

TEST_F(HeldUp, KnownFaultItNamesNoOtherUntilTheWriteEnds) {
  const Bytes master = named_by(0);
  size_t dead = 0;
  while (cluster.node(dead).machine.name() != master) ++dead;
  slow_down_all(25s);
  send((dead + 1) % 3, {{"APPEND", "cold0", "!"}});
  world.run_for(1s);
  cluster.node(dead).crash(false);
  world.run_for(3s);
  ASSERT_EQ(ask((dead + 1) % 3, {"GET", "hot"}).value.text, "old");
  EXPECT_KNOWN_FAULT(named_by((dead + 1) % 3).empty(), "the probes that would declare it down stand behind the write");
}

TEST_F(HeldUp, NoKeyIsSeenLongAfterItsDeadline) {
  ask(0, {"EVAL", "redis.call('SELECT', 1) redis.call('SET', 'brief', 1, 'PX', 500)", "0"});
  slow_down_all();
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(3s);
  const auto& counted = send(1, {{"SELECT", "1"}, {"DBSIZE"}});
  const auto& listed = send(1, {{"SELECT", "1"}, {"KEYS", "*"}});
  world.run_for(5s);
  EXPECT_EQ(counted.at(1).value.number, 0);  // or it is refused
  EXPECT_TRUE(listed.at(1).value.items.empty());
}

// The slow network sees to it that an answer is on its way when the node is paused.
TEST_F(HeldUp, NorByANodeThatLearnsTheTimeLate) {
  for (const sim::Member* member : cluster.members())
    world.network().set_delay(member->machine.name(), cluster.node(1).machine.name(), {250ms, 250ms});
  world.run_for(3s);
  ask(0, {"EVAL", "redis.call('SELECT', 1) redis.call('SET', 'brief', 1, 'PX', 200)", "0"});
  slow_down_all();
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(1400ms);
  cluster.node(1).pause();
  world.run_for(810ms);
  const auto& listed = send(1, {{"SELECT", "1"}, {"KEYS", "*"}});
  world.run_for(10ms);
  cluster.node(1).resume();
  world.run_for(6s);
  EXPECT_TRUE(listed.at(1).value.items.empty());
}

// A pause delays the sweeps, so the last entry is a little later than the keys' deadline.
TEST_F(HeldUp, NorAreManyCountedWhoseSweepIsLate) {
  ask(0, {"EVAL", "redis.call('SELECT', 1) for i = 1, 6000 do redis.call('SET', i, 1, 'PX', 3000) end", "0"});
  const int64_t left_ms = ask(0, {"EVAL", "redis.call('SELECT', 1) return redis.call('PTTL', 1)", "0"}).value.number;
  const Duration deadline = world.now() + left_ms * 1ms;
  world.run_for(deadline - 50ms - world.now());
  for (sim::Member& member : cluster.nodes()) member.pause();
  world.run_for(800ms);
  slow_down_all();
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(50ms);
  for (sim::Member& member : cluster.nodes()) member.resume();
  world.run_for(deadline + 2050ms - world.now());
  const auto& counted = send(1, {{"SELECT", "1"}, {"DBSIZE"}});
  world.run_for(6s);
  EXPECT_EQ(counted.at(1).value.number, 0);  // or it is refused
}

TEST_F(HeldUp, OnOneNodeItStopsThatNodesReads) {
  slow_down(2);
  send(2, {{"APPEND", "cold0", "!"}});
  world.run_for(500ms);
  EXPECT_EQ(ask(0, {"SET", "hot", "new"}).value.text, "OK");
  world.run_for(2s);
  EXPECT_EQ(ask(2, {"GET", "hot"}).kind, Kind::kRefused);
}

TEST_F(HeldUp, AlsoIfOnlyItsOwnWriteIsQueued) {
  slow_down(2);
  send(2, {{"APPEND", "cold0", "!"}});
  world.run_for(2100ms);
  EXPECT_EQ(ask(2, {"GET", "hot"}).kind, Kind::kRefused);
}

TEST_F(HeldUp, BesideADeadNodeItStopsNoRead) {
  cluster.node(2).crash(false);
  world.run_for(100ms);
  slow_down_all();
  send(0, {{"APPEND", "cold0", "!"}});
  for (size_t round = 0; round < 40; ++round) {
    world.run_for(100ms);
    EXPECT_EQ(ask(round % 2, {"GET", "hot"}).value.text, "old");
  }
}

TEST_F(HeldUp, UnlessThatNodeMayHaveAcknowledgedAWriteBehindIt) {
  slow_down(0);
  slow_down(1);
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(1500ms);
  EXPECT_EQ(ask(2, {"SET", "hot", "new"}).value.text, "OK");
  cluster.node(2).crash(false);
  world.run_for(2s);
  for (const size_t node : {0, 1}) EXPECT_EQ(ask(node, {"GET", "hot"}).kind, Kind::kRefused);
}

TEST_F(HeldUp, WithMostNodesDeadOneAfterAnotherStopsNoRead) {
  for (const size_t node : {1, 2}) cluster.node(node).crash(false);
  world.run_for(100ms);
  slow_down(0);
  for (const char* key : {"cold0", "cold500"}) {
    send(0, {{"APPEND", key, "!"}});
    for (size_t round = 0; round < 55; ++round) {
      world.run_for(100ms);
      EXPECT_EQ(ask(0, {"GET", "hot"}).value.text, "old");
    }
  }
  EXPECT_EQ(cluster.node(0).figure("leases_lost"), 0);
}

TEST_F(HeldUp, UnlessOneThatIsLeftHasPassedIt) {
  cluster.node(2).crash(false);
  world.run_for(100ms);
  slow_down(0);
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(2100ms);
  EXPECT_EQ(ask(0, {"GET", "hot"}).kind, Kind::kRefused);
}

TEST_F(HeldUp, OrOneOfTheDeadHasAcknowledgedAWriteBehindIt) {
  cluster.node(1).crash(false);
  world.run_for(100ms);
  cluster.node(2).pause();
  slow_down(0);
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(1s);
  cluster.node(2).resume();
  EXPECT_EQ(ask(2, {"SET", "hot", "new"}).value.text, "OK");
  cluster.node(2).crash(false);
  world.run_for(2s);
  EXPECT_EQ(ask(0, {"GET", "hot"}).kind, Kind::kRefused);
}

TEST_F(HeldUp, OnAMajorityNoStrictReadMissesWhatAnotherNodeHasShown) {
  slow_down(0);
  slow_down(1);
  send(0, {{"EVAL", "redis.call('APPEND', 'cold0', '!') redis.call('SET', 'hot', 'new')", "0"}});
  ASSERT_TRUE(world.run_until([&] { return cluster.node(0).figure("apply_stalls") > 0; }, 1s));
  world.run_for(100ms);
  ASSERT_EQ(ask(2, {"GET", "hot"}).value.text, "new");
  world.run_for(2s);
  EXPECT_NE(ask(1, {"STRICT", "GET", "hot"}).value.text, "old");
}

// The script bounces just before the write that holds up all, so its fence waits, and so does what was sent behind it.
TEST_F(HeldUp, WritesThatHaveBouncedOrAreVoidAreRefused) {
  slow_down_all(200ms);
  send(0, {{"APPEND", "cold1", "!"}});  // the rest queue behind it
  world.run_for(50ms);
  slow_down_all();
  const auto& costly = send(0, {{"EVAL", "for i = 1, 2e7 do end return redis.call('SET', 'hot', 'new')", "0"}});
  sim::Connection& connection = connections.back();
  world.run_for(20ms);
  send(0, {{"APPEND", "cold0", "!"}});
  world.run_for(20ms);
  std::optional<Kind> behind;
  connection.send({"SET", "hot", "newer"}, [&](const sim::Answer& answer) { behind = answer.kind; });
  world.run_for(2s);
  EXPECT_EQ(costly.at(0).kind, Kind::kRefused);
  EXPECT_EQ(behind, Kind::kRefused);
  world.run_for(10s);
  EXPECT_EQ(ask(0, {"STRICT", "GET", "hot"}).value.text, "old");
}

}  // namespace
}  // namespace lockstep::node
