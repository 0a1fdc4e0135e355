// What client threads may know of the watch table: a counting Bloom filter of the hashes in its index. Most
// transactions meet no watch, and with this they can tell without going to the loop. Only the loop changes it.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/relaxed.h"

namespace lockstep::machine {

class WatchFilter {
 public:
  bool may_have(uint64_t hash) const { return counts_[low_slot(hash)] != 0 && counts_[high_slot(hash)] != 0; }
  void add(uint64_t hash) { count(hash, 1); }
  void remove(uint64_t hash) { count(hash, -1); }
  void clear() {
    for (Relaxed<uint32_t>& slot : counts_) slot = 0;
  }

  Relaxed<bool> is_whole;  // it follows a table, which has had room for all that it must guard

 private:
  // Among 1,500 watches, one hash in 130 passes for another's. A full table's all pass, and cost a move to the loop.
  static constexpr size_t kSlots = 16'384;

  static size_t low_slot(uint64_t hash) { return hash % kSlots; }
  static size_t high_slot(uint64_t hash) { return kSlots + ((hash >> 32) % kSlots); }
  void count(uint64_t hash, int change) {
    for (const size_t slot : {low_slot(hash), high_slot(hash)}) counts_[slot] = counts_[slot] + change;
  }

  std::array<Relaxed<uint32_t>, 2 * kSlots> counts_;
};

}  // namespace lockstep::machine
