// Costly writes in a simulated cluster whose nodes apply them several times more slowly than their units say.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

using Kind = sim::Answer::Kind;

class SlowCores : public ::testing::Test {
 protected:
  explicit SlowCores(uint64_t retain_bytes_min = 0, int seeds_to_skip = 0)
      : world(sim::first_seed([&](sim::Cluster& drawn) {
          return drawn.nodes().size() == 3 &&
                 drawn.replicas()[0].replica()->standing(false).retain_bytes >= retain_bytes_min &&
                 seeds_to_skip-- == 0;
        })) {}

  void SetUp() override {
    set_least_severity(Severity::kFatal);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  // Simulated work takes no time, so it is made to wait for a turn of the loop wherever it can pause.
  void slow_down(int factor) {
    world.chaos().force("a long operation pauses", 1);
    for (sim::Member& member : cluster.nodes()) member.machine.loop().processor().set_costs({.turn = factor * 6us});
  }

  void send(size_t node, int depth, int units) {
    sim::Connection& connection = connections.emplace_back(cluster, verdict, node);
    for (int write = 0; write < depth; ++write) {
      connection.send({"EVAL", "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])", "1", "runs",
                       std::to_string(units * kLoopsPerUnit)},
                      [this, node](const sim::Answer& answer) {
                        ++answers[answer.kind];
                        if (answer.kind == Kind::kUnknown) ++doubts_at[node];
                      });
    }
  }
  void begin_heavy_write(int units) {
    send(0, 1, units);
    const auto& counters = cluster.node(0).node()->machine()->admission().counters();
    ASSERT_TRUE(world.run_until([&] { return counters.heavy_writes > 0; }, 2s));
  }
  void await_answers() {  // each connection holds its node to the deadlines
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(connections, &sim::Connection::idle); }, 2min));
  }
  void slow_down_last_node(double speed, Duration look = 24us) {
    for (size_t node = 0; node < 3; ++node)
      cluster.node(node).machine.loop().processor().set_costs({.look = look, .speed = node == 2 ? speed : 1});
  }
  bool serves_through_a_costly_crowd(double speed) {
    slow_down_last_node(speed);
    for (size_t client = 0; client < 12; ++client) send(client % 2, 100, 3000);
    return last_node_serves_throughout();
  }
  // Whether it answers each write of a bystander in time and keeps its lease, until all that was sent is answered.
  bool last_node_serves_throughout() {
    bool is_served = true;
    sim::Connection bystander(cluster, verdict, 2);
    while (!std::ranges::all_of(connections, &sim::Connection::idle) && is_served) {
      bystander.send({"INCR", "n"}, [&](const sim::Answer& answer) { is_served = answer.kind == Kind::kReply; });
      if (!world.run_until([&] { return bystander.idle(); }, 2s)) return false;
    }
    return is_served && cluster.node(2).figure("leases_lost") == 0;
  }

  static constexpr int kLoopsPerUnit = 128;
  sim::World world;
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  std::deque<sim::Connection> connections;
  std::map<Kind, int> answers;
  std::map<size_t, int> doubts_at;  // by node
};

TEST_F(SlowCores, PipelinesOfCostlyWritesRunWhole) {
  slow_down(10);
  for (size_t node = 0; node < 3; ++node) send(node, 100, 20'000);
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 300);
}

TEST_F(SlowCores, AlsoIfEachNodeHasOnlyOneInTheLog) {
  slow_down(5);
  for (size_t node = 0; node < 3; ++node) send(node, 50, 60'000);
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 150);
}

TEST_F(SlowCores, AlsoThoseThatHaveWaitedBeforeTheirNodeKnewItsPace) {
  slow_down(8);
  for (int client = 0; client < 3; ++client) send(0, 15, 20'000);
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 45);
}

TEST_F(SlowCores, AlsoACrowdOfThemThroughSeveralNodes) {
  for (sim::Member& member : cluster.nodes()) member.machine.loop().processor().set_costs({.look = 24us});
  for (size_t client = 0; client < 16; ++client) send(client % 3, 40, 2000);
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 640);
}

