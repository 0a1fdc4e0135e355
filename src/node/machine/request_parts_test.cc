#include "node/machine/request_parts.h"

#include <gtest/gtest.h>

#include "log/raft/membership.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

TEST(ARequestInParts, RunsWholeThoughACheckpointLiesBetweenThem) {
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  testing::MachineRig sender(world, {});
  sender.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };
  const Bytes value(9 * kMiB, 'v');
  sender.outbox.add(testing::Parsed({{"SET", "a", value + "a"}, {"SET", "b", value + "b"}}, true).request, 1);
  ASSERT_GT(log.entries.size(), 18);

  testing::MachineRig rig(world, {.on_disk = true});
  rig.play(log, log.entries.size() - 5);
  EXPECT_EQ(rig.read("DBSIZE"), "0");
  rig.checkpoint();
  rig.restart();
  rig.play(log);
  EXPECT_EQ(rig.read("GETRANGE a -2 -1") + rig.read("GETRANGE b -2 -1"), R"("va""vb")");
  EXPECT_FALSE(rig.machine->cache().sizes().contains(keyspace::kPartSpace));
}

TEST(ARequestInParts, IsForgottenOnceItsNodeHasLeftAndAnotherSendsOne) {
  sim::World world(1);
  const testing::WrittenLog log;
  testing::MachineRig rig(world, {});
  rig.play(log);
  cache::Cache& cache = rig.machine->ground().cache;
  cache::Hold hold(cache, [] {});
  for (const feed::Incarnation origin : {2, 1}) {
    split_into_parts(Bytes(3 * kMiB, 'v'), 7, [&](View detail, bool is_join) {
      const Bytes part = static_cast<char>(Kind::kPlace) + Bytes(detail);
      while (!is_join &&
             PartJoiner().advance(part, origin, rig.machine->state().roster, cache, hold) == PartJoiner::Step::kCold)
        world.run_for(100ms);
    });
    EXPECT_EQ(cache.sizes().at(keyspace::kPartSpace).records, 3);
  }
}

// One node has sent three parts of a request when another, which has sent nine, restarts.
class PartsOfTwoNodes : public ::testing::Test {
 protected:
  void SetUp() override {
    log.upgrade();
    const feed::Incarnation other = start_other_node();
    uint64_t sequence = 0;
    split_into_parts(value, 7, [&](View detail, bool is_join) {
      if (is_join) return;
      const auto payload = std::make_shared<Bytes>();
      encode_signal(Kind::kPlace, detail, *payload);
      log.entries.push_back({.position = log.entries.size() + 1, .time = ++log.now, .storage = payload});
      log.entries.back().proposals.push_back({other, ++sequence, *payload});
    });
    testing::MachineRig sender(world, {});
    size_t sent = 0;
    sender.on_proposal = [&](Bytes payload) {
      if (sent++ == 3) {
        restart = start_other_node();
        log.write({{"SET", "small", "1"}});
      }
      log.propose(std::move(payload));
    };
    sender.outbox.add(testing::Parsed({{"MSET", "a", value, "b", value}}).request, 1);
  }

  Position start_other_node() {
    feed::Entry entry = log.entries.front();
    auto join = std::get<raft::Join>(deserialize<raft::Control>(entry.control).value());
    join.address = "other";
    entry.storage = std::make_shared<const Bytes>(serialize(raft::Control(join)));
    entry.control = *entry.storage;
    entry.position = log.entries.size() + 1;
    entry.time = ++log.now;
    return log.entries.emplace_back(entry).position;
  }

  sim::World world{1};
  testing::WrittenLog log;
  const Bytes value = Bytes(9 * kMiB, 'v');
  Position restart = 0;
};

TEST_F(PartsOfTwoNodes, OnlyTheAbandonedAreErasedAndAtOnePositionInEveryReplay) {
  for (const Position cold_at : {Position{0}, restart - 1, restart, restart + 1}) {
    testing::MachineRig rig(world, {.on_disk = true});
    for (const auto& [position, parts] : {std::pair(restart - 1, 12), {restart, 12}, {restart + 1, 3}}) {
      rig.play(log, position);
      if (position == cold_at) rig.go_cold();
      EXPECT_EQ(rig.machine->cache().sizes().at(keyspace::kPartSpace).records, parts);
    }
    rig.play(log);
    EXPECT_EQ(rig.read("STRLEN b"), std::to_string(value.size()));
    EXPECT_FALSE(rig.machine->cache().sizes().contains(keyspace::kPartSpace));
  }
}

}  // namespace
}  // namespace lockstep::machine
