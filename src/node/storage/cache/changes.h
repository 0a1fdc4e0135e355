// The items that are newer than the store, as a list that can be handed to it whole in constant time.
#pragma once

#include <numeric>
#include <utility>
#include <vector>

#include "common/base/prefetch.h"
#include "node/storage/cache/old_version.h"

namespace lockstep::cache {

// An item is in at most one list. It only remembers a place, so emptying or swapping lists touches no item.
class ChangeList {
 public:
  bool holds(const Item* item) const {
    const uint32_t index = item->change_place - first_place_;
    return item->change_list == mark_ && index < items_.size() && items_[index] == item;
  }
  void fetch_place_of(const Item* item) const {  // into the processor's cache, for `holds`
    if (item->change_list == mark_ && item->change_place < items_.size())
      __builtin_prefetch(static_cast<const void*>(&items_[item->change_place]));
  }
  void add(Item* item) {
    item->change_list = mark_;
    item->change_place = static_cast<uint32_t>(items_.size());
    items_.push_back(item);
    sizes_.push_back(static_cast<uint32_t>(item->allocation()));
    item_bytes_ += sizes_.back();
  }
  void remove(const Item* item) {
    item_bytes_ -= std::exchange(sizes_[item->change_place], sizes_.back());
    items_[item->change_place] = items_.back();
    items_.back()->change_place = item->change_place;
    items_.pop_back();
    sizes_.pop_back();
  }
  void replace(const Item* old, Item* item) {
    items_[old->change_place] = item;
    item->change_list = mark_;
    item->change_place = old->change_place;
    if (item->allocation() == old->allocation()) return;  // which spares a wait for memory
    item_bytes_ += item->allocation();
    item_bytes_ -= std::exchange(sizes_[item->change_place], static_cast<uint32_t>(item->allocation()));
  }

  // Takes those from `index` on. Nothing may be added to, or removed from, the list that it returns.
  ChangeList split(size_t index) {
    ChangeList rest;
    rest.mark_ = mark_;
    rest.first_place_ = static_cast<uint32_t>(index);
    rest.items_.assign(items_.begin() + static_cast<ptrdiff_t>(index), items_.end());
    rest.item_bytes_ = std::reduce(sizes_.begin() + static_cast<ptrdiff_t>(index), sizes_.end(), size_t{0});
    item_bytes_ -= rest.item_bytes_;
    items_.resize(index);
    sizes_.resize(index);
    return rest;
  }

  const std::vector<Item*>& items() const { return items_; }
  // Besides the items: this list as it grows, and the store's notes while it writes them.
  size_t memory_bytes() const { return items_.size() * kBytesPerChange; }
  size_t item_bytes() const { return item_bytes_; }

 private:
  static constexpr size_t kBytesPerChange = 40;

  static uint8_t next_mark() {
    thread_local uint8_t last = 0;
    return last = (last % UINT8_MAX) + 1;
  }

  uint8_t mark_ = next_mark();  // few lists share one, so most can tell that they lack an item from the item alone
  std::vector<Item*> items_;    // roughly in the order of their first changes
  std::vector<uint32_t> sizes_;
  size_t item_bytes_ = 0;
  uint32_t first_place_ = 0;
};

// Those that are due to leave the cache are kept apart, so that a spill can take just them.
struct Changes {
  ChangeList staying;
  ChangeList leaving;

  bool holds(const Item* item) const { return staying.holds(item) || leaving.holds(item); }
  void replace(const Item* old, Item* item) {
    if (holds(old)) (staying.holds(old) ? staying : leaving).replace(old, item);
  }
  size_t memory_bytes() const { return staying.memory_bytes() + leaving.memory_bytes(); }
  size_t total_bytes() const { return memory_bytes() + staying.item_bytes() + leaving.item_bytes(); }
};

class ChangeBatch final : public store::Batch {
 public:
  size_t size() const override { return changes.staying.items().size() + changes.leaving.items().size(); }
  store::Change at(size_t index) const override {
    const Item& item = *item_at(index);
    return {item.key(), item.present != 0 ? std::optional(item.value()) : std::nullopt};
  }
  void prefetch(size_t index) const override { prefetch_bytes(item_at(index), sizeof(Item)); }
  const Item* item_at(size_t index) const {
    const std::vector<Item*>& staying = changes.staying.items();
    return index < staying.size() ? staying[index] : changes.leaving.items()[index - staying.size()];
  }

  Changes changes;
  ChangeList of_dropped_spaces;       // that snapshots may still read. They are not written
  SnapshotNumber removals_until = 0;  // the first snapshot that needs nothing of what it drops or erases unread
  std::vector<Item*> superseded;      // among the changes, and no longer in the cache, which still owns them
  size_t overflows = 0;               // so many overflow files are drained before it is written
  size_t leaving = 0;                 // how many more items of the leaving queue it covers
  size_t leaving_bytes = 0;
  Task done;  // null for a part of a checkpoint that is not its last
};

}  // namespace lockstep::cache
