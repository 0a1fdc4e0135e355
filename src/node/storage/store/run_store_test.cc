// The store on a simulated disk: crashes, damage, and the space that it takes.
#include <gtest/gtest.h>

#include "node/storage/store/inspect.h"
#include "node/storage/store/loans.h"
#include "node/storage/store/store.h"
#include "sim/world.h"
#include "testing/quiet.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

using testing::RecordKey;
using testing::Records;
using testing::StoreDriver;

class Node {
 public:
  explicit Node(uint64_t seed, uint64_t disk_bytes = kGiB, uint64_t memory_bytes = 2 * kMiB, size_t cores = 1)
      : options{.directory = "/store", .memory_bytes = memory_bytes, .disk_bytes = disk_bytes}, rng(seed), world(seed) {
    machine.loop().set_cores(cores);
    machine.boot([this](io::Env& env) {
      Result<std::unique_ptr<Store>> store = open(env, options);
      opened = store.status();
      const auto run_until = [this](Visitor<bool()> done) { return world.run_until(done, 60s); };
      return store.ok() ? std::make_unique<StoreDriver>(std::move(*store), run_until) : nullptr;
    });
  }

  StoreDriver& driver() { return *machine.program<StoreDriver>(); }
  Store& store() { return driver().store(); }
  Records records() { return testing::all_records(*store().snapshot()).value(); }

  // Values that do not compress, under the names from `first` on.
  void put(Space space, uint64_t first, uint64_t count, std::optional<size_t> value_bytes, bool checkpoint = true) {
    OwnedBatch batch;
    for (uint64_t number = first; number < first + count; ++number) {
      const Bytes value = testing::random_bytes(rng, value_bytes.value_or(0));
      batch.add({Key::of(space, std::to_string(number)), value_bytes ? std::optional<View>(value) : std::nullopt});
    }
    if (checkpoint) batch.checkpoint = "checkpoint";
    driver().write(batch);
  }

  Options options;
  Status opened;
  Rng rng;
  OwnedBatch pending;  // outlives the store
  sim::World world;
  sim::Machine& machine = world.add_machine("node");
};

std::vector<RecordKey> keys_of(const Records& records) {
  std::vector<RecordKey> keys;
  for (const auto& [key, value] : records) keys.push_back(key);
  return keys;
}

// Returns the world's fingerprint.
uint64_t write_and_crash(uint64_t seed, size_t cores = 1) {
  Node node(seed, kGiB, (64 * kKiB) << (seed % 6), cores);
  node.world.chaos().enable();
  Rng& rng = node.rng;
  std::vector<Space> spaces = {1, 2, 3};
  Records model;
  Records saved;
  Bytes saved_checkpoint;
  for (int round = 0; round < 120; ++round) {
    std::vector<Space> dropped;
    if (rng.chance(0.05)) dropped.push_back(std::exchange(spaces[rng.below(spaces.size())], round + 10));
    node.pending = testing::random_batch(rng, rng.chance(0.2) ? std::vector{spaces[0]} : spaces, 200, rng.below(120));
    node.pending.dropped = dropped;
    if (rng.chance(0.35)) node.pending.checkpoint = std::to_string(round);

    bool done = false;
    const bool crash = rng.chance(0.1);
    node.store().write(node.pending, [&] { done = true; });
    node.world.run_until([&] { return done; }, crash ? node.world.between(0us, 6ms) : 60s);
    testing::apply(node.pending, model);
    if (done && node.pending.checkpoint) std::tie(saved, saved_checkpoint) = std::pair(model, *node.pending.checkpoint);
    if (rng.chance(0.3)) node.world.run_for(node.world.between(0us, 5ms));

    if (crash) {
      if (rng.chance(0.3)) node.machine.restart();  // what it then finds must survive the power loss too
      node.machine.power_off();
      node.machine.start();
      EXPECT_TRUE(node.opened.ok()) << node.opened;
      const Bytes checkpoint(node.store().snapshot()->checkpoint());
      if (checkpoint == node.pending.checkpoint) std::tie(saved, saved_checkpoint) = std::pair(model, checkpoint);
      EXPECT_EQ(checkpoint, saved_checkpoint);
      EXPECT_TRUE(node.records() == saved);
      model = saved;
    } else if (round % 10 == 0) {
      EXPECT_TRUE(done && node.driver().read(keys_of(model)).value() == model);
    }
  }
  return node.world.fingerprint();
}

