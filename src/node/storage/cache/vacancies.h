// Lets scans skip the stretches of a table (hash_index.h) whose items all stand for absent records.
//
// Deletions and misses leave any number of such items, and a scan cannot be charged for them, since they differ from
// node to node. So only the first scan passes them, and marks their stretch as *vacant*. It stays so until an item is
// put there or one is opened, which must come before any write to it. This is for the writer's thread.
//
// Among very many such items, each live record shares its stretch with several. The 64 *slivers* of a stretch are then
// marked in the same way.
#pragma once

#include <algorithm>
#include <bit>
#include <span>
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
    if (parts_.empty()) return;
    parts_[part_of(hash)] &= ~stretch_of(hash);
    if (!stretches_.empty()) stretches_[hash >> kBitsWithin] &= ~sliver_of(hash);
  }

  bool is_in_vacant_sliver(uint64_t hash) const {
    return !stretches_.empty() && (stretches_[hash >> kBitsWithin] & sliver_of(hash)) != 0;
  }
  // After `add`. Between them the two must have every item of the first's slivers.
  void add_slivers(std::span<const uint64_t> absent_hashes, std::span<const uint64_t> other_hashes) {
    if (absent_hashes.empty()) return;
    stretches_.resize(size_t{64} << kPartBits);
    for (const uint64_t hash : absent_hashes) stretches_[hash >> kBitsWithin] |= sliver_of(hash);
    for (const uint64_t hash : other_hashes) stretches_[hash >> kBitsWithin] &= ~sliver_of(hash);
  }
  void forget_slivers() { stretches_ = std::vector<uint64_t>(); }  // which take 512 KB

 private:
  static constexpr int kBitsWithin = 64 - kPartBits - 6;  // a stretch

  static size_t part_of(uint64_t hash) { return hash >> (64 - kPartBits); }
  static uint64_t sliver_of(uint64_t hash) { return uint64_t{1} << (hash >> (kBitsWithin - 6) & 63); }

  std::vector<Stretches> parts_;     // empty until some stretch is vacant
  std::vector<uint64_t> stretches_;  // a bit for each sliver. Likewise
};

}  // namespace lockstep::cache
