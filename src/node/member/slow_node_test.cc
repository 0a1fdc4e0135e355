// Nodes that cannot keep up with a bulk load, on simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "log/replica/overview.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

class SlowNode : public ::testing::Test {
 protected:
  static constexpr size_t kLoaded = 1;
  static constexpr size_t kSlow = 3;

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    while (cluster.nodes().size() <= kSlow) sim::add_node(cluster, 64 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    for (size_t node = kLoaded; node <= kSlow; ++node) set_speed(node, 1);
    loader.emplace(cluster, verdict, kLoaded);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  void set_speed(size_t node, double speed) {
    cluster.node(node).machine.loop().processor().set_costs({.look = 20us, .speed = speed});
  }
  bool serves(size_t node) { return cluster.node(node).node()->state() == feed::NodeState::kServing; }

  // Returns how many pipelines were written.
  int load_for(Duration time, Visitor<bool()> done = [] { return false; }) {
    int pipelines = 0;
    for (const Duration end = world.now() + time; world.now() < end && !done(); ++pipelines) {
      for (int write = 0; write < 60; ++write)
        loader->send({"EVAL", "for i = 1, 100000 do end return redis.call('INCR', 'runs')", "0"});
      world.run_until([&] { return loader->idle(); }, 1min);
    }
    return pipelines;
  }
  Bytes status() {
    std::optional<Bytes> text;
    cluster.admin().survey([&](log::Survey survey) { text = log::Overview(std::move(survey)).text(20); });
    load_for(5s, [&] { return text.has_value(); });
    return text.value_or("");
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  std::optional<sim::Connection> loader;
};

TEST_F(SlowNode, SlowsNoOtherAndIsOutOfServiceAndNamedUntilItIsMended) {
  const int usual = load_for(4s);
  set_speed(kSlow, 0.15);
  EXPECT_GT(load_for(4s), usual * 3 / 4);
  load_for(10s, [&] { return !serves(kSlow); });
  load_for(1s);
  EXPECT_THAT(status(), ::testing::ContainsRegex("node3:[0-9]+: too slow"));
  EXPECT_EQ(cluster.node(kSlow).figure("too_slow"), 1);
  load_for(4s);
  EXPECT_EQ(cluster.node(kSlow).figure("comeback_pleas"), 0);
  set_speed(kSlow, 4);
  load_for(15s, [&] { return serves(kSlow); });
  EXPECT_TRUE(serves(kSlow));
  EXPECT_EQ(cluster.node(kSlow).figure("leases_lost"), 1);
}

TEST_F(SlowNode, RefusesWritesThatItCouldNotApplyInTime) {
  set_speed(kSlow, 0.15);
  const Duration began = world.now();
  std::deque<sim::Connection> clients;
  load_for(5s, [&] {
    if (world.now() < began + 700ms) return false;  // it cannot know yet
    clients.emplace_back(cluster, verdict, kSlow).send({"INCR", "n"}, [](const sim::Answer& answer) {
      EXPECT_NE(answer.kind, sim::Answer::Kind::kUnknown);
    });
    return !serves(kSlow);
  });
  ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(clients, &sim::Connection::idle); }, 2s));
}

TEST_F(SlowNode, KnownFaultAWriteThatItLoggedBeforeItKnewIsInDoubt) {
  set_speed(kSlow, 0.02);
  load_for(100ms);
  sim::Connection client(cluster, verdict, kSlow);
  bool is_in_doubt = false;
  client.send({"INCR", "n"}, [&](const auto& answer) { is_in_doubt = answer.kind == sim::Answer::Kind::kUnknown; });
  ASSERT_TRUE(world.run_until([&] { return client.idle(); }, 3s));
  EXPECT_KNOWN_FAULT(is_in_doubt, "it takes a node over 0.3 s to learn that it is too slow");
}

TEST_F(SlowNode, SendsItsClientsAwayIfItStaysJustWithinItsLease) {
  const auto time_at = [&](size_t node) { return cluster.node(node).node()->machine()->state().time; };
  load_for(8s, [&] {
    const UnixMs lag_ms = time_at(kLoaded) - time_at(kSlow);
    EXPECT_LT(lag_ms, 1650);
    set_speed(kSlow, lag_ms < 1300 ? 0.2 : 0.8);
    return !serves(kSlow);
  });
  EXPECT_FALSE(serves(kSlow));
}

