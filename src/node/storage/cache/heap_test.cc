#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

Bytes value_of(int number) { return Bytes(number % 900, static_cast<char>('a' + (number % 26))); }

TEST(Heap, HolesAllOverItBecomeFreeSlabsAndTheMovedRecordsStayTheSame) {
  constexpr int kRecords = 60'000;
  testing::CacheRig rig(1, 64 * kMiB);
  const auto put = [&](int number, View value) {
    rig.transact([&] { rig.txn.find(rig.kSpace, std::to_string(number)).assign(value); });
  };
  for (int number = 0; number < kRecords; ++number) put(number, value_of(number));
  const size_t before = rig.cache.memory_bytes();
  Rng rng(1);
  std::vector<bool> emptied(kRecords);
  for (int number = 0; number < kRecords; ++number) {
    emptied[number] = rng.chance(0.5);
    if (emptied[number]) put(number, "");
  }
  EXPECT_LT(rig.cache.memory_bytes(), before / 10 * 7);
  for (int number = 0; number < kRecords; ++number) {
    ASSERT_EQ(rig.get(std::to_string(number)), emptied[number] ? "" : value_of(number));
  }
}

TEST(Heap, EverySizeHasAClassThatHoldsIt) {
  Heap heap;
  std::vector<Item*> items;
  for (size_t bytes = 0; bytes < 2 * kSmallItemBytes; bytes += 7) {
    Item* item = items.emplace_back(heap.make(store::Key::of(1, "name"), bytes));
    std::ranges::fill_n(item->value_data(), static_cast<ptrdiff_t>(bytes), static_cast<char>(bytes));
    item->value_bytes = bytes;
  }
  for (Item* item : items) {
    EXPECT_EQ(item->name(), "name");
    EXPECT_EQ(item->value(), Bytes(item->value_bytes, static_cast<char>(item->value_bytes)));
    Item::destroy(item);
  }
  EXPECT_EQ(heap.loose_bytes(), 0);
}

}  // namespace
}  // namespace lockstep::cache
