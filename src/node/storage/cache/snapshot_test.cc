#include "node/storage/cache/snapshot.h"

#include <gtest/gtest.h>

#include <thread>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

using testing::CacheRig;
constexpr Space kSpace = CacheRig::kSpace;

// The node may lower the cache's budget at any charge. That evicts records, and moves the rest together.
TEST(LiveSnapshot, KeepsOpenRecordsWhereTheyAreUntilItsTransactionEnds) {
  CacheRig rig(1, 8 * kMiB);
  for (int name = 0; name < 3000; ++name) rig.put(std::to_string(name), Bytes(500, 'v'));
  rig.cache.write("", [] {});
  rig.world.run_for(100ms);
  const auto cached = [&](int name) { return rig.cache.peek(store::Key::of(kSpace, std::to_string(name))); };

  rig.txn.begin({});
  std::map<int, const Item*> opened;
  for (int name = 0; name < 3000; name += 10) {
    rig.txn.find(kSpace, std::to_string(name));
    opened[name] = cached(name);
  }
  rig.cache.set_budget(kKiB);
  EXPECT_EQ(cached(1), nullptr);
  for (const auto& [name, item] : opened) ASSERT_EQ(cached(name), item);
  rig.txn.abort();
  rig.cache.evict_all();
  EXPECT_EQ(cached(0), nullptr);
}

TEST(SharedSnapshot, ReadsWhatIsInMemoryAndStartsNoDiskRead) {
  CacheRig rig(1, kMiB);
  rig.put("cold", "v");
  rig.go_cold();
  rig.put("hot", "v");
  const size_t bytes = rig.cache.memory_bytes();
  Txn shared(rig.cache, Txn::Kind::kShared);
  shared.begin({});
  EXPECT_EQ(shared.find(kSpace, "hot").value(), "v");
  EXPECT_FALSE(shared.cold());
  EXPECT_FALSE(shared.find(kSpace, "cold").exists());
  EXPECT_TRUE(shared.cold());
  shared.abort();
  EXPECT_EQ(rig.cache.memory_bytes(), bytes);
}

TEST(SharedSnapshot, ServesSeveralThreadsAtOnce) {
  CacheRig rig(1, kMiB);
  for (int name = 0; name < 300; ++name) rig.put(std::to_string(name), std::to_string(-name));
  const auto read_all = [&] {
    Txn txn(rig.cache, Txn::Kind::kShared);
    for (int round = 0; round < 100; ++round) {
      txn.begin({});
      for (int name = 0; name < 300; ++name)
        EXPECT_EQ(txn.find(kSpace, std::to_string(name)).value(), std::to_string(-name));
      EXPECT_EQ(txn.records_met(), 300);
      txn.commit();
    }
  };
  const std::jthread other(read_all);
  read_all();
}

TEST(SharedSnapshot, GivesUpOnWhatWouldChangeTheCache) {
  CacheRig rig(1, kMiB);
  rig.put("cold", "v");
  rig.go_cold();
  const size_t bytes = rig.cache.memory_bytes();
  Txn txn(rig.cache, Txn::Kind::kShared);
  for (const bool scans : {false, true}) {
    txn.begin({});
    EXPECT_FALSE(txn.read_ahead(kSpace, "cold"));
    EXPECT_THROW(scans ? void(txn.scan(kSpace, 0, 1, [](View, View) {})) : txn.expect_growth(kMiB), OverWorkLimit);
    EXPECT_TRUE(txn.gave_up());
    txn.abort();
  }
  txn.begin({});
  EXPECT_EQ(txn.glance(kSpace, "cold"), "");
  EXPECT_TRUE(txn.cold());
  txn.abort();
  EXPECT_EQ(rig.cache.memory_bytes(), bytes);
}

}  // namespace
}  // namespace lockstep::cache