TEST(RunStore, HoldsExactlyItsLastCheckpointAfterAnyCrash) {
  const char* more = std::getenv("LOCKSTEP_SEEDS");
  for (uint64_t seed = 1, last = more != nullptr ? std::stoull(more) : 60; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    write_and_crash(seed);
  }
}

TEST(RunStore, ReadsTheSameWithAThreadForThat) {
  for (uint64_t seed = 1; seed <= 18 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    write_and_crash(seed, 4);
  }
}

// What the loop repeats shows as a second disk read.
TEST(RunStore, ItsThreadLeavesToTheLoopWhatItHasNoRoomFor) {
  const auto disk_reads_in = [](uint64_t memory_bytes) {
    Node node(1, kGiB, memory_bytes, 4);
    node.put(1, 0, 100, 20 * kKiB);
    const Records records = node.records();
    EXPECT_TRUE(node.driver().read(keys_of(records)).value() == records);
    return node.store().usage().disk_reads;
  };
  EXPECT_EQ(disk_reads_in(256 * kMiB), 100);
  EXPECT_EQ(disk_reads_in(kMiB), 200);
}

TEST(RunStore, OnTwoCoresItsThreadReadsOnlyWhileTheNodeHasNoClients) {
  Node node(1, kGiB, kMiB, 2);
  node.put(1, 0, 100, 20 * kKiB);
  const Records records = node.records();
  const auto disk_reads = [&](bool has_clients) {
    node.store().set_has_clients(has_clients);
    const uint64_t before = node.store().usage().disk_reads;
    EXPECT_TRUE(node.driver().read(keys_of(records)).value() == records);
    return node.store().usage().disk_reads - before;
  };
  EXPECT_EQ(disk_reads(false), 200);
  EXPECT_EQ(disk_reads(true), 100);
}

TEST(RunStore, ReplaysFromASeed) { EXPECT_EQ(write_and_crash(3), write_and_crash(3)); }

