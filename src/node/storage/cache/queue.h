#pragma once

#include "common/base/long_deque.h"
#include "node/storage/cache/item.h"

namespace lockstep::cache {

// First in, first out. It owns its items, and knows the memory that they take.
class Queue {
 public:
  explicit Queue(uint32_t id) : id_(id) {}
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() {
    for (Item* item : items_) Item::destroy(item);
  }

  void push(Item* item) {
    item->queue = id_;
    item->queue_place = front_place_ + static_cast<uint32_t>(items_.size());
    items_.push_back(item);
    bytes_ += item->allocation() + sizeof(Item*);
  }
  Item* pop() {
    constexpr size_t kLookAhead = 8;
    if (items_.size() > kLookAhead) __builtin_prefetch(items_[kLookAhead]);
    Item* item = items_.front();
    items_.pop_front();
    ++front_place_;
    bytes_ -= item->allocation() + sizeof(Item*);
    return item;
  }
  void fetch_place_of(const Item* item) const {  // into the processor's cache, for `replace`. It need not be here
    const uint32_t index = item->queue_place - front_place_;
    if (index < items_.size()) __builtin_prefetch(static_cast<const void*>(&items_[index]), 1);
  }
  void replace(const Item* old, Item* item) {
    item->queue = id_;
    item->queue_place = old->queue_place;
    items_[old->queue_place - front_place_] = item;
    bytes_ += item->allocation() - old->allocation();
  }

  const LongDeque<Item*>& items() const { return items_; }
  size_t size() const { return items_.size(); }
  size_t bytes() const { return bytes_; }

 private:
  uint32_t id_;
  LongDeque<Item*> items_;
  uint32_t front_place_ = 0;
  size_t bytes_ = 0;
};

}  // namespace lockstep::cache
