#include "node/storage/store/locator.h"

#include <gtest/gtest.h>

#include "node/storage/store/owned_batch.h"
#include "sim/world.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

constexpr Space kSpaces = 5;
constexpr int kNames = 60'000;  // so that the oldest run has several segments of a space

// Merges are under way at most times, so runs have floors and cover only a part of the hashes.
TEST(Locator, FindsWhatASearchOfEachRunInTurnFinds) {
  sim::World world(1);
  sim::Machine& machine = world.add_machine("node");
  testing::StoreDriver driver{open(machine.env(), {.directory = "store", .memory_bytes = 8 * kMiB}).value(),
                              [&](Visitor<bool()> done) { return world.run_until(done, 60s); }};
  Locator locator;
  size_t found = 0;
  size_t floors = 0;
  for (int round = 0; round < 80; ++round) {
    OwnedBatch batch;
    for (Space space = 1; space < kSpaces; ++space) {
      for (int name = world.rng().chance(0.3) ? kNames : 0; name < kNames; name += round == 0 ? 1 : 20) {
        batch.add({Key::of(space, std::to_string(name + (round % 20))), "a value of some length"});
      }
    }
    if (round % 3 == 0) batch.checkpoint = "checkpoint";
    driver.write(batch);

    const std::shared_ptr<const Runs> runs = driver.store().latest_runs();
    floors += std::ranges::count_if(*runs, [](const auto& run) { return run->floor() != Point(); });
    for (int group = 0; group < 100; ++group) {
      const auto space = static_cast<Space>(world.rng().below(kSpaces + 1));
      std::vector<Locator::Lookup> lookups(1 + world.rng().below(Locator::kTogetherMax));
      for (Locator::Lookup& lookup : lookups) lookup.hash = hash64(std::to_string(world.rng().below(kNames + 9'000)));
      locator.locate(runs, space, lookups);
      for (const Locator::Lookup& lookup : lookups) {
        RunSpan older = *runs;
        const std::optional<Location> expected = locate(older, {space, lookup.hash});
        ASSERT_EQ(lookup.location.has_value(), expected.has_value());
        ASSERT_EQ(locator.may_hold(runs, {space, lookup.hash}), expected.has_value());
        ASSERT_EQ(lookup.older_runs.size(), older.size());
        if (!expected || !lookup.location) continue;
        ++found;
        ASSERT_EQ(lookup.location->table, expected->table);
        ASSERT_EQ(lookup.location->blocks.offset, expected->blocks.offset);
        ASSERT_EQ(lookup.location->blocks.bytes, expected->blocks.bytes);
      }
    }
  }
  EXPECT_GT(found, 10'000);
  EXPECT_GT(floors, 0);
}

}  // namespace
}  // namespace lockstep::store
