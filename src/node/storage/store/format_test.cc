// Every release must open the stored samples whole. They are never regenerated: a new format gets a new sample.
#include <gtest/gtest.h>

#include "common/io/system.h"
#include "node/storage/store/manifest.h"
#include "node/storage/store/snapshot.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

// Format 1's sample has several runs, a merge that stopped part of the way, a dropped space, erasures, and plain and
// compressed values inside and outside their blocks.
testing::Records sample_records() {
  Rng rng(1);
  const Bytes noise = testing::random_bytes(rng, 8500);
  testing::Records records = {{testing::record_key(7, ""), ""},
                              {testing::record_key(7, "compressed"), Bytes(3000, 'c')},
                              {testing::record_key(7, "outside"), noise},
                              {testing::record_key(7, "outside and compressed"), noise + noise}};
  for (int number = 0; number < 300; ++number) {
    if (number % 5 == 0) continue;
    records[testing::record_key(1, fmt::format("key {}", number))] =
        fmt::format("{} value", number % 3 == 0 ? "new" : "old");
  }
  return records;
}

TEST(Format, OpensTheSampleOfFormat1) {
  const std::unique_ptr<io::System> system = io::make_system();
  io::Disk& disk = system->env().disk;
  const Bytes directory = LOCKSTEP_SOURCE_DIR "/src/node/storage/store/format_1";
  const Manifest manifest = load_manifest(disk, directory).value();
  EXPECT_EQ(manifest.checkpoint, "a sample");

  const auto snapshot =
      make_snapshot(disk, open_runs(disk, directory, manifest).value(), std::make_shared<Bytes>(), {kMiB});
  EXPECT_TRUE(testing::all_records(*snapshot).value() == sample_records());
  for (const auto& [key, value] : sample_records()) EXPECT_EQ(snapshot->get(testing::key_of(key)).value(), value);
}

TEST(Format, RefusesALaterOneWithoutCallingItDamage) {
  Bytes bytes = Manifest().encode();
  bytes[7] = 3;
  const Status status = Manifest::decode(bytes).status();
  EXPECT_FALSE(absl::IsDataLoss(status));
  EXPECT_EQ(message_of(status), "the store has format 3 and this release reads up to 2; use a newer release");
}

}  // namespace
}  // namespace lockstep::store
