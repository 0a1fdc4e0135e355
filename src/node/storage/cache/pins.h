// The records that may be neither evicted nor moved, because a transaction or a disk read counts on them. They go by
// hash, since an item moves when it changes. A record is free again once each of its pins has been removed.
#pragma once

#include <absl/container/flat_hash_map.h>

namespace lockstep::cache {

// A table that one burst has blown up would miss the processor's cache at every use.
void shrink_if_sparse(auto& table) {
  constexpr size_t kPlacesKept = 512;
  if (table.capacity() > kPlacesKept + (16 * table.size())) table.rehash(0);
}

class Pins {
 public:
  void add(uint64_t hash) { ++counts_[hash]; }
  void remove(uint64_t hash) {
    const auto found = counts_.find(hash);
    if (--found->second == 0) counts_.erase(found);
    shrink_if_sparse(counts_);
  }
  bool holds(uint64_t hash) const { return !counts_.empty() && counts_.contains(hash); }
  size_t size() const { return counts_.size(); }  // of records
  void prefetch(uint64_t hash) const { counts_.prefetch(hash); }

 private:
  absl::flat_hash_map<uint64_t, uint32_t> counts_;
};

}  // namespace lockstep::cache
