// Waiters in a simulated cluster of three nodes, where the log takes time and nodes restart.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"
#include "testing/machine_rig.h"

namespace lockstep::server {
namespace {

class FarWaiters : public ::testing::Test {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    heal();
  }
  void heal() {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }
  void delay_log_to(size_t node, Duration delay) {
    for (const sim::Member* member : cluster.members())
      world.network().set_delay(member->machine.name(), cluster.node(node).machine.name(), {delay, delay});
  }
  // The element that it has popped will be there, or "nil".
  const Bytes& send(size_t node, const Bytes& command) {
    Bytes& reply = replies.emplace_back();
    connections.emplace_back(cluster, verdict, node).send(testing::split(command), [&reply](const sim::Answer& answer) {
      reply = answer.value.items.empty() ? View("nil") : View(answer.value.items.back().text);
    });
    return reply;
  }
  // Returns how many have an element 5 s after one push has brought enough for all.
  size_t serve_line(size_t length, size_t nodes, int timeout_s) {
    for (size_t node = 0; node < nodes; ++node) delay_log_to(node, 60ms);
    Bytes push = "RPUSH jobs";
    for (size_t count = 0; count < length; ++count) {
      send(count % nodes, fmt::format("BLPOP jobs {}", timeout_s));
      push += " job";
      world.run_for(5ms);
    }
    world.run_for(500ms);
    send(0, push);
    world.run_for(5s);
    return std::ranges::count(replies, "job");
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  std::deque<Bytes> replies;
  std::deque<sim::Connection> connections;
};

TEST_F(FarWaiters, ALongLineOnOneNodeDoesNotTakeARoundForEach) { EXPECT_EQ(serve_line(200, 1, 0), 200); }

TEST_F(FarWaiters, NoneInALongLineAcrossNodesTimesOutBesideItsElement) { EXPECT_EQ(serve_line(200, 3, 2), 200); }

TEST_F(FarWaiters, OneOnADistantNodeIsNotPassed) {
  const Bytes& older = send(0, "BLPOP jobs 0");
  world.run_for(1s);
  delay_log_to(0, 300ms);
  send(1, "BLPOP jobs 0");
  world.run_for(3s);
  send(1, "RPUSH jobs job");
  world.run_for(2s);
  EXPECT_EQ(older, "job");
}

TEST_F(FarWaiters, ANodeThatHasRestartedKnowsOfOlderOnes) {
  const Bytes& older = send(0, "BLPOP jobs 0");
  world.run_for(1s);
  cluster.node(2).stop();
  world.run_for(3s);
  cluster.node(2).start();
  heal();
  delay_log_to(0, 20ms);
  send(2, "BLPOP jobs 0");
  world.run_for(1s);
  send(2, "RPUSH jobs job");
  world.run_for(1s);
  EXPECT_EQ(older, "job");
}

}  // namespace
}  // namespace lockstep::server
