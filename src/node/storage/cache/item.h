// One record in memory: a header, its name and its value in a single allocation.
#pragma once

#include <atomic>
#include <bit>

#include "common/base/prefetch.h"
#include "node/storage/store/store.h"

namespace lockstep::cache {

using store::Space;

constexpr size_t kItemAlignment = 8;
constexpr size_t kEvenClassBytes = 128;
constexpr size_t kClassesPerDoubling = 8;
constexpr size_t kSmallItemBytes = 8 * kKiB;
constexpr size_t kSmallClasses = 65;

// What a request of this size takes. The allocator, which has the large items, has four classes to each doubling.
constexpr size_t size_class(size_t bytes) {
  const size_t classes = bytes <= kSmallItemBytes ? kClassesPerDoubling : 4;
  const size_t step =
      bytes <= kEvenClassBytes ? kItemAlignment : std::bit_floor(bytes - 1) >> std::countr_zero(classes);
  return (bytes + step - 1) & ~(step - 1);
}

struct Item {
  static constexpr uint8_t kUsesMax = 63;

  uint64_t hash;
  Space space;
  uint32_t value_bytes : 31;
  uint32_t present : 1;  // else it stands for the record's absence
  uint32_t name_bytes : 24;
  uint32_t loading : 1;  // it is a placeholder: nothing is known yet, and the store has been asked
  uint32_t unread : 1;   // a placeholder for what was erased without being read. The store may not have been asked
  uint8_t uses;          // other threads read the fields above while this and those below change
  uint32_t queue : 2;
  uint32_t shared : 1;      // it has a second owner, so the first `destroy` only clears this
  uint32_t slab_class : 7;  // 0 if it is not in a slab
  uint32_t credit : 3;      // passes through the main queue that it has earned
  uint32_t awaited : 1;     // by an operation in the log, so it is passed over once when its time to go has come
  uint8_t change_list;      // the mark of the last list of changes that held it, or 0
  uint32_t queue_place;     // where its queue holds it
  uint32_t change_place;    // where a list of changes holds it, if one does

  static Item* make_in(void* memory, const store::Key& key);  // an absent record
  static void destroy(Item* item);

  // Readers on several threads may call this at once, and then lose a count.
  void note_use() {
    const std::atomic_ref count(uses);
    const uint8_t before = count.load(std::memory_order_relaxed);
    if (before < kUsesMax) count.store(before + 1, std::memory_order_relaxed);
  }

  uint8_t count_uses() { return std::atomic_ref(uses).load(std::memory_order_relaxed); }
  // One that is in steady use will stay anyway, and a mark would take its cache line away from the readers.
  void note_awaited() {
    if (awaited == 0 && (credit == 0 || count_uses() == 0)) awaited = 1;
  }
  uint8_t take_uses() {
    const uint8_t before = count_uses();
    std::atomic_ref(uses).store(0, std::memory_order_relaxed);
    return before;
  }

  void fetch(size_t bytes) const { prefetch_bytes(this, bytes); }  // its start. It does not look at the item

  void set_value(std::optional<View> value);  // of a new item that has room for it
  char* value_data() { return reinterpret_cast<char*>(this + 1) + name_bytes; }
  View name() const { return {reinterpret_cast<const char*>(this + 1), name_bytes}; }
  View value() const { return {name().data() + name_bytes, value_bytes}; }
  store::Key key() const { return {space, hash, name()}; }

  // In the cache, an item's allocation is always the class of its value's size.
  size_t allocation_for(size_t value_size) const { return size_class(sizeof(Item) + name_bytes + value_size); }
  size_t allocation() const { return allocation_for(value_bytes); }
};
static_assert(sizeof(Item) == 32);

// An item that is in no cache, and that any thread may make and free.
struct FreeLoneItem {
  void operator()(Item* item) const { ::operator delete(item); }
};
using LoneItem = std::unique_ptr<Item, FreeLoneItem>;
LoneItem make_lone_item(const store::Key& key, std::optional<View> value);

}  // namespace lockstep::cache
