#include "node/storage/cache/hash_index.h"

#include <gtest/gtest.h>

#include "node/storage/cache/heap.h"
#include "testing/interleaved_readers.h"

namespace lockstep::cache {
namespace {

TEST(HashIndex, TellsAReaderWhenAnErasureMayHaveMovedARecordPastIt) {
  constexpr size_t kNames = 12;
  Heap heap;
  Epochs epochs;
  epochs.open();
  size_t bytes = 0;
  HashIndex index(epochs, bytes);
  std::vector<Item*> items;
  for (size_t name = 0; name < kNames; ++name) {
    index.insert(items.emplace_back(heap.make(store::Key::of(1, std::to_string(name)), 0)));
  }
  std::array<int, kNames> changes{};  // odd while the record is out
  Rng rng(1);
  std::array<int, 2> false_misses{};
  {
    const testing::InterleavedReaders readers(1, 2, [&](size_t thread) {
      const Epochs::Guard guard(epochs, thread);
      const size_t name = rng.below(kNames);
      const int changes_before = changes[name];
      const store::Key key = items[name]->key();
      const bool missed = thread == 1 ? index.find(key.hash, key.name) == nullptr
                                      : index.find_surely(key.hash, key.name, 0, kLatest) == nullptr;
      if (missed && changes_before % 2 == 0 && changes[name] == changes_before) ++false_misses[thread - 1];
    });
    for (int step = 0; step < 200'000; ++step) {
      const size_t name = rng.below(kNames);
      ++changes[name];
      index.erase(items[name]);
      index.insert(items[name]);
      ++changes[name];
      io::interleave();
    }
  }
  EXPECT_GT(false_misses[0], 0);  // or this test would prove nothing
  EXPECT_EQ(false_misses[1], 0);
  std::ranges::for_each(items, Item::destroy);
}

}  // namespace
}  // namespace lockstep::cache
