#include "node/machine/request_parts.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace lockstep::machine
