// The records that one transaction has opened. The set is the transaction's own, so opening leaves no mark in an item,
// and any number of transactions may have the same one open.
#pragma once

#include <array>
#include <memory>
#include <ranges>
#include <vector>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

// One open record. It stays where it is until it is removed.
struct Slot {
  // What an open record is charged besides its name and value: its header, and the transaction's notes of it.
  static constexpr size_t kChargedBytes = 128;

  Item* item;      // as the transaction sees it: the original, or a copy that it has written
  Item* original;  // as the snapshot gave it
  uint64_t hash;   // which can still be read once a commit has freed the original
  Slot* next;      // in its bucket
  uint32_t handles = 1;
  uint32_t pinned_bytes = 0;   // of the original, if the snapshot has pinned it
  uint32_t change = 0;         // 1 + its place among the changes of the Write, or 0
  uint32_t entry = 0;          // likewise in the WorkingSet
  uint32_t charged_bytes = 0;  // for its value and its undos, since it came into use
};

class ReadSet {
 public:
  ReadSet() = default;
  ReadSet(const ReadSet&) = delete;
  ReadSet& operator=(const ReadSet&) = delete;

  Slot* find(const store::Key& key) const {
    Slot* slot = buckets_[key.hash & mask_];
    while (slot != nullptr && (slot->hash != key.hash || slot->original->key() != key)) slot = slot->next;
    return slot;
  }
  bool has_original(const Item& item) const {
    const Slot* slot = buckets_[item.hash & mask_];
    while (slot != nullptr && slot->original != &item) slot = slot->next;
    return slot != nullptr;
  }

  // For a record that is not in the set.
  Slot& add(Item* item) {
    Slot& slot = size_ < room_ ? at(size_++) : make_room();
    Slot*& bucket = buckets_[item->hash & mask_];
    slot = {.item = item, .original = item, .hash = item->hash, .next = bucket};
    return *(bucket = &slot);
  }
  void remove(Slot& slot);
  void clear();

  // A slot of an absent record that is in no set.
  Slot& nothing() { return nothing_slot_; }

  // In the order of opening. Both include the slots that have been removed and not used again, which are as `nothing`.
  auto slots() const {
    return std::views::iota(size_t{0}, size_) |
           std::views::transform([this](size_t place) -> Slot& { return at(place); });
  }
  size_t size() const { return size_; }
  // Of the slot at that place in `slots`, or of the last one. For prefetching.
  uint64_t hash_near(size_t place) const { return at(std::min(place, size_ - 1)).hash; }

 private:
  static constexpr size_t kSlotsPerBlock = 128;
  using Block = std::array<Slot, kSlotsPerBlock>;

  Slot& at(size_t place) const { return (*blocks_[place / kSlotsPerBlock])[place % kSlotsPerBlock]; }
  Slot& make_room();
  void grow_buckets();

  // Scans go by the top bits of hashes, so the low ones choose the bucket.
  std::vector<Slot*> buckets_ = std::vector<Slot*>(kSlotsPerBlock);
  size_t mask_ = kSlotsPerBlock - 1;
  std::vector<std::unique_ptr<Block>> blocks_;
  size_t size_ = 0;
  size_t room_ = 0;  // up to this size, `add` has only to take the next slot
  std::vector<Slot*> removed_;
  Item nothing_{};
  Slot nothing_slot_{.item = &nothing_, .original = &nothing_, .handles = 0};
};

}  // namespace lockstep::cache
