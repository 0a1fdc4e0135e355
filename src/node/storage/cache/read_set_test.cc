#include "node/storage/cache/read_set.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/random.h"
#include "node/storage/cache/heap.h"

namespace lockstep::cache {
namespace {

class ReadSetTest : public ::testing::Test {
 protected:
  ~ReadSetTest() override { std::ranges::for_each(items_, Item::destroy); }
  Item* make(const store::Key& key) { return items_.emplace_back(heap_.make(key, 0)); }

  Heap heap_;
  std::vector<Item*> items_;
  ReadSet set_;
};

TEST_F(ReadSetTest, TellsApartRecordsWithOneHash) {
  const std::array<store::Key, 3> keys = {{{1, 5, "a"}, {1, 5, "b"}, {2, 5, "a"}}};
  for (const store::Key& key : keys) {
    EXPECT_EQ(set_.find(key), nullptr);
    set_.add(make(key));
  }
  for (const store::Key& key : keys) EXPECT_EQ(set_.find(key)->item->key(), key);
  EXPECT_TRUE(set_.has_original(*items_[0]));
  EXPECT_FALSE(set_.has_original(*make(keys[0])));
}

TEST_F(ReadSetTest, AgreesWithAMapAndKeepsItsSlotsInPlace) {
  for (int name = 0; name < 3000; ++name) make(store::Key::of(1, std::to_string(name)));
  Rng rng(1);
  for (int round = 0; round < 60; ++round) {
    std::map<const Item*, Slot*> model;
    size_t most = 0;
    const uint64_t names = 1 + rng.below(round % 2 == 0 ? 200 : items_.size());
    const double removals = round % 3 * 0.3;
    for (uint64_t step = 0; step < 4 * names; ++step) {
      Item* item = items_[rng.below(names)];
      Slot* slot = set_.find(item->key());
      ASSERT_EQ(slot, model.contains(item) ? model[item] : nullptr);
      ASSERT_EQ(set_.has_original(*item), slot != nullptr);
      if (slot == nullptr) {
        model[item] = &set_.add(item);
      } else if (rng.chance(removals)) {
        set_.remove(*slot);
        model.erase(item);
      }
      most = std::max(most, model.size());
    }
    EXPECT_EQ(set_.size(), most);  // so a read that streams takes no more memory as it goes
    set_.clear();
  }
}

}  // namespace
}  // namespace lockstep::cache
