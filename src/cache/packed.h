// Compressed copies of records that have left the cache. To all but `take` they are cold.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cache/heap.h"
#include "cache/queue.h"
#include "cache/table.h"

namespace lockstep::cache {

class Packed {
 public:
  explicit Packed(Heap& heap) : heap_(heap) {}

  void add(const Item& item);         // if it compresses well
  Item* take(const store::Key& key);  // the record as it was added, or null
  void drop_oldest();
  bool holds(const Item& item) const { return find(item.key()) == &item; }
  void move(Item* item);

  size_t size() const { return queue_.size(); }
  size_t memory_bytes() const { return queue_.bytes() + table_.memory_bytes(); }

 private:
  Item* find(const store::Key& key) const;

  Heap& heap_;
  Table table_;
  Queue queue_{0};
  Bytes scratch_;
};

}  // namespace lockstep::cache