TEST_F(SlowCores, KnownFaultPipelinesAreRefusedIfOneWriteOfEachTakesOverASecond) {
  slow_down(5);
  for (size_t client = 0; client < 12; ++client) send(client % 3, 3, 60'000);
  await_answers();
  EXPECT_KNOWN_FAULT(answers[Kind::kReply] < 36, "a write is refused while it might still be in time");
}

// As when their cores' other hardware threads are busy. The others are sending again what has bounced, not new writes.
class SlowerNodes : public SlowCores, public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  // Returns how many writes were left in doubt on the nodes before `first_slow`.
  int run_costly_crowd(size_t first_slow) {
    const auto [depth, units] = GetParam();
    for (size_t node = 0; node < 3; ++node)
      cluster.node(node).machine.loop().processor().set_costs({.look = 6us, .speed = node >= first_slow ? 0.3 : 1});
    for (size_t client = 0; client < (depth == 1 ? 100 : 30); ++client) send(client % 3, depth, units);
    await_answers();
    world.run_for(3s);
    EXPECT_GT(answers[Kind::kReply], 0);
    int doubts = 0;
    for (size_t node = 0; node < first_slow; ++node) doubts += doubts_at[node];
    return doubts;
  }
};

TEST_P(SlowerNodes, TwoAreWaitedForInACostlyCrowd) {
  run_costly_crowd(1);
  EXPECT_EQ(answers[Kind::kUnknown], 0);
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
}

TEST_P(SlowerNodes, OneMayDropOutButAnswersInTimeAndReturns) {
  EXPECT_EQ(run_costly_crowd(2), 0);
  EXPECT_TRUE(world.run_until([&] { return cluster.healthy(); }, 12s));
}

INSTANTIATE_TEST_SUITE_P(Writes, SlowerNodes,
                         ::testing::Values(std::tuple(1, 250'000), std::tuple(50, 12'000), std::tuple(1000, 130)));