// The others are idle for most of the time, so it has far less than half of their speed.
TEST_F(SlowNode, SoItDoesIfItStaysOverHalfASecondBehind) {
  const auto time_at = [&](size_t node) { return cluster.node(node).node()->machine()->state().time; };
  for (const Duration end = world.now() + 5s; serves(kSlow) && world.now() < end;) {
    const UnixMs lag_ms = time_at(kLoaded) - time_at(kSlow);
    ASSERT_LT(lag_ms, 900);
    set_speed(kSlow, lag_ms < 750 ? 0.05 : 0.4);
    const Duration began = world.now();
    loader->send({"EVAL", "for i = 1, 100000 do end", "0"});
    ASSERT_TRUE(world.run_until([&] { return loader->idle(); }, 100ms));
    world.run_for(world.now() - began);
  }
  EXPECT_FALSE(serves(kSlow));
}

TEST_F(SlowNode, TwoOfThreeAreWaitedFor) {
  const int usual = load_for(4s);
  ASSERT_GT(cluster.node(kLoaded).figure("apply_busy_us"), 2s / 1us) << "only a busy node waits for others";
  for (const size_t node : {kSlow - 1, kSlow}) set_speed(node, 0.15);
  EXPECT_LT(load_for(4s), usual * 3 / 4);
}

TEST_F(SlowNode, AWriteIsToldThatTheLogIsFullWhileMostNodesAreStopped) {
  for (const size_t node : {kSlow - 1, kSlow}) cluster.node(node).retire();
  Bytes reply = "OK";
  for (int write = 0; write < 1000 && reply == "OK"; ++write) {
    loader->send({"SET", "noise", testing::random_bytes(world.rng(), 100 * kKiB)},
                 [&](const sim::Answer& answer) { reply = answer.value.text; });
    ASSERT_TRUE(world.run_until([&] { return loader->idle(); }, 5s));
  }
  sim::Connection next(cluster, verdict, kLoaded);
  next.send({"SET", "k", "1"}, [&](const sim::Answer& answer) { reply = answer.value.text; });
  ASSERT_TRUE(world.run_until([&] { return next.idle(); }, 5s));
  EXPECT_THAT(reply, ::testing::StartsWith("TRYAGAIN the log is full"));
}

TEST(Backlog, OneGoodSampleLetsNoWritesIn) {
  Backlog backlog;
  for (const Duration lag : {200ms, 500ms, 800ms, 1100ms}) backlog.sample(Instant(lag), lag);
  backlog.sample(Instant(1400ms), 800ms);
  EXPECT_TRUE(backlog.is_long());
  backlog.sample(Instant(1700ms), 100ms);
  EXPECT_FALSE(backlog.is_long());
}

TEST(Backlog, DoesNotLastWhileItShrinks) {
  const auto lasts = [](Duration lag, Duration gain_a_step) {
    Backlog backlog;
    for (Instant now; now < Instant(3s); now += 100ms, lag -= gain_a_step) {
      backlog.sample(now, lag);
      if (backlog.is_lasting(now)) return true;
    }
    return false;
  };
  EXPECT_TRUE(lasts(1800ms, 10ms));
  EXPECT_FALSE(lasts(1800ms, 40ms));
  EXPECT_FALSE(lasts(400ms, 0ms));
}

// Returns how long a node that keeps up stays out.
Duration serve_out(Probation& probation, Instant& now) {
  const Instant began = now;
  for (probation.begin(now); probation.is_on();) probation.observe(now += 100ms, true, 0ms, false);
  return now - began;
}

TEST(Probation, IsLongerAfterEachRelapse) {
  Probation probation;
  Instant now;
  for (const Duration length : {100ms, 4000ms, 8000ms, 10'000ms, 10'000ms})
    EXPECT_EQ(serve_out(probation, now), length);
  now += 2min;
  EXPECT_EQ(serve_out(probation, now), 100ms);
}

TEST(Probation, ANodeThatStillLagsServesOnlyIfItIsNeeded) {
  Probation probation;
  probation.begin({});
  probation.observe(Instant(1min), true, 1s, false);
  probation.observe(Instant(2min), false, 3s, true);
  EXPECT_TRUE(probation.is_on());
  probation.observe(Instant(3min), true, 1s, true);
  EXPECT_FALSE(probation.is_on());
}

}  // namespace
}  // namespace lockstep::node
