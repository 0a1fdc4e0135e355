#include "node/storage/cache/windows.h"

#include <gtest/gtest.h>

#include <set>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

constexpr Space kSpace = testing::CacheRig::kSpace;
constexpr int kRecords = 5000;

TEST(Windows, OneThatIsBeingListedKeepsFewOfTheItemsThatAreEvictedMeanwhile) {
  testing::CacheRig rig(1, 64 * kMiB);
  for (int number = 0; number < kRecords; ++number) rig.put(std::to_string(number), "value");
  Windows windows(rig.store);
  const auto claim = windows.open(kSpace, 0, 10, [] { return 0; }, [] {});
  for (int number = 0; number < kRecords; ++number) {
    windows.keep(*rig.cache.peek(store::Key::of(kSpace, std::to_string(number))));
  }
  EXPECT_LT(claim->window->heads.size(), 100);
}

TEST(Windows, ASmallCacheKeepsFewerOfTheLatest) {
  constexpr size_t kListed = 4000;
  testing::CacheRig rig(1, 64 * kMiB);
  for (size_t number = 0; number < 9 * kListed; ++number) rig.put(std::to_string(number), "value");
  rig.go_cold();
  for (const auto& [cache_bytes, expected] : {std::pair(kMiB, 2), std::pair(160 * kMiB, 8)}) {
    Windows windows(rig.store);
    windows.set_cache_bytes(cache_bytes);
    std::vector<uint64_t> starts{0};
    while (starts.size() <= 8) {
      const auto claim = windows.open(kSpace, starts.back(), kListed, [] { return 0; }, [] {});
      ASSERT_TRUE(rig.world.run_until([&] { return claim->window->ready; }, 1s));
      starts.push_back(claim->window->last + 1);
    }
    EXPECT_EQ(std::ranges::count_if(starts, [&](uint64_t start) { return windows.showing(kSpace, start); }), expected);
    EXPECT_NE(windows.showing(kSpace, starts.back() - 1), nullptr);
  }
}

TEST(Windows, AScanSeesAllThatWasWrittenAndEvictedWhileItsWindowWasHeld) {
  testing::CacheRig rig(1, 64 * kMiB);
  rig.put("erased", "value");
  rig.go_cold();
  Hold hold(rig.cache, [] {});
  rig.txn.begin({}, &hold);
  rig.txn.scan(kSpace, 0, 1, [](View, View) {});
  rig.txn.abort_and_wait(hold);

  std::set<Bytes> written;
  for (int number = 0; number < kRecords; ++number) rig.put(*written.insert(std::to_string(number)).first, "value");
  rig.transact([&] { rig.txn.find(kSpace, "erased").erase(); });
  rig.go_cold();
  std::set<Bytes> seen;
  rig.transact([&] { rig.txn.scan(kSpace, 0, 2 * kRecords, [&](View name, View) { seen.emplace(name); }); });
  EXPECT_EQ(seen, written);
}

}  // namespace
}  // namespace lockstep::cache
