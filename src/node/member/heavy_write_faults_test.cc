// One member of a simulated cluster fails at each step of a heavy write, while other clients write through all nodes.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/invariants.h"
#include "sim/cluster/seeds.h"

namespace lockstep::node {
namespace {

using Kind = sim::Answer::Kind;

enum class Victim : uint8_t { kSender, kOtherNode, kLeader };
enum class Fault : uint8_t { kKill, kPowerLoss, kPause, kIsolation };

constexpr Duration kHop = 5ms;  // so a trip through the log takes 20 ms
constexpr Duration kOutage = 8s;

// A counter, with the bounds that its clients' answers put on it.
struct Tally {
  void note(Kind answer) {
    least += answer == Kind::kReply ? 1 : 0;
    most += answer != Kind::kRefused ? 1 : 0;
  }

  int64_t least = 0;
  int64_t most = 0;
};

class HeavyWriteFaults : public ::testing::TestWithParam<std::tuple<Victim, Fault>> {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    world.network().timing().delay = {kHop, kHop};
    world.chaos().force("a long operation pauses", 1);
    for (sim::Member& member : cluster.nodes()) member.machine.loop().processor().set_costs({.turn = 1ms});
    recover();
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  // By default it outlasts its deadline. Returns when it has bounced, and node 0 is about to announce it to the others.
  void send_heavy_write(const Bytes& loops = "8e6") {
    const uint64_t bounces = cluster.node(0).figure("bounced_writes");
    for (const char* path : {"a write bounces", "a write seems heavy"}) world.chaos().force(path, 1);
    send(0, {"EVAL", "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])", "1", "heavy", loops}, heavy);
    EXPECT_TRUE(world.run_until([&] { return cluster.node(0).figure("bounced_writes") > bounces; }, 1s));
    for (const char* path : {"a write bounces", "a write seems heavy"}) world.chaos().force(path, 0);
  }
  void send(size_t node, const sim::Words& words, Tally& tally) {
    connections.emplace_back(cluster, verdict, node).send(words, [&](const auto& answer) { tally.note(answer.kind); });
  }
  void write_for(Duration length, Duration period) {
    for (const Duration end = world.now() + length; world.now() < end; world.run_for(period))
      send(connections.size() % 3, {"INCR", "small"}, small);
  }

  void strike() {
    is_struck = true;
    const auto [whom, fault] = GetParam();
    sim::Member& victim = whom == Victim::kLeader ? *cluster.leader() : cluster.node(whom == Victim::kSender ? 0 : 1);
    if (fault == Fault::kPause) {
      victim.pause();
    } else if (fault == Fault::kIsolation) {
      for (const sim::Member* other : cluster.members()) {
        if (other != &victim) world.network().partition({victim.machine.name()}, {other->machine.name()});
      }
    } else {
      victim.crash(fault == Fault::kPowerLoss);
    }
  }
  void recover() {
    is_struck = false;
    world.network().heal();
    for (sim::Member* member : cluster.members()) {
      if (member->machine.paused()) member->resume();
      if (!member->machine.running() && !member->spare) member->start();
    }
    world.run_for(8s);  // what the victim had sent may only now be run
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 30s));
  }

  // That it is answered shows that the node holds no writes back.
  void expect_count(size_t node, const Bytes& key, Tally& tally) {
    std::optional<sim::Answer> got;
    connections.emplace_back(cluster, verdict, node).send({"INCRBY", key, "0"}, [&](const auto& each) { got = each; });
    ASSERT_TRUE(world.run_until([&] { return got.has_value(); }, 10s));
    ASSERT_EQ(got->kind, Kind::kReply) << "node " << node << ": " << got->value.text;
    EXPECT_GE(got->value.number, tally.least) << key;
    if (is_struck) return;  // a write that is in doubt may yet run
    EXPECT_LE(got->value.number, tally.most) << key;
    tally = {got->value.number, got->value.number};
  }

  sim::World world{
      sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3 && drawn.replicas().size() == 4; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  sim::Invariants invariants{cluster, verdict};
  bool is_struck = false;
  Tally heavy;
  Tally small;
  std::deque<sim::Connection> connections;
};

TEST_P(HeavyWriteFaults, NoWriteIsLostOrRepeatedAndNoneStaysHeld) {
  std::set<bool> was_sent;
  for (const Duration moment : {0ms, 20ms, 40ms, 60ms, 80ms, 100ms, 120ms, 140ms, 160ms, 180ms, 200ms, 1000ms}) {
    SCOPED_TRACE(fmt::format("struck after {} ms", moment / 1ms));
    const uint64_t sent_before = cluster.node(0).figure("heavy_writes");
    send_heavy_write();
    write_for(moment, 10ms);
    was_sent.insert(cluster.node(0).figure("heavy_writes") > sent_before);
    strike();
    write_for(kOutage, 100ms);
    expect_count(2, "small", small);
    recover();
    for (sim::Connection& connection : connections) connection.close();
    connections.clear();
    for (size_t node = 0; node < 3; ++node) {
      expect_count(node, "small", small);
      expect_count(node, "heavy", heavy);
    }
  }
  EXPECT_EQ(was_sent.size(), 2);
  EXPECT_GT(heavy.least, 0);
}

TEST_F(HeavyWriteFaults, WithoutOneTheClientsOfOtherNodesAreListedDuringTheHalt) {
  connections.emplace_back(cluster, verdict, 1).send({"CLIENT", "SETNAME", "worker"});
  world.run_for(1s);
  send_heavy_write("1");
  int listed = 0;
  for (int list = 0; list < 30; ++list, world.run_for(10ms)) {
    connections.emplace_back(cluster, verdict, 2).send({"CLIENT", "LIST"}, [&](const sim::Answer& answer) {
      listed += answer.value.text.find("name=worker") != View::npos ? 1 : 0;
    });
  }
  world.run_for(2s);
  EXPECT_EQ(listed, 30);
}

INSTANTIATE_TEST_SUITE_P(Each, HeavyWriteFaults,
                         ::testing::Combine(::testing::Values(Victim::kSender, Victim::kOtherNode, Victim::kLeader),
                                            ::testing::Values(Fault::kKill, Fault::kPowerLoss, Fault::kPause,
                                                              Fault::kIsolation)));

}  // namespace
}  // namespace lockstep::node
