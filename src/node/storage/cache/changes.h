// The items that are newer than the store, as a list that can be handed to it whole in constant time.
#pragma once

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
    return item->change_list == mark_ && index < entries_.size() && entries_[index].item == item;
  }
  void fetch_place_of(const Item* item) const {  // into the processor's cache, for `holds`
    if (item->change_list == mark_ && item->change_place < entries_.size())
      __builtin_prefetch(static_cast<const void*>(&entries_[item->change_place]));
  }
  void add(Item* item) { add({item, static_cast<uint32_t>(item->allocation())}); }
  void remove(const Item* item) { take(item->change_place); }
  void replace(const Item* old, Item* item) {
    Entry& entry = entries_[old->change_place];
    item->change_list = mark_;
    item->change_place = old->change_place;
    entry.item = item;
    item_bytes_ += item->allocation();
    item_bytes_ -= std::exchange(entry.bytes, static_cast<uint32_t>(item->allocation()));
  }
  void note_repeat(const Item* item) {  // it has changed again
    uint32_t& repeats = entries_[item->change_place].repeats;
    repeats = std::min(repeats + 1, kRepeatsMax);
  }

  // Moves to `other` those that are least likely to change again, until at most so many bytes are left. This is CLOCK:
  // a hand goes round the list, and passes an item once for each time that it has changed again.
  void shed_to(ChangeList& other, size_t bytes_left) {
    for (; total_bytes() > bytes_left; ++hand_) {
      if (hand_ >= entries_.size()) hand_ = 0;
      if (const size_t ahead = hand_ + kEntriesAhead; ahead < entries_.size() && entries_[ahead].repeats == 0)
        prefetch_to_write(entries_[ahead].item, sizeof(Item));
      entries_[hand_].repeats > 0 ? void(--entries_[hand_].repeats) : other.add(take(hand_));
    }
  }

  // Takes those from `index` on. Nothing may be added to, or removed from, the list that it returns.
  ChangeList split(size_t index) {
    ChangeList rest;
    rest.mark_ = mark_;
    rest.first_place_ = static_cast<uint32_t>(index);
    rest.entries_.assign(entries_.begin() + static_cast<ptrdiff_t>(index), entries_.end());
    for (const Entry& entry : rest.entries_) rest.item_bytes_ += entry.bytes;
    item_bytes_ -= rest.item_bytes_;
    entries_.resize(index);
    return rest;
  }

  size_t size() const { return entries_.size(); }
  Item* operator[](size_t index) const { return entries_[index].item; }
  // Besides the items: this list as it grows, and the store's notes while it writes them.
  size_t memory_bytes() const { return entries_.size() * kBytesPerChange; }
  size_t total_bytes() const { return memory_bytes() + item_bytes_; }

 private:
  static constexpr size_t kBytesPerChange = 40;
  static constexpr uint32_t kRepeatsMax = 3;
  static constexpr size_t kEntriesAhead = 24;

  struct Entry {
    Item* item = nullptr;
    uint32_t bytes = 0;
    uint32_t repeats = 0;
  };

  void add(Entry entry) {
    entry.item->change_list = mark_;
    entry.item->change_place = static_cast<uint32_t>(entries_.size());
    entries_.push_back(entry);
    item_bytes_ += entry.bytes;
  }
  Entry take(size_t index) {
    const Entry taken = std::exchange(entries_[index], entries_.back());
    entries_.back().item->change_place = static_cast<uint32_t>(index);
    entries_.pop_back();
    item_bytes_ -= taken.bytes;
    return taken;
  }

  static uint8_t next_mark() {
    thread_local uint8_t last = 0;
    return last = (last % UINT8_MAX) + 1;
  }

  uint8_t mark_ = next_mark();  // few lists share one, so most can tell that they lack an item from the item alone
  std::vector<Entry> entries_;  // roughly in the order of their first changes
  size_t hand_ = 0;
  size_t item_bytes_ = 0;
  uint32_t first_place_ = 0;
};

// A spill takes just those that are `leaving`: they are due to leave the cache, or change too seldom to be worth their
// room among the others.
struct Changes {
  ChangeList staying;
  ChangeList leaving;

  bool holds(const Item* item) const { return staying.holds(item) || leaving.holds(item); }
  void note_change(Item* item) {
    if (staying.holds(item)) {
      staying.note_repeat(item);
    } else if (!leaving.holds(item)) {
      staying.add(item);
    }
  }
  void replace(const Item* old, Item* item) {
    if (holds(old)) (staying.holds(old) ? staying : leaving).replace(old, item);
  }
  size_t memory_bytes() const { return staying.memory_bytes() + leaving.memory_bytes(); }
  size_t total_bytes() const { return staying.total_bytes() + leaving.total_bytes(); }
};

class ChangeBatch final : public store::Batch {
 public:
  size_t size() const override { return changes.staying.size() + changes.leaving.size(); }
  store::Change at(size_t index) const override {
    const Item& item = *item_at(index);
    return {item.key(), item.present != 0 ? std::optional(item.value()) : std::nullopt};
  }
  void prefetch(size_t index) const override { prefetch_bytes(item_at(index), sizeof(Item)); }
  const Item* item_at(size_t index) const {
    const ChangeList& staying = changes.staying;
    return index < staying.size() ? staying[index] : changes.leaving[index - staying.size()];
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
