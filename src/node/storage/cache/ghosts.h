// Remembers, in two bytes each, roughly which records lately left the cache.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace lockstep::cache {

class Ghosts {
 public:
  // Forgets everything if the size changes by much, and otherwise stays as it is.
  void fit(size_t records) {
    const size_t buckets = records / kMarksPerBucket + 1;
    if (buckets > buckets_.size() * 2 || buckets < buckets_.size() / 2) buckets_ = std::vector<uint64_t>(buckets);
  }
  void add(uint64_t hash) { bucket_of(hash) = bucket_of(hash) << kMarkBits | mark_of(hash); }
  bool holds(uint64_t hash) {
    for (uint64_t marks = bucket_of(hash); marks != 0; marks >>= kMarkBits) {
      if (static_cast<uint16_t>(marks) == mark_of(hash)) return true;
    }
    return false;
  }
  void prefetch(uint64_t hash) { __builtin_prefetch(&bucket_of(hash)); }
  size_t memory_bytes() const { return buckets_.size() * sizeof(uint64_t); }

 private:
  static constexpr int kMarkBits = 16;
  static constexpr size_t kMarksPerBucket = 64 / kMarkBits;

  static uint16_t mark_of(uint64_t hash) { return static_cast<uint16_t>(hash) | 1; }
  uint64_t& bucket_of(uint64_t hash) {
    return buckets_[static_cast<size_t>((static_cast<__uint128_t>(hash) * buckets_.size()) >> 64)];
  }

  std::vector<uint64_t> buckets_;  // each a short queue of marks
};

}  // namespace lockstep::cache
