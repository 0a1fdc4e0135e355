// What clients get from whole nodes when a machine's clocks stand still or jump.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

using Kind = sim::Answer::Kind;

bool has_three_of_each(sim::Cluster& drawn) { return drawn.nodes().size() == 3 && drawn.replicas().size() == 3 + 1; }

class WrongClocks : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    ask(0, {"SET", "key", "old"});
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  sim::Answer ask(size_t node, const sim::Words& words) {
    sim::Connection connection(cluster, verdict, node);
    sim::Answer answer;
    connection.send(words, [&](const sim::Answer& given) { answer = given; });
    world.run_until([&] { return connection.idle(); }, 10s);
    return answer;
  }

  // Node 0 misses a write, and hears nothing of the log afterwards.
  sim::Loop& freeze_for_a_minute() {
    sim::Member& frozen = cluster.node(0);
    sim::Loop& clocks = frozen.machine.loop();
    for (const sim::Member* other : cluster.members()) {
      if (other != &frozen) world.network().cut(other->machine.name(), frozen.machine.name());
    }
    world.run_for(10ms);
    frozen.pause();
    const Instant frozen_at = clocks.now();
    world.run_for(2s);
    EXPECT_EQ(ask(1, {"SET", "key", "new"}).value.text, "OK");
    world.run_for(58s);
    clocks.step_clocks(frozen_at - clocks.now());
    frozen.resume();
    return clocks;
  }

  // Such reads are answered straight from the socket, if at all.
  std::vector<Bytes> read_on_idle_connections_after_freeze() {
    std::deque<sim::Connection> pool;
    std::vector<Bytes> values;
    const auto read_on_each = [&] {
      values.clear();
      for (sim::Connection& connection : pool)
        connection.send({"GET", "key"}, [&](const sim::Answer& answer) { values.emplace_back(answer.value.text); });
      EXPECT_TRUE(world.run_until([&] { return values.size() == pool.size(); }, 10s));
    };
    while (pool.size() < 8) pool.emplace_back(cluster, verdict, 0);
    for (int round = 0; round < 100; ++round) read_on_each();
    EXPECT_THAT(values, ::testing::Each("old"));
    freeze_for_a_minute().set_wall_error(0s);
    read_on_each();
    return values;
  }

  sim::World world{sim::first_seed(has_three_of_each)};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

TEST_F(WrongClocks, AFrozenNodeWhoseWallClockIsPutRightGivesNoStaleRead) {
  freeze_for_a_minute().set_wall_error(0s);
  EXPECT_EQ(ask(0, {"GET", "key"}).kind, Kind::kRefused);
}

TEST_F(WrongClocks, NorOnAConnectionThatItServedJustBefore) {
  EXPECT_THAT(read_on_idle_connections_after_freeze(), ::testing::Each(::testing::HasSubstr("this node")));
}

TEST_F(WrongClocks, ButItWouldIfALoneReadDidNotReadTheClocks) {
  world.chaos().plant("lone-read-keeps-old-clocks");
  EXPECT_THAT(read_on_idle_connections_after_freeze(), ::testing::Contains("old"));
}

TEST_F(WrongClocks, KnownLimitOneWhoseClocksAllStoodStillTakesItsLeaseForCurrent) {
  freeze_for_a_minute();
  const sim::Answer plain = ask(0, {"GET", "key"});
  EXPECT_EQ(ask(0, {"STRICT", "GET", "key"}).kind, Kind::kRefused);
  EXPECT_EQ(ask(0, {"GET", "key"}).kind, Kind::kRefused);
  EXPECT_KNOWN_FAULT(plain.value.text == "old", "nothing tells the node that a minute has passed");
}

TEST_F(WrongClocks, AWriteThatTwoReplicasCannotTimeIsToldWhy) {
  std::vector<sim::Member*> followers;
  for (sim::Member& replica : cluster.replicas()) {
    if (!replica.spare && &replica != cluster.leader()) followers.push_back(&replica);
  }
  followers[0]->crash(false);
  followers[1]->machine.loop().step_clocks(1min);
  world.run_for(3s);
  EXPECT_THAT(Bytes(ask(0, {"SET", "key", "new"}).value.text),
              ::testing::StartsWith("TRYAGAIN the clocks of the log replicas disagree"));
  EXPECT_EQ(ask(0, {"STRICT", "GET", "key"}).value.text, "old");
  followers[0]->start();
  world.run_for(3s);
  EXPECT_EQ(ask(0, {"SET", "key", "new"}).value.text, "OK");
}

}  // namespace
}  // namespace lockstep::node
