// Lets scans skip the stretches of a table (hash_index.h) whose items all stand for absent records.
//
// Deletions and misses leave any number of such items, and a scan cannot be charged for them, since they differ from
// node to node. So only the first scan passes them, and marks their stretch as *vacant*. It stays so until an item is
// put there or one is opened, which must come before any write to it. This is for the writer's thread.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::cache {

class Vacancies {
 public:
  static constexpr int kPartBits = 10;  // of a hash. Each part of a table has 64 stretches
  using Stretches = uint64_t;           // a bit for each, of one part

  static Stretches stretch_of(uint64_t hash) { return Stretches{1} << (hash >> kBitsWithin & 63); }
  // Those that lie wholly between two hashes of one part, both included.
  static Stretches within(uint64_t from, uint64_t last) {
    constexpr uint64_t kLast = (uint64_t{1} << kBitsWithin) - 1;
    Stretches stretches = 2 * stretch_of(last) - stretch_of(from);
    if ((from & kLast) != 0) stretches &= ~stretch_of(from);
    if ((last & kLast) != kLast) stretches &= ~stretch_of(last);
    return stretches;
  }

  // Gives the first and last hash of each range that is not vacant, between two hashes of one part.
  void visit_occupied(uint64_t from, uint64_t last, auto visit) const {
    const uint64_t part_start = uint64_t{part_of(from)} << (64 - kPartBits);
    Stretches left = 2 * stretch_of(last) - stretch_of(from);
    if (!parts_.empty()) left &= ~parts_[part_of(from)];
    while (left != 0) {
      const uint64_t begin = std::countr_zero(left);
      const uint64_t end = begin + std::countr_one(left >> begin);
      visit(std::max(from, part_start + (begin << kBitsWithin)), std::min(last, part_start + (end << kBitsWithin) - 1));
      left &= ~Stretches{1} << (end - 1);
    }
  }
  void add(uint64_t hash, Stretches stretches) {  // of the part that holds the hash
    parts_.resize(size_t{1} << kPartBits);
    parts_[part_of(hash)] |= stretches;
  }
  void occupy(uint64_t hash) {
    if (!parts_.empty()) parts_[part_of(hash)] &= ~stretch_of(hash);
  }

 private:
  static constexpr int kBitsWithin = 64 - kPartBits - 6;  // a stretch

  static size_t part_of(uint64_t hash) { return hash >> (64 - kPartBits); }

  std::vector<Stretches> parts_;  // empty until some stretch is vacant
};

}  // namespace lockstep::cache
