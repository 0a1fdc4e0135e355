// Finds one space's items by name, and walks them by ranges of hash.
//
// The top bits of a hash pick one of many small open-addressing parts, so growing never moves more than one part. A
// cell packs the next bits with the pointer, so probing, growing and closing gaps touch no other item. A table
// starts as one part, since a script can make spaces by the hundred thousand.
#pragma once

#include <vector>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

class HashIndex {
 public:
  static constexpr int kPartBits = 10;
  static constexpr size_t kUsualBytes = 192;

  // The first `expected_bytes` of the item come from memory side by side with its header, not after it.
  Item* find(uint64_t hash, View name, size_t expected_bytes = kUsualBytes) const {
    const Part& part = parts_[place_of_part(hash)];
    if (part.count == 0) return nullptr;
    const uint64_t tag = tag_of(hash);
    for (uint32_t at = part.home(tag); part.cells[at] != 0; at = part.after(at)) {
      if (part.cells[at] >> kPointerBits != tag) continue;
      Item* item = item_of(part.cells[at]);
      item->fetch(expected_bytes);
      if (item->name() == name) return item;
    }
    return nullptr;
  }

  // A lookup is three cache misses, each waiting for the one before. Taking many lookups through these steps in turn
  // lets their misses overlap.
  void fetch_part(uint64_t hash) const { __builtin_prefetch(&parts_[place_of_part(hash)]); }
  void fetch_cell(uint64_t hash) const {
    const Part& part = parts_[place_of_part(hash)];
    if (part.count > 0) __builtin_prefetch(&part.cells[part.home(tag_of(hash))]);
  }
  const Item* fetch_item(uint64_t hash, size_t bytes = kUsualBytes) const {  // gives the likeliest one, if any
    const Part& part = parts_[place_of_part(hash)];
    if (part.count == 0) return nullptr;
    for (uint32_t at = part.home(tag_of(hash)); part.cells[at] != 0; at = part.after(at)) {
      if (part.cells[at] >> kPointerBits != tag_of(hash)) continue;
      item_of(part.cells[at])->fetch(bytes);
      return item_of(part.cells[at]);
    }
    return nullptr;
  }

  void insert(Item* item);
  void replace(const Item* old, Item* item);
  void erase(const Item* item);

  // The last hash of the part that holds this one.
  uint64_t part_end(uint64_t hash) const { return hash | (~uint64_t{0} >> (parts_.size() > 1 ? kPartBits : 0)); }
  // In no order. Both ends are included, and lie in one part.
  void visit(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const;

  size_t memory_bytes() const { return (parts_.size() * sizeof(Part)) + cells_ * sizeof(uint64_t); }

 private:
  static constexpr int kPointerBits = 44;  // user addresses are below 2^47, and items are 8-byte aligned
  static constexpr int kTagBits = 64 - kPointerBits;

  struct Part {
    std::unique_ptr<uint64_t[]> cells;
    uint32_t size = 0;
    uint32_t count = 0;

    uint32_t home(uint64_t tag) const { return static_cast<uint32_t>((tag * size) >> kTagBits); }
    uint32_t after(uint32_t at) const { return at + 1 == size ? 0 : at + 1; }
    void put(uint64_t cell);
    uint32_t place_of(uint64_t cell) const;
  };

  static uint64_t tag_of(uint64_t hash) { return (hash << kPartBits) >> kPointerBits; }
  static uint64_t cell_of(const Item* item);
  static Item* item_of(uint64_t cell) {
    return reinterpret_cast<Item*>((cell << kTagBits) >> (kTagBits - 3));  // NOLINT(performance-no-int-to-ptr)
  }
  size_t place_of_part(uint64_t hash) const { return (hash >> (64 - kPartBits)) & (parts_.size() - 1); }
  Part& part_of(const Item* item) { return parts_[place_of_part(item->hash)]; }
  void resize(Part& part, uint32_t size);
  void split();

  std::vector<Part> parts_{1};
  size_t cells_ = 0;
};

}  // namespace lockstep::cache