// Else it would log a second of work for them, wait until they had applied that, and do the same again.
TEST_F(SlowCores, AFastNodeKeepsToThePaceOfTwoSlowerOnes) {
  for (size_t node = 0; node < 3; ++node)
    cluster.node(node).machine.loop().processor().set_costs({.look = 6us, .speed = node > 0 ? 0.3 : 1});
  for (size_t client = 0; client < 6; ++client) send(client % 3, 30, 12'000);
  world.run_for(2s);  // it cannot know at first
  const auto version_at = [&](size_t node) { return cluster.node(node).node()->machine()->state().version; };
  for (int look = 0; look < 100; ++look) {
    world.run_for(20ms);
    ASSERT_LT(version_at(0), version_at(1) + 12);
  }
  await_answers();
  EXPECT_EQ(answers[Kind::kUnknown], 0);
}

// As on a core whose other hardware thread is busy.
TEST_F(SlowCores, OneSlightlySlowerNodeIsWaitedForHoweverLongACostlyCrowdLasts) {
  const Duration began = world.now();
  EXPECT_TRUE(serves_through_a_costly_crowd(0.7));
  EXPECT_GT(world.now() - began, 6s) << "it must outlast the first 3 s of waiting";
}

// Only some seeds show it, so this may pass although the fault is still there.
TEST_F(SlowCores, KnownFaultOneAtHalfTheSpeedIsNotAlways) {
  const Duration began = world.now();
  if (!serves_through_a_costly_crowd(0.5)) GTEST_SKIP() << "known fault: it refuses its own client's writes";
  EXPECT_GT(world.now() - began, 8s);
}

TEST_F(SlowCores, ALoneCostlyPipelineKeepsThePaceOfOneSlightlySlowerNode) {
  slow_down_last_node(0.7);
  send(0, 1000, 3000);
  EXPECT_TRUE(last_node_serves_throughout());
}

TEST_F(SlowCores, KnownFaultOnSlowerCoresItOutrunsThatNode) {
  slow_down_last_node(0.7, 48us);
  send(0, 700, 3000);
  EXPECT_KNOWN_FAULT(!last_node_serves_throughout(), "the slower node fails a write of its own client");
}

TEST_F(SlowCores, OneSlowNodeGetsNoCostlyWriteOfTheOthersRefused) {
  const auto refusals_at = [&](double speed) {
    slow_down_last_node(speed);
    answers.clear();
    for (size_t client = 0; client < 18; ++client) send(client % 2, 10, 6000);
    await_answers();
    return 180 - answers[Kind::kReply];
  };
  ASSERT_EQ(refusals_at(1), 0);
  EXPECT_EQ(refusals_at(0.25), 0);
}

// A short log would leave the slower node behind before its lag did.
class SlowCoresWithALongLog : public SlowCores {
 protected:
  explicit SlowCoresWithALongLog(int seeds_to_skip = 0) : SlowCores(4 * kMiB, seeds_to_skip) {}

  // Like an MSET, each write does little work for its size. Unlike it, a script takes simulated time.
  void begin_bulk_load(double speed) {
    constexpr int kUnits = 1000;
    slow_down_last_node(speed, 140us);
    const Bytes padding(32 * kUnits, 'v');
    for (size_t node = 0; node < 2; ++node) {
      sim::Connection& loader = connections.emplace_back(cluster, verdict, node);
      for (int write = 0; write < 150; ++write) {
        loader.send({"EVAL", "for i = 1, ARGV[1] do end", "0", std::to_string(kUnits * kLoopsPerUnit), padding},
                    [](const sim::Answer& answer) { EXPECT_EQ(answer.kind, Kind::kReply); });
      }
    }
  }
  bool serves_through_a_bulk_load(double speed) {
    begin_bulk_load(speed);
    return last_node_serves_throughout();
  }
};

// Some clusters have a log that is too slow to outrun the nodes.
class BulkLoadOnSlowCores : public ::testing::WithParamInterface<int>, public SlowCoresWithALongLog {
 protected:
  BulkLoadOnSlowCores() : SlowCoresWithALongLog(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, BulkLoadOnSlowCores, ::testing::Range(0, 4));

// Each write takes 10 ms, so all nodes would else lag by over a second, and refuse other writes.
TEST_P(BulkLoadOnSlowCores, NodesThatAreBehindLogLessOfIt) {
  begin_bulk_load(1);
  const auto in_flight = [&](size_t node) { return cluster.node(node).figure("operations_in_flight"); };
  while (!std::ranges::all_of(connections, &sim::Connection::idle)) {
    world.run_for(100ms);
    ASSERT_LT(in_flight(0) + in_flight(1), 160) << "the usual bounds let in 256";
  }
}

TEST_F(SlowCoresWithALongLog, KnownFaultCheapWritesInBulkOutrunOneSlightlySlowerNode) {
  ASSERT_TRUE(serves_through_a_bulk_load(1));
  EXPECT_KNOWN_FAULT(!serves_through_a_bulk_load(0.7),
                     "on cores this slow its overhead leaves it a quarter of the speed");
}

// Which of these crowds leaves it behind differs from seed to seed.
TEST_F(SlowCores, KnownFaultOneSlowerNodeIsNotWaitedForInACostlyCrowd) {
  for (size_t node = 0; node < 3; ++node)
    cluster.node(node).machine.loop().processor().set_costs({.look = 6us, .speed = node == 2 ? 0.3 : 1});
  const auto is_left_behind = [&](size_t clients, int depth, int units) {
    for (size_t client = 0; client < clients; ++client) send(client % 3, depth, units);
    await_answers();
    world.run_for(3s);
    return answers[Kind::kUnknown] > 0 || cluster.node(2).figure("leases_lost") > 0;
  };
  EXPECT_KNOWN_FAULT(is_left_behind(30, 50, 12'000) || is_left_behind(30, 1000, 130) || is_left_behind(100, 1, 250'000),
                     "writes wait for one node only within a budget");
}

// Refusing it instead would refuse it for as long as the cores are slow.
TEST_F(SlowCores, KnownLimitAWriteThatOutlastsItsDeadlineIsInDoubt) {
  slow_down(10);
  send(0, 1, 600'000);
  await_answers();
  EXPECT_KNOWN_FAULT(answers[Kind::kUnknown] > 0, "a write that is in the log cannot be called back");
}

TEST_F(SlowCores, ANodeThatTakesTwiceAsLongOverALongWriteKeepsServing) {
  slow_down(10);
  cluster.node(2).machine.loop().processor().set_costs({.turn = 120us});
  send(0, 1, 900'000);
  world.run_for(20s);
  ASSERT_EQ(answers[Kind::kUnknown], 1);
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
  send(2, 1, 1);
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 1);
}

TEST_F(SlowCores, SoDoTwoThatTakeFourTimesAsLongOverAWriteOfUnderASecond) {
  slow_down(10);
  begin_heavy_write(170'000);
  for (const size_t node : {1, 2}) cluster.node(node).machine.loop().processor().set_costs({.turn = 260us});
  world.run_for(8s);
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
}

TEST_F(SlowCores, OneSuchNodeDoesNotPutThatWriteInDoubt) {
  slow_down(10);
  begin_heavy_write(170'000);
  cluster.node(2).machine.loop().processor().set_costs({.turn = 260us});
  await_answers();
  EXPECT_EQ(answers[Kind::kReply], 1);
}

TEST_F(SlowCores, KnownFaultOneSlowerNodeHoldsAllWritesUntilItHasAlmostFinishedALongOne) {
  slow_down(10);
  begin_heavy_write(400'000);  // which takes the others about 2 s
  cluster.node(2).machine.loop().processor().set_costs({.turn = 160us});
  world.run_for(2500ms);
  send(1, 1, 1);
  await_answers();
  EXPECT_KNOWN_FAULT(answers[Kind::kReply] == 0, "it would else lose its lease");
}

TEST_F(SlowCores, KnownFaultALongWriteWhoseNodeDiesAtOnceStopsAllReads) {
  slow_down(10);
  begin_heavy_write(900'000);
  world.run_for(100ms);
  cluster.node(0).crash(false);
  world.run_for(4s);
  EXPECT_KNOWN_FAULT(cluster.node(1).figure("leases_lost") > 0, "it has given no pledge, and may have acknowledged it");
}

TEST_F(SlowCores, ALongWriteWhoseNodeDiesStopsNoOtherNodesReads) {
  slow_down(10);
  send(0, 1, 1'500'000);
  world.run_for(1200ms);
  cluster.node(0).crash(false);
  world.run_for(8s);
  for (const size_t node : {1, 2}) {
    EXPECT_GE(cluster.node(node).figure("sliced_writes"), 2);
    EXPECT_EQ(cluster.node(node).figure("leases_lost"), 0);
  }
}

// The others go on reading what was there before it.
TEST_F(SlowCores, ANodeThatIsCutOffDuringALongWriteDoesNotAcknowledgeIt) {
  slow_down(10);
  begin_heavy_write(200'000);
  for (const size_t node : {1, 2}) cluster.node(node).machine.loop().processor().set_costs({.turn = 400us});
  world.run_for(400ms);
  for (const sim::Member* member : cluster.members())
    world.network().cut(cluster.node(0).machine.name(), member->machine.name());
  cluster.node(0).machine.loop().processor().set_costs({.turn = 1us});
  await_answers();
  EXPECT_EQ(answers[Kind::kUnknown], 1);
}

TEST_F(SlowCores, AWriteOfOverHalfAMinuteStopsNoReads) {
  slow_down(10);
  send(0, 1, 1'500'000);
  world.run_for(1200ms);
  slow_down(200);
  world.run_for(35s);
  ASSERT_TRUE(cluster.node(0).node()->machine()->applier().suspended());
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("leases_lost"), 0);
}

TEST_F(SlowCores, NobodyWaitsForANodeThatIsTooSlowToFinishALongWriteInTime) {
  slow_down(10);
  const auto outage_ms = [&](Duration turn_of_last_node) {
    const auto& counters = cluster.node(0).node()->machine()->admission().counters();
    const auto earlier = counters.heavy_writes;
    send(0, 1, 900'000);
    EXPECT_TRUE(world.run_until([&] { return counters.heavy_writes > earlier; }, 2s));
    const Duration began = world.now();
    cluster.node(2).machine.loop().processor().set_costs({.turn = turn_of_last_node});
    for (const int replies = answers[Kind::kReply]; answers[Kind::kReply] == replies && world.now() < began + 1min;) {
      send(1, 1, 1);
      await_answers();
    }
    return (world.now() - began) / 1ms;
  };
  const auto usual_ms = outage_ms(60us);
  world.run_for(10s);
  EXPECT_LT(outage_ms(400us), usual_ms + 1000);
  EXPECT_EQ(doubts_at[0], 2) << "both long writes ran";
}

TEST_F(SlowCores, LargeWritesAreServedBesideLoadersThatCrowdTheWayToTheLog) {
  slow_down(2);
  for (int loader = 0; loader < 3; ++loader) {
    sim::Connection& connection = connections.emplace_back(cluster, verdict, 0);
    for (int write = 0; write < 300; ++write) {
      connection.send({"EVAL", "for i = 1, 1e6 do end", "0", Bytes(8000, 'x')},
                      [this](const sim::Answer& answer) { ++answers[answer.kind]; });
    }
  }
  sim::Connection& saver = connections.emplace_back(cluster, verdict, 0);
  int saves = 0;
  for (; !std::ranges::all_of(connections, &sim::Connection::idle); ++saves) {
    saver.send({"SET", "save", Bytes(100'000, 'v')},
               [](const sim::Answer& answer) { EXPECT_EQ(answer.value.text, "OK"); });
    ASSERT_TRUE(world.run_until([&] { return saver.idle(); }, 2s));
  }
  EXPECT_GT(saves, 3);
  EXPECT_EQ(answers[Kind::kReply], 900);
}

// Each has to wait until the slowest node has ended the last one, and has rested.
TEST_F(SlowCores, HeavyWritesThatAreSentOneAtATimeAllRunAtTheFirstTry) {
  slow_down(10);
  cluster.node(2).machine.loop().processor().set_costs({.turn = 66us});
  for (size_t write = 0; write < 6; ++write) {
    send(write / 2, 1, 200'000);
    await_answers();
  }
  EXPECT_EQ(answers[Kind::kReply], 6);
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("heavy_writes"), 2);
}

// Some of these take the slower node long enough for a CommitWait, and the others not.
TEST_F(SlowCores, ASlowerNodeDoesNotWaitForThoseThatHaveCommittedAHeavyWrite) {
  slow_down(5);
  cluster.node(2).machine.loop().processor().set_costs({.turn = 38us});
  std::vector<Duration> times;
  for (int units = 160'000; units <= 280'000; units += 20'000) {
    world.run_for(1s);
    const Duration sent_at = world.now();
    send(2, 1, units);
    await_answers();
    times.push_back(world.now() - sent_at);
  }
  EXPECT_EQ(answers[Kind::kReply], times.size());
  for (size_t write = 1; write < times.size(); ++write) EXPECT_LT(times[write], times[write - 1] + 200ms) << write;
}

// Only that attempt shows the write to be heavy, so nobody has halted for it.
TEST_F(SlowCores, KnownFaultAWriteIsInDoubtBehindTheFirstAttemptOfAHeavyOne) {
  slow_down(40);
  send(0, 1, 900'000);
  world.run_for(100ms);
  send(1, 1, 1);
  await_answers();
  EXPECT_KNOWN_FAULT(doubts_at[1] > 0, "an ordinary allowance takes these cores over 1.8 s");
}

TEST_F(SlowCores, NoWriteIsLeftInDoubtBehindOneThatOutlastsItsDeadline) {
  slow_down(10);
  send(0, 1, 900'000);
  std::map<Kind, int> others;
  for (size_t write = 0; write < 900; ++write) {
    connections.emplace_back(cluster, verdict, write % 3).send({"INCR", "n"}, [&](const sim::Answer& answer) {
      ++others[answer.kind];
    });
    world.run_for(2ms);
  }
  await_answers();
  ASSERT_EQ(answers[Kind::kUnknown], 1);
  EXPECT_EQ(others[Kind::kUnknown], 0);
  EXPECT_GT(others[Kind::kReply], 0);
}

// The others are not busy, so they do not wait for it.
TEST_F(SlowCores, KnownFaultANodeThatIsFarSlowerThanTheOthersLosesItsLease) {
  world.chaos().force("a long operation pauses", 1);
  sim::Member& slow = cluster.node(2);
  slow.machine.loop().processor().set_costs({.turn = 120us});
  send(0, 40, 20'000);
  await_answers();
  ASSERT_TRUE(world.run_until([&] { return slow.node()->applied() >= cluster.node(0).node()->applied(); }, 1min));
  EXPECT_KNOWN_FAULT(slow.figure("leases_lost") > 0, "it falls more than a lease behind");
}

}  // namespace
}  // namespace lockstep::node
