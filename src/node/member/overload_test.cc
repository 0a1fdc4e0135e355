// More pipelines of costly writes than a simulated cluster has the processor time for.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"

namespace lockstep::node {
namespace {

// A pipeline that has begun waits behind the others for longer than it may go without a reply.
TEST(Overload, KnownFaultSomeOfManyPipelinesOfCostlyWritesAreCutShort) {
  constexpr size_t kPipelines = 30;
  constexpr int kDepth = 20;
  const sim::Words costly = {"EVAL", "for i = 1, 640000 do end return redis.call('INCR', KEYS[1])", "1", "runs"};
  set_least_severity(Severity::kFatal);
  sim::World world(sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; }));
  sim::Verdict verdict(world);
  sim::Cluster cluster(world);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  world.run_for(1s);
  for (sim::Member& member : cluster.nodes()) member.machine.loop().processor().set_costs({.look = 6us, .speed = 0.2});

  std::deque<sim::Connection> connections;
  const auto all_answered = [&] { return std::ranges::all_of(connections, &sim::Connection::idle); };
  int ran = 0;
  int not_run = 0;
  for (size_t client = 0; client < kPipelines; ++client) {
    sim::Connection& connection = connections.emplace_back(cluster, verdict, client % 3);
    for (int write = 0; write < kDepth; ++write) {
      connection.send(costly, [&](const sim::Answer& answer) {
        if (answer.kind == sim::Answer::Kind::kReply) ++ran;
        if (answer.value.text.starts_with("NOTRUN")) ++not_run;
      });
    }
  }
  ASSERT_TRUE(world.run_until(all_answered, 2min));

  connections.emplace_back(cluster, verdict, 0).send({"STRICT", "GET", "runs"}, [&](const sim::Answer& answer) {
    EXPECT_EQ(answer.value.text, std::to_string(ran));
  });
  ASSERT_TRUE(world.run_until(all_answered, 10s));
  EXPECT_EQ(verdict.text(), "");
  if (not_run > 0) GTEST_SKIP() << "known fault: " << not_run << " writes get NOTRUN";
}

}  // namespace
}  // namespace lockstep::node
