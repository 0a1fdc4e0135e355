#include <gtest/gtest.h>

#include <set>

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

TEST(Heap, TheCellThatWasRecycledLastIsTakenFirst) {
  Heap heap;
  std::vector<Item*> items(1000);
  for (Item*& item : items) item = heap.make(store::Key::of(1, "name"), kKiB);
  for (const size_t index : {0, 500, 1}) heap.recycle(items[index]);
  for (const size_t index : {1, 500, 0}) ASSERT_EQ(heap.make(store::Key::of(1, "name"), kKiB), items[index]);
  std::ranges::for_each(items, Item::destroy);
}

// Such a slab no longer counts as memory, so an item in it would keep it for good, and unseen.
TEST(Heap, NoCellOfAnEmptiedSlabIsUsedAgain) {
  Heap heap;
  const auto make = [&] { return heap.make(store::Key::of(1, "name"), kKiB); };
  std::vector<Item*> all(1000);
  std::ranges::generate(all, make);
  std::set<Item*> kept;
  for (size_t index = 0; index < all.size(); ++index)
    index % 10 == 0 ? void(kept.insert(all[index])) : heap.recycle(all[index]);

  std::vector<Item*> moved;
  ASSERT_TRUE(heap.empty_a_slab([](const Item& /*item*/) { return true; }, [&](Item* item) { moved.push_back(item); }));
  ASSERT_GT(moved.size(), 1);
  for (Item* item : moved) EXPECT_EQ(kept.erase(item), 1);
  heap.recycle(moved[0]);
  Item* next = make();
  EXPECT_NE(next, moved[0]);
  moved[0] = next;
  std::ranges::for_each(moved, Item::destroy);
  std::ranges::for_each(kept, Item::destroy);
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
