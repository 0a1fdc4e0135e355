#include <gtest/gtest.h>

#include "common/io/memory.h"
#include "node/storage/store/manifest.h"
#include "node/storage/store/snapshot.h"
#include "sim/world.h"
#include "testing/costs.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

class Scan : public ::testing::Test {
 protected:
  // One run a round, the first much the largest.
  void fill(int rounds, size_t value_bytes_max) {
    const size_t names = 48 * kMiB / value_bytes_max;
    for (int round = 0; round < rounds; ++round) {
      OwnedBatch batch;
      for (size_t name = 0; name < names; ++name) {
        if (round > 0 && !world.rng().chance(0.03)) continue;
        batch.add({Key::of(2 + (name % 3), std::to_string(name)),
                   testing::random_bytes(world.rng(), world.rng().below(value_bytes_max))});
      }
      batch.checkpoint = "checkpoint";
      testing::apply(batch, records);
      driver.write(batch);
    }
  }

  sim::World world{1};
  sim::Machine& machine = world.add_machine("node");
  testing::StoreDriver driver{open(machine.env(), {.directory = "store", .memory_bytes = 64 * kMiB}).value(),
                              [this](Visitor<bool()> done) { return world.run_until(done, 60s); }};
  testing::Records records;
};

TEST_F(Scan, WaitsForTheDiskAboutOnceAMegabyteHoweverManyTheRuns) {
  fill(12, 16 * kKiB);
  machine.disk().timing().read = {1ms, 1ms};
  const Duration before = machine.loop().spent();
  EXPECT_TRUE(testing::all_records(*driver.store().snapshot()).value() == records);
  EXPECT_LT((machine.loop().spent() - before) / 1ms, 60);
}

TEST_F(Scan, ManySmallRunsLeaveTheLargestItsShareOfASmallBuffer) {
  fill(12, 16 * kKiB);
  const Runs runs = open_runs(machine.disk(), "store", load_manifest(machine.disk(), "store").value()).value();
  const auto snapshot = make_snapshot(machine.disk(), runs, std::make_shared<Bytes>(), {256 * kKiB});
  machine.disk().timing().read = {1ms, 1ms};
  const Duration before = machine.loop().spent();
  EXPECT_TRUE(testing::all_records(*snapshot).value() == records);
  EXPECT_LT((machine.loop().spent() - before) / 1ms, 300);
}

// As those of a merge that is under way do.
TEST_F(Scan, RunsThatEachCoverAPartHaveTheWholeBufferInTurn) {
  for (Space space = 8; space > 2; --space) {
    OwnedBatch batch;
    for (int name = 0; name < 1000; ++name)
      batch.add({Key::of(space, std::to_string(name)), testing::random_bytes(world.rng(), 8 * kKiB)});
    batch.checkpoint = "checkpoint";
    testing::apply(batch, records);
    driver.write(batch);
  }
  machine.disk().timing().read = {1ms, 1ms};
  const Duration before = machine.loop().spent();
  EXPECT_TRUE(testing::all_records(*driver.store().snapshot()).value() == records);
  EXPECT_LT((machine.loop().spent() - before) / 1ms, 80);
}

TEST_F(Scan, AllocatesItsBuffersOnce) {
  fill(12, 16 * kKiB);
  int megabytes = 0;
  const auto count = [&](const Key& /*key*/, View /*value*/) {
    megabytes += io::allocated_much() ? 1 : 0;
    return true;
  };
  ASSERT_TRUE(driver.store().snapshot()->scan(0, 0, count).ok());
  EXPECT_LT(megabytes, 6);
}

TEST_F(Scan, ManyAtOnceTakeLittleMoreMemoryThanTwoAndGiveAllRecords) {
  fill(12, 16 * kKiB);
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  const auto begin_scans = [&](int count) {
    return testing::peak_bytes([&] {
      for (int scan = 0; scan < count; ++scan) {
        int left = 1000;
        snapshots.push_back(driver.store().snapshot());
        ASSERT_TRUE(snapshots.back()->scan(0, 0, [&](const Key& /*key*/, View /*value*/) { return --left > 0; }).ok());
      }
    });
  };
  const size_t two_bytes = begin_scans(2);
  EXPECT_LE(begin_scans(4), two_bytes);
  EXPECT_TRUE(testing::all_records(*driver.store().snapshot()).value() == records);

  snapshots.front()->end_scans();
  machine.disk().timing().read = {1ms, 1ms};
  const Duration before = machine.loop().spent();
  EXPECT_TRUE(testing::all_records(*driver.store().snapshot()).value() == records);
  EXPECT_LT((machine.loop().spent() - before) / 1ms, 60);
}

TEST_F(Scan, GivesValuesThatAreLongerThanWhatItReadsAhead) {
  fill(12, 400 * kKiB);
  EXPECT_TRUE(testing::all_records(*driver.store().snapshot()).value() == records);
}

}  // namespace
}  // namespace lockstep::store
