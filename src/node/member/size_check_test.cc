#include "node/member/size_check.h"

#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/machine_rig.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

// Release 0.2.0 had behaviour 1, under which no limit followed a node's memory.
TEST(SizeCheck, FindsAValueFromBehaviour1ThatIsTooLargeForTheNode) {
  sim::World world(1);
  testing::MachineRig rig(world, {});
  testing::WrittenLog log;
  log.write({{"HSET", "save", "blob", Bytes(6 * kMiB, 'v')}});
  rig.play(log);
  ASSERT_EQ(rig.machine->state().catalog.behaviour, 1);

  const auto verdict_for = [&](uint64_t memory_bytes) {
    std::optional<Status> verdict;
    const SizeCheck check(*rig.machine, rig.env.loop.worker("size-check", io::Urgency::kPrompt), memory_bytes,
                          [&](const Status& status) { verdict = status; });
    world.run_until([&] { return verdict.has_value(); }, 10s);
    return verdict.value_or(absl::DeadlineExceededError("no verdict"));
  };
  EXPECT_TRUE(SizeCheck::is_needed(*rig.machine, 64 * kMiB));
  EXPECT_TRUE(absl::IsOutOfRange(verdict_for(64 * kMiB)));
  EXPECT_EQ(verdict_for(128 * kMiB), Status());
}

// A node that is smaller than the others joins while a value that is too large for it is being written.
class SmallNewcomer : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    sim::add_node(cluster, 256 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    write({"SET", "enough to be read through"});
  }

  void write(sim::Words words) {
    sim::Connection connection(cluster, verdict, 1);
    words.push_back(testing::random_bytes(world.rng(), 6 * kMiB));
    connection.send(words, [](const sim::Answer& answer) { EXPECT_FALSE(answer.is(resp::Type::kError)); });
    EXPECT_TRUE(world.run_until([&] { return connection.idle(); }, 2s));
  }

  // It has looked at the data by then, and its word on its memory comes just after the write.
  sim::Member& join_during(sim::Words words) {
    sim::Member& small = sim::add_node(cluster, 64 * kMiB);
    const auto set_delay = [&](Duration delay) {
      for (sim::Member& replica : cluster.replicas())
        world.network().set_delay(small.machine.name(), replica.machine.name(), {delay, delay});
    };
    EXPECT_TRUE(world.run_until([&] { return small.figure("stored_bytes") > 5 * kMiB; }, 2s));
    set_delay(300ms);
    EXPECT_TRUE(world.run_until([&] { return small.figure("operations_in_flight") > 0; }, 2s));
    write(std::move(words));
    EXPECT_EQ(limiting_memory(), 256 * kMiB);
    set_delay(1ms);
    return small;
  }
  uint64_t limiting_memory() { return cluster.node(1).node()->least_memory_bytes(); }
  bool serves(sim::Member& member) {
    const auto does = [&] { return member.node() != nullptr && member.node()->state() == feed::NodeState::kServing; };
    return world.run_until(does, 5s);
  }
  void expect_refusal(sim::Member& small) {
    for (int start = 0; start < 2; ++start) {
      small.start();
      EXPECT_FALSE(serves(small));
      EXPECT_THAT(std::exchange(small.last_words, {}), ::testing::HasSubstr("--memory 64mb is too little"));
      world.run_for(1s);
      EXPECT_EQ(limiting_memory(), 256 * kMiB);
    }
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) {
    return drawn.nodes().size() == 1 && drawn.world().network().timing().delay.most < 1ms;
  })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

TEST_F(SmallNewcomer, IsRefusedForAValueWrittenAfterItsCheckAndLeavesTheLimitsAsTheyWere) {
  expect_refusal(join_during({"HSET", "save", "blob"}));
}

TEST_F(SmallNewcomer, IsRefusedTooIfItHasToCopyAPeerToGetPastThatWrite) {
  sim::Member& small = join_during({"HSET", "save", "other", testing::random_bytes(world.rng(), 5 * kMiB), "blob"});
  // The peer is far away, so that its checkpoint has the lowered limits already.
  world.network().set_delay(small.machine.name(), cluster.node(1).machine.name(), {100ms, 100ms});
  expect_refusal(small);
}

TEST_F(SmallNewcomer, IsRefusedTooIfItLosesPowerOnceItHasLoweredTheLimits) {
  sim::Member& small = join_during({"HSET", "save", "blob"});
  ASSERT_TRUE(world.run_until([&] { return limiting_memory() == 64 * kMiB; }, 2s));
  small.crash(true);
  expect_refusal(small);
}

TEST_F(SmallNewcomer, OwesNoCheckOnceItHasServedForAWhile) {
  sim::Member& small = join_during({"SET", "save"});
  const auto is_unchecked = [&] {
    return io::read_sealed(small.machine.disk(), "data", Identity::kUncheckedFileName).ok();
  };
  EXPECT_TRUE(is_unchecked());
  ASSERT_TRUE(serves(small));
  world.run_for(11s);
  EXPECT_FALSE(is_unchecked());
}

TEST_F(SmallNewcomer, StillOwesACheckThatOutlastsThatWhile) {
  sim::Member& small = sim::add_node(cluster, 64 * kMiB);
  const auto delay_the_writer = [&](Duration delay) {
    for (sim::Member& replica : cluster.replicas())
      world.network().set_delay(cluster.node(1).machine.name(), replica.machine.name(), {delay, delay});
  };
  ASSERT_TRUE(world.run_until([&] { return small.figure("stored_bytes") > 5 * kMiB; }, 2s));
  delay_the_writer(700ms);
  sim::Connection late(cluster, verdict, 1);
  late.send({"HSET", "save", "blob", testing::random_bytes(world.rng(), 6 * kMiB)}, [](const sim::Answer&) {});
  ASSERT_TRUE(serves(small));
  small.machine.disk().timing().read = {5s, 5s};
  small.pause();  // so that all parts of the write come before the check, and no other is owed after it
  ASSERT_TRUE(world.run_until([&] { return late.idle(); }, 9s));
  delay_the_writer(1ms);
  world.run_for(2s);
  small.resume();
  world.run_for(15s);
  EXPECT_THAT(small.machine.disk().paths(), ::testing::Contains("data/unchecked"));
}

TEST_F(SmallNewcomer, ServesIfThatValueIsStoredInPieces) {
  EXPECT_TRUE(serves(join_during({"SET", "save"})));
  EXPECT_TRUE(world.run_until([&] { return limiting_memory() == 64 * kMiB; }, 1s));
}

}  // namespace
}  // namespace lockstep::node
