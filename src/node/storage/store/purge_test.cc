#include <gtest/gtest.h>

#include "common/io/files.h"
#include "sim/world.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

constexpr View kSecret = "5ecre7";

class PurgedStore {
 public:
  explicit PurgedStore(uint64_t seed, uint64_t disk_bytes = kGiB, uint64_t memory_bytes = 2 * kMiB)
      : rng(seed), world(seed) {
    machine.boot([this, disk_bytes, memory_bytes](io::Env& env) {
      const Options options{.directory = "/store", .memory_bytes = memory_bytes, .disk_bytes = disk_bytes};
      return std::make_unique<testing::StoreDriver>(
          open(env, options).value(), [this](Visitor<bool()> done) { return world.run_until(done, 60s); });
    });
  }

  testing::StoreDriver& driver() { return *machine.program<testing::StoreDriver>(); }
  Store& store() { return driver().store(); }

  // Names and values begin as given, and go on with a number and with bytes that do not compress.
  void put(Space space, View name, std::optional<View> value, uint64_t first, uint64_t count, bool checkpoint = true) {
    OwnedBatch batch;
    for (uint64_t number = first; number < first + count; ++number) {
      const Bytes whole = Bytes(value.value_or("")) + testing::random_bytes(rng, 200);
      batch.add({Key::of(space, fmt::format("{}{}", name, number)), value ? std::optional<View>(whole) : std::nullopt});
    }
    if (checkpoint) batch.checkpoint = "checkpoint";
    testing::apply(batch, model);
    driver().write(batch);
  }

  // Overwritten values, erased names and a dropped space, with merges under way and spares to take.
  void write_and_remove_secrets() {
    for (int round = 0; round < 30; ++round) put(1, "key", kSecret, rng.below(1500), 500, rng.chance(0.5));
    put(1, kSecret, "", 0, 100);
    put(2, "key", kSecret, 0, 100);
    put(1, kSecret, std::nullopt, 0, 100, false);
    for (uint64_t first = 0; first < 2000; first += 500) put(1, "key", "", first, 500, rng.chance(0.5));
    OwnedBatch last;
    last.dropped = {2};
    last.checkpoint = "checkpoint";
    testing::apply(last, model);
    driver().write(last);
  }

  bool has_secret() {
    return std::ranges::any_of(machine.disk().paths(), [&](const Bytes& path) {
      return io::read_file(machine.disk(), path).value().find(kSecret) != Bytes::npos;
    });
  }
  bool finishes_within(Duration limit) {
    return world.run_until([&] { return store().purge_progress().is_done; }, limit);
  }

  Rng rng;
  testing::Records model;
  sim::World world;
  sim::Machine& machine = world.add_machine("node");
};

TEST(StorePurge, LeavesNoOldRecordInAnyFileWhileWritesGoOn) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    PurgedStore node(seed, seed % 3 == 0 ? 2 * kMiB : kGiB);
    if (seed % 2 == 0) node.world.chaos().enable();
    node.write_and_remove_secrets();
    ASSERT_TRUE(node.has_secret());
    node.store().purge(1);
    for (int round = 0; round < 2000 && !node.store().purge_progress().is_done; ++round) {
      node.put(1, "key", "", node.rng.below(1900), node.rng.below(100), node.rng.chance(0.3));
      node.finishes_within(100ms);
    }
    ASSERT_TRUE(node.store().purge_progress().is_done);
    node.put(1, "key", "", 0, 1);
    node.machine.power_off();
    EXPECT_FALSE(node.has_secret());
    node.machine.start();
    EXPECT_TRUE(testing::all_records(*node.store().snapshot()).value() == node.model);
  }
}

TEST(StorePurge, WaitsForASnapshotThatHoldsOldTables) {
  PurgedStore node(1);
  node.put(1, "key", kSecret, 0, 100);
  std::shared_ptr<const Snapshot> snapshot = node.store().snapshot();
  node.put(1, "key", "", 0, 100);
  node.store().purge(1);
  EXPECT_FALSE(node.finishes_within(10s));
  snapshot.reset();
  EXPECT_TRUE(node.finishes_within(10s));
  EXPECT_FALSE(node.has_secret());
}

TEST(StorePurge, IsNotDoneWhileAFileCannotBeRemoved) {
  PurgedStore node(1);
  node.put(1, "key", kSecret, 0, 100);
  node.put(1, "key", "", 0, 100);
  node.machine.disk().fail_removals(true);
  node.store().purge(1);
  EXPECT_FALSE(node.finishes_within(10s));
  node.machine.disk().fail_removals(false);
  EXPECT_TRUE(node.finishes_within(10s));
  EXPECT_FALSE(node.has_secret());
}

TEST(StorePurge, RemovesManyTinyTablesAtOnceHoweverLittleTheMemory) {
  PurgedStore node(1, kGiB, 64 * kKiB);
  node.put(1, "key", kSecret, 0, 10'000);
  ASSERT_GT(node.machine.disk().paths().size(), 800);
  node.store().purge(1);
  EXPECT_TRUE(node.finishes_within(10s));
}

TEST(StorePurge, ALaterOneTakesOverAndAnEmptyStoreIsDoneAtOnce) {
  PurgedStore node(1);
  node.store().purge(1);
  EXPECT_TRUE(node.finishes_within(1s));
  node.put(1, "key", kSecret, 0, 5000);
  node.store().purge(2);
  node.put(1, "key", "", 0, 5000);
  node.store().purge(3);
  EXPECT_TRUE(node.finishes_within(60s));
  EXPECT_FALSE(node.has_secret());
}

}  // namespace
}  // namespace lockstep::store
