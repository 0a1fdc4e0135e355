// Crowds of scripts that draw random numbers, in a simulated cluster with more work than its nodes can do.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

class CrowdedDraws : public ::testing::Test {
 protected:
  struct Tally {
    std::map<Bytes, int> replies;
    int refusals = 0;
  };

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    sim::add_node(cluster, 64 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  // Simulated work takes no time, so it is made to wait for a turn of the loop wherever it can pause.
  void set_turn(Duration turn) {
    world.chaos().force("a long operation pauses", 1);
    cluster.node(1).machine.loop().processor().set_costs({.turn = turn});
  }

  // In each round all the clients send it at once.
  Tally call(const Bytes& script, int clients, int rounds) {
    Tally tally;
    for (int round = 0; round < rounds; ++round) {
      std::deque<sim::Connection> connections;
      for (int client = 0; client < clients; ++client) {
        connections.emplace_back(cluster, verdict, 1).send({"EVAL", script, "0"}, [&](const sim::Answer& answer) {
          if (answer.kind == sim::Answer::Kind::kReply) ++tally.replies[Bytes(answer.value.text)];
          if (answer.kind == sim::Answer::Kind::kRefused) ++tally.refusals;
        });
      }
      EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(connections, &sim::Connection::idle); }, 10s));
    }
    return tally;
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

constexpr View kCostlyWin = "if math.random() < 0.5 then return 'lost' end for i = 1, 4e6 do end return 'won'";

TEST_F(CrowdedDraws, ACostlyDrawThatIsRefusedStandsWhenItIsSentAgain) {
  set_turn(40us);
  Tally tally = call(Bytes(kCostlyWin), 200, 1);
  ASSERT_GT(tally.refusals, 20);
  int wins = tally.replies["won"];
  for (int round = 0; round < 30 && tally.refusals > 0; ++round) {
    tally = call(Bytes(kCostlyWin), tally.refusals, 1);
    EXPECT_EQ(tally.replies["lost"], 0);
    wins += tally.replies["won"];
  }
  EXPECT_NEAR(wins, 100, 25);
}

TEST_F(CrowdedDraws, KnownFaultTheAnsweredLeanToCheapDrawsIfTheRefusedAreNotSentAgain) {
  set_turn(40us);
  Tally tally = call(Bytes(kCostlyWin), 200, 1);
  EXPECT_KNOWN_FAULT(2 * tally.replies["won"] < tally.replies["lost"], "costly work is refused first");
}

TEST_F(CrowdedDraws, ACrowdOfOneWideScriptIsRefusedNoMoreOftenIfItDraws) {
  const Bytes wide = "for i = 1, 2e6 do end for i = 1, 200 do redis.call('INCR', i) end";
  set_turn(5us);
  const int without = call(wide, 24, 4).refusals;
  world.run_for(15s);
  const int with = call("math.random() " + wide, 24, 4).refusals;
  EXPECT_LE(with, without);
}

}  // namespace
}  // namespace lockstep::node
