// Values that older behaviours have laid out must serve the newest as its own do.
#include <gtest/gtest.h>

#include "node/data/types/sorted_set_repair.h"
#include "node/data/values/digest.h"
#include "testing/large_commands.h"
#include "testing/seeds.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

using testing::Session;

Bytes digest_of(Session& redis) { return values::digest(*redis.checkpoint(), redis.catalog, redis.now).value(); }

// The first sees a value's layout, and behaviour 2 has changed what the others make of `~` and of a group's lag.
bool may_differ(const std::vector<Bytes>& command) {
  return command[0] == "MEMORY" || command[0] == "XTRIM" || command[0] == "XINFO";
}

TEST(OldData, GivesTheSameRepliesAndContents) {
  const auto [first, count] = testing::seeds(12);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    Session old;
    Session fresh;
    old.catalog.behaviour = 1 + seed / 6 % 2;
    fresh.catalog.behaviour = 3;
    old.catalog.capacity.memory_bytes = fresh.catalog.capacity.memory_bytes = 128 * kKiB;
    testing::LargeCommands source(seed, Bytes(1, View("shelzx")[seed % 6]), old.now);
    for (int round = 0; round < 100; ++round) {
      if (round == 50) {
        old.catalog.behaviour = 3;
        begin_repair(old.catalog, old.cache().sizes());
      }
      if (round % 10 == 0) old.go_cold();
      if (round >= 50) old.sweep_once(), fresh.sweep_once();
      for (const std::vector<Bytes>& command : source.batch()) {
        ASSERT_TRUE(may_differ(command) || fresh(command) == old(command)) << command[0] << " with seed " << seed;
      }
    }
    EXPECT_EQ(digest_of(old), digest_of(fresh)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lockstep::types