TEST(RunStore, KeepsAndCountsTheTablesThatAClosedOneHasLent) {
  Node node(1);
  node.options.loans = std::make_shared<Loans>();
  node.machine.restart();
  const auto rewrite_and_reopen = [&] {
    for (int round = 0; round < 4; ++round) node.put(1, 0, 1000, 1000);
    node.world.run_for(30s);
    node.store().lend_tables();
    node.driver().reopen([&] { return open(node.machine.env(), node.options).value(); });
  };
  node.put(1, 0, 1000, 1000);
  std::shared_ptr<const Snapshot> snapshot = node.store().snapshot();
  const Records records = testing::all_records(*snapshot).value();

  for (int round = 0; round < 3; ++round) {
    rewrite_and_reopen();
    EXPECT_TRUE(testing::all_records(*snapshot).value_or(Records()) == records);
    EXPECT_GT(node.store().usage().disk_bytes, 2'000'000);
    EXPECT_NEAR(node.store().usage().disk_bytes, node.machine.disk().used_bytes(), 10'000);
  }
  snapshot.reset();
  node.world.run_for(30s);
  EXPECT_LT(node.machine.disk().used_bytes(), 1'500'000);
}

void damage_and_read(size_t cores) {
  Node node(1, kGiB, 2 * kMiB, cores);
  for (int round = 0; round < 3; ++round) {
    node.pending = testing::random_batch(node.rng, {1, 2}, 1'000'000, 150);
    node.pending.checkpoint = "checkpoint";
    node.driver().write(node.pending);
  }
  const Records intact = node.records();
  node.machine.halt();
  const sim::DiskImage image = node.machine.disk().copy();
  const std::vector<Bytes> paths = node.machine.disk().paths();

  int found = 0;
  constexpr int kFlips = 300;
  for (int flip = 0; flip < kFlips; ++flip) {
    node.machine.disk().restore(image);
    const Bytes& path = paths[node.rng.below(paths.size())];
    const uint64_t size = node.machine.disk().open(path, io::Access::kBuffered).value()->size();
    node.machine.disk().flip_bit(path, node.rng.below(size), flip % 8);
    node.machine.start();
    if (node.opened.ok()) {
      const Result<Records> scanned = testing::all_records(*node.store().snapshot());
      const Result<Records> read = node.driver().read(keys_of(intact));
      ASSERT_TRUE(scanned.ok() ? *scanned == intact : absl::IsDataLoss(scanned.status()));
      ASSERT_TRUE(read.ok() ? *read == intact : absl::IsDataLoss(read.status()));
      found += scanned.ok() ? 0 : 1;
    } else {
      ASSERT_TRUE(absl::IsDataLoss(node.opened)) << node.opened;
      ++found;
    }
    node.machine.halt();
  }
  EXPECT_GT(found, kFlips * 8 / 10);  // the rest hit padding
}

TEST(RunStore, NeverAnswersFromADamagedByte) { damage_and_read(1); }
TEST(RunStore, NorDoesItsThread) { damage_and_read(4); }

TEST(RunStore, ReportsAMissingFileAndStartsAfreshOnceDestroyed) {
  for (const size_t victim : {0, 1}) {
    Node node(1);
    node.put(1, 0, 100, 100);
    node.machine.halt();
    ASSERT_TRUE(node.machine.disk().remove(node.machine.disk().paths().at(victim)).ok());
    node.machine.start();
    EXPECT_TRUE(absl::IsDataLoss(node.opened)) << node.opened;

    ASSERT_TRUE(destroy(node.machine.env(), node.options).ok());
    node.machine.restart();
    EXPECT_TRUE(node.records().empty());
  }
}

TEST(RunStore, InspectionNamesADamagedTable) {
  Node node(1);
  node.put(1, 0, 50, 100);
  node.put(1, 25, 50, 10'000);
  node.machine.halt();
  sim::Disk& disk = node.machine.disk();
  const Inspection sound = inspect(disk, "/store").value();
  ASSERT_EQ(sound.runs.size(), 2);
  EXPECT_EQ(sound.runs[1].at(0).values, 50);

  for (const Inspection::TableFacts& table : sound.runs[0]) {
    EXPECT_TRUE(table.damage.ok());
    disk.flip_bit(table.path, 5000);
  }
  EXPECT_TRUE(absl::IsDataLoss(inspect(disk, "/store").value().runs[0].at(0).damage));
}

TEST(RunStore, ReportsAFailingDisk) {
  Node node(1);
  node.put(1, 0, 100, 100);
  node.machine.disk().fail_reads(true);
  EXPECT_TRUE(absl::IsDataLoss(node.driver().read({testing::record_key(1, "5")}).status()));
}

TEST(RunStore, StopsTheProcessWhenASyncFails) {
  testing::quiet_logs();
  Node node(1);
  node.machine.disk().fail_syncs(true);
  node.pending.add({Key::of(1, "name"), "value"});
  node.pending.checkpoint = "lost";
  bool done = false;
  node.store().write(node.pending, [&] { done = true; });
  node.world.run_for(1s);
  EXPECT_FALSE(done);
  EXPECT_EQ(node.machine.exit_status(), 1);
}

TEST(RunStore, OnlyACheckpointWaitsForSyncsAndNotForOneATable) {
  Node node(1);
  node.machine.disk().timing().sync = {100ms, 100ms};
  const Duration began = node.world.now();
  node.put(1, 0, 100, 20'000, false);
  EXPECT_LT(node.world.now() - began, 100ms);
  EXPECT_GT(node.machine.disk().paths().size(), 20);
  node.put(1, 0, 0, 0);
  EXPECT_LT(node.world.now() - began, 600ms) << "the manifest itself takes three";
  node.machine.power_off();
  node.machine.start();
  EXPECT_EQ(node.records().size(), 100);
}

TEST(RunStore, KeepsRewrittenValuesInUnderTwiceTheirSizeWithoutLongWaits) {
  constexpr uint64_t kValues = 800;
  constexpr uint64_t kValueBytes = 20'000;
  const char* more = std::getenv("LOCKSTEP_SEEDS");
  for (uint64_t seed = 1, last = more != nullptr ? std::stoull(more) : 6; seed <= last; ++seed) {
    Node node(seed, 3 * kValues * kValueBytes);
    for (uint64_t first = 0; first < kValues; first += 10) node.put(1, first, 10, kValueBytes);
    uint64_t most_written = 0;
    uint64_t most_used = 0;
    for (int round = 0; round < 500; ++round) {
      const uint64_t written_before = node.store().usage().bytes_written;
      node.put(1, node.rng.below(kValues - 10), 10, kValueBytes, node.store().wants_checkpoint());
      most_written = std::max(most_written, node.store().usage().bytes_written - written_before);
      most_used = std::max(most_used, node.machine.disk().used_bytes());
    }
    EXPECT_LT(most_written, kValues * kValueBytes / 2) << "seed " << seed;
    EXPECT_LT(most_used, 2 * kValues * kValueBytes) << "seed " << seed;
  }
}

TEST(RunStore, CopiesLessOnADiskWithRoomAndStaysUnderThreeTimesItsData) {
  constexpr uint64_t kValues = 800;
  constexpr uint64_t kLiveBytes = kValues * 20'000;
  const auto bytes_written = [&](uint64_t disk_bytes) {
    Node node(1, disk_bytes);
    for (uint64_t round = 0; round < 1000; ++round) {
      node.put(1, 10 * round < kValues ? 10 * round : node.rng.below(kValues - 10), 10, kLiveBytes / kValues);
      EXPECT_LT(node.machine.disk().used_bytes(), 3 * kLiveBytes);
    }
    return node.store().usage().bytes_written;
  };
  EXPECT_LT(bytes_written(6 * kLiveBytes), bytes_written(3 * kLiveBytes) / 16 * 15);
}

TEST(RunStore, DoesNotTakeARestartForAQuietTime) {
  Node node(1);
  node.put(1, 0, 4000, 1000);
  node.put(1, 0, 1000, 1000);
  node.machine.restart();
  node.world.run_for(10s);
  EXPECT_EQ(node.store().usage().bytes_written, 0);
  node.world.run_for(60s);
  EXPECT_LT(node.machine.disk().used_bytes(), 4'500'000);
}

TEST(RunStore, CopiesLessOfValuesThatAreAllRewrittenWithinASecond) {
  constexpr uint64_t kValues = 100;
  constexpr uint64_t kValueBytes = 20'000;
  Node node(1, kGiB, 8 * kMiB);
  const auto amplification = [&] {
    constexpr int kRounds = 400;
    const uint64_t before = node.store().usage().bytes_written;
    for (int round = 0; round < kRounds; ++round) node.put(1, 10 * node.rng.below(kValues / 10), 10, kValueBytes);
    return static_cast<double>(node.store().usage().bytes_written - before) / (kRounds * 10 * kValueBytes);
  };
  amplification();
  EXPECT_LT(amplification(), 2.1);
  node.world.run_for(180s);
  EXPECT_LT(node.machine.disk().used_bytes(), kValues * kValueBytes * 5 / 4) << "and the space comes back";
}

TEST(RunStore, SpreadsItsMergesEvenlyOverTheWrites) {
  constexpr uint64_t kValues = 8000;
  constexpr uint64_t kValueBytes = 20'000;
  constexpr uint64_t kHot = 200;
  constexpr uint64_t kCold = 100;
  constexpr uint64_t kSeconds = 160;
  Node node(1, 5 * kValues * kValueBytes, 64 * kMiB);
  node.put(1, 0, kValues, kValueBytes);
  const uint64_t loaded = node.store().usage().bytes_written;
  uint64_t busiest = 0;
  for (uint64_t second = 0; second < kSeconds;) {
    const uint64_t before = node.store().usage().bytes_written;
    for (const uint64_t end = second + 2; second < end; ++second) {
      const auto began = node.world.now();
      node.put(1, 0, kHot, kValueBytes, false);
      node.put(1, second * kCold % kValues, kCold, kValueBytes);
      node.world.run_for(began + 1s - node.world.now());
    }
    busiest = std::max(busiest, (node.store().usage().bytes_written - before) / 2);
    ASSERT_LT(node.machine.disk().used_bytes(), kValues * kValueBytes / 2 * 5) << "second " << second;
  }
  const uint64_t mean = (node.store().usage().bytes_written - loaded) / kSeconds;
  EXPECT_LT(busiest, 2 * mean);
}

TEST(RunStore, PutsOffACheckpointAsFarAsItsDiskHasRoom) {
  constexpr uint64_t kValues = 8000;
  const auto values_until_checkpoint = [&](uint64_t disk_bytes) {
    Node node(1, disk_bytes);
    node.put(1, 0, kValues, 1000);
    node.world.run_for(1s);
    uint64_t count = 0;
    for (; !node.store().wants_checkpoint() && count < kValues; count += 100) node.put(1, count, 100, 1000, false);
    return count;
  };
  EXPECT_NEAR(values_until_checkpoint(24 * kMiB), kValues / 16.0, 200);
  EXPECT_NEAR(values_until_checkpoint(kGiB), kValues / 4.0, 200);
}

TEST(RunStore, WritesOverItsOldFilesWhileBusy) {
  Node node(1);
  const auto rewrite = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      node.put(1, node.rng.below(15'900), 100, 1000, round % 10 == 0);
      node.world.run_for(100ms);
    }
  };
  for (uint64_t first = 0; first < 16'000; first += 100) node.put(1, first, 100, 1000);
  rewrite(300);
  const uint64_t written = node.store().usage().bytes_written;
  const uint64_t removed = node.store().usage().bytes_removed;
  rewrite(600);
  EXPECT_LT(node.store().usage().bytes_removed - removed, (node.store().usage().bytes_written - written) / 5);
  node.world.run_for(120s);
  EXPECT_LT(node.machine.disk().used_bytes(), 20'000'000) << "and keeps no spares at rest";
}

TEST(RunStore, HoldsNoWriteForLongWhenMergesCannotKeepUp) {
  Node node(1);
  for (uint64_t first = 0; first < 400; first += 10) node.put(1, first, 10, 20'000);
  node.machine.disk().timing().read = {100ms, 100ms};
  Duration longest{0};
  for (int round = 0; round < 80; ++round) {
    const Duration began = node.world.now();
    node.put(1, node.rng.below(390), 10, 20'000);
    longest = std::max(longest, node.world.now() - began);
  }
  EXPECT_GT(longest, 50ms);
  EXPECT_LT(longest, 300ms);
}

// Waiting until they had read twelve times its size took 50 ms.
TEST(RunStore, HoldsAWriteOnlyForMergesOfFourTimesItsSize) {
  Node node(1, kGiB, 8 * kMiB);
  for (uint64_t first = 0; first < 8192; first += 512) node.put(1, first, 512, kKiB);
  node.machine.disk().timing().read = {3ms, 3ms};
  Duration longest{0};
  for (int round = 0; round < 400; ++round) {
    const Duration began = node.world.now();
    node.put(1, node.rng.below(8192 - 64), 64, kKiB, false);
    longest = std::max(longest, node.world.now() - began);
  }
  EXPECT_GT(longest, 10ms);
  EXPECT_LT(longest, 40ms);
}

TEST(RunStore, StaysWithinASmallDisk) {
  constexpr uint64_t kDiskBytes = 16 * kMiB;
  Node node(1, kDiskBytes);
  node.machine.disk().set_capacity(kDiskBytes);
  for (uint64_t first = 0; first < 12'000; first += 100) node.put(1, first, 100, 1000);
  for (int round = 0; round < 300; ++round) {
    node.put(1, node.rng.below(11'900), 100, 1000, node.store().wants_checkpoint() || round == 299);
  }
  EXPECT_EQ(node.records().size(), 12'000);
}

TEST(RunStore, WaitsForASnapshotRatherThanOverfillTheDisk) {
  constexpr uint64_t kDiskBytes = 16 * kMiB;
  Node node(1, kDiskBytes);
  node.machine.disk().set_capacity(kDiskBytes);
  for (uint64_t first = 0; first < 9000; first += 100) node.put(1, first, 100, 1000);
  std::shared_ptr<const Snapshot> held = node.store().snapshot();
  bool released = false;
  std::function<void()> watch = [&] {
    released = node.store().usage().short_of_disk;
    released ? held.reset() : node.world.after(1s, watch);
  };
  watch();
  for (int round = 0; round < 200; ++round) node.put(1, node.rng.below(8900), 100, 1000);
  EXPECT_TRUE(released);
}

TEST(RunStore, LeavesTheRoomOfACrowdedDiskToWritesWhileASnapshotIsHeld) {
  Node node(1, 16 * kMiB);
  for (uint64_t first = 0; first < 7500; first += 100) node.put(1, first, 100, 1000);
  node.world.run_for(60s);
  for (uint64_t first = 0; first < 1500; first += 100) node.put(1, first, 100, 1000);
  const std::shared_ptr<const Snapshot> held = node.store().snapshot();
  for (uint64_t first = 1500; first < 3500; first += 100) node.put(1, first, 100, 1000);
  node.world.run_for(60s);
  EXPECT_GT(node.store().usage().room_bytes, kMiB / 2);
}

TEST(RunStore, KeepsToTheFilesThatItMayHaveOpen) {
  Node node(1);
  node.options.files_max = 128;
  node.machine.kill();
  node.machine.start();
  size_t most = 0;
  for (uint64_t first = 0; first < 60'000; first += 200) {
    node.put(1, first, 200, 1000);
    most = std::max(most, node.machine.disk().paths().size());
  }
  EXPECT_LT(most, 128);
}

TEST(RunStore, AMergeGoesOnWhereARestartBrokeItOff) {
  constexpr uint64_t kLiveBytes = 20 * kMiB;
  Node node(1);
  for (int round = 0; round < 2; ++round) node.put(1, 0, kLiveBytes / 4096, 4096);
  const Records records = node.records();
  const auto is_far = [&] { return node.store().usage().bytes_written > (2 * kLiveBytes) + (kLiveBytes / 4 * 3); };
  ASSERT_TRUE(node.world.run_until(is_far, 60s));
  node.machine.halt();
  node.machine.start();
  node.world.run_for(2min);
  EXPECT_LT(node.store().usage().bytes_written, kLiveBytes / 2);
  EXPECT_EQ(inspect(node.machine.disk(), "/store")->runs.size(), 1);
  EXPECT_TRUE(node.records() == records);
}

TEST(RunStore, ErasuresThatHideNothingDoNotFillTheDisk) {
  Node node(1, 32 * kMiB, kGiB);
  node.put(1, 0, 2000, 4096);
  for (int round = 0; round < 100; ++round) {
    OwnedBatch batch;
    for (int key = 0; key < 500; ++key) batch.add({Key::of(1, fmt::format("{} {:1000}", round, key))});
    batch.checkpoint = "checkpoint";
    node.driver().write(batch);
    node.world.run_for(1s);
    ASSERT_LT(node.machine.disk().used_bytes(), 20 * kMiB);
  }
}

TEST(RunStore, GivesSpaceBackUnasked) {
  Node node(1);
  for (uint64_t first = 0; first < 4000; first += 200) {
    node.put(1, first, 200, 1000);
    node.put(2, first, 200, 1000);
  }
  const auto settles_below = [&](uint64_t bytes) {
    return node.world.run_until([&] { return node.store().usage().disk_bytes < bytes; }, 120s) &&
           node.machine.disk().used_bytes() < bytes + (64 * kKiB);
  };
  OwnedBatch drop;
  drop.dropped = {2};
  drop.checkpoint = "dropped";
  node.driver().write(drop);
  EXPECT_TRUE(settles_below(4'800'000));
  node.put(1, 0, 1000, std::nullopt);
  EXPECT_TRUE(settles_below(3'600'000));
  node.put(1, 1000, 3000, std::nullopt);
  EXPECT_TRUE(settles_below(16 * kKiB));
}

TEST(RunStore, FindsASmallKeyInOneReadWithTwoBytesOfMemory) {
  constexpr uint64_t kKeys = 400'000;
  Node node(1, kGiB, 8 * kMiB);
  const uint64_t fixed_bytes = node.store().usage().memory_bytes;
  for (uint64_t first = 0; first < kKeys; first += 10'000) node.put(1, first, 10'000, 20);
  node.world.run_for(10s);
  EXPECT_LT(node.store().usage().memory_bytes - fixed_bytes, 2 * kKeys);

  std::vector<RecordKey> present;
  uint64_t absent_passed = 0;
  for (uint64_t number = 0; number < kKeys; number += 40) {
    present.push_back(testing::record_key(1, std::to_string(number)));
    absent_passed += node.store().may_hold(Key::of(1, std::to_string(kKeys + number))) ? 1 : 0;
  }
  EXPECT_EQ(node.driver().read(present).value().size(), present.size());
  EXPECT_LT(node.store().usage().disk_reads, present.size() * 102 / 100);
  EXPECT_LT(absent_passed, present.size() / 40);
}

// Tiny records take far more index for their bytes than the large ones that a merge of everything has to copy.
class BesideLargeValues : public ::testing::Test {
 protected:
  BesideLargeValues() {
    for (uint64_t first = 0; first < 3000; first += 20) node_.put(1, first, 20, 20'000);
    node_.world.run_for(60s);
  }
  void put(uint64_t first, std::optional<size_t> value_bytes) {
    node_.put(2, first, 4000, value_bytes);
    most_memory_bytes_ = std::max(most_memory_bytes_, node_.store().usage().memory_bytes);
  }

  Node node_{1};
  uint64_t most_memory_bytes_ = 0;
};

TEST_F(BesideLargeValues, KeysThatCameAndWentLeaveNoIndexBehind) {
  const uint64_t before = node_.store().usage().memory_bytes;
  for (uint64_t first = 0; first < 600'000; first += 4000) {
    put(first, 1);
    put(first, std::nullopt);
  }
  EXPECT_LT(most_memory_bytes_ - before, node_.options.memory_bytes / 4);
}

TEST_F(BesideLargeValues, RewritingTinyKeysKeepsTheIndexWithinTheMemory) {
  for (uint64_t first = 0; first < 1'600'000; first += 4000) put(first % 240'000, 1);
  EXPECT_LT(most_memory_bytes_, node_.options.memory_bytes / 4 * 3);
}

TEST(RunStore, ASnapshotKeepsNoSecondIndexThatTheMemoryLacksRoomFor) {
  constexpr uint64_t kKeys = 360'000;
  Node node(1);
  const uint64_t fixed_bytes = node.store().usage().memory_bytes;
  for (uint64_t first = 0; first < kKeys; first += 4000) node.put(1, first, 4000, 1);
  node.world.run_for(10s);
  auto snapshot = node.store().snapshot();
  uint64_t most_bytes = 0;
  uint64_t least_room_bytes = UINT64_MAX;
  for (uint64_t first = 0; first < 2 * kKeys; first += 4000) {
    node.put(1, first % kKeys, 4000, 1);
    const Usage usage = node.store().usage();
    most_bytes = std::max(most_bytes, usage.memory_bytes - fixed_bytes);
    if (snapshot) least_room_bytes = std::min(least_room_bytes, usage.room_bytes);
    if (usage.short_of_memory) snapshot.reset();
  }
  EXPECT_LT(most_bytes, node.options.memory_bytes / 2);
  EXPECT_EQ(least_room_bytes, 0) << "by which its owner slows the writes first";
}

TEST(RunStore, WritesALoadInKeyOrderOnce) {
  Node node(1);
  Records records;
  for (int number = 0; number < 20'000; ++number) {
    records[testing::record_key(1, std::to_string(number))] = testing::random_bytes(node.rng, 200);
  }
  OwnedBatch batch;
  for (const auto& [key, value] : records) {
    batch.add({testing::key_of(key), value});
    if (batch.size() < 500) continue;
    if (node.rng.chance(0.2) || key == records.rbegin()->first) batch.checkpoint = "partial";
    node.driver().write(std::exchange(batch, {}));
  }
  node.world.run_for(10s);
  EXPECT_EQ(node.store().usage().bytes_written, node.store().usage().disk_bytes);
  EXPECT_TRUE(node.records() == records);
}

}  // namespace
}  // namespace lockstep::store
