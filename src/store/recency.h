// Tells, with one load from memory, the last batch that can have written a key. Most runs are small and seconds old,
// and a lookup that passes them by is spared a load from each one's filter.
//
// It is a Bloom filter whose cells hold batch numbers in place of bits. A write stamps a few cells of one cache line,
// so the oldest of a key's stamps is never before its last write.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>
#include <vector>

namespace lockstep::store {

class Recency {
 public:
  explicit Recency(size_t bytes) : lines_(bytes / sizeof(Line) + 1) {}

  // Numbers begin at 1; what was written before counts as batch 0. Not beside any other call.
  uint64_t begin_batch() {
    if (stamp_ == UINT16_MAX) {
      lines_ = std::vector<Line>(lines_.size());
      base_ += std::exchange(stamp_, 0);
    }
    return base_ + ++stamp_;
  }

  // From one thread, while others may look.
  void note_write(uint64_t hash) {
    for (int probe = 0; probe < kProbes; ++probe) cell(hash, probe).store(stamp_, std::memory_order_relaxed);
  }

  void prefetch(uint64_t hash) const { __builtin_prefetch(&cell(hash, 0)); }
  uint64_t last_batch(uint64_t hash) const {
    uint16_t oldest = UINT16_MAX;
    for (int probe = 0; probe < kProbes; ++probe) {
      oldest = std::min(oldest, cell(hash, probe).load(std::memory_order_relaxed));
    }
    return base_ + oldest;
  }

  size_t memory_bytes() const { return lines_.size() * sizeof(Line); }

 private:
  static constexpr int kProbes = 2;
  static constexpr int kCellBits = 5;
  struct alignas(64) Line {
    mutable std::array<std::atomic<uint16_t>, 1 << kCellBits> cells{};
  };

  // The line follows the highest bits, so a batch, which is written in key order, goes through them in order.
  std::atomic<uint16_t>& cell(uint64_t hash, int probe) const {
    const Line& line = lines_[(static_cast<__uint128_t>(hash) * lines_.size()) >> 64];
    return line.cells[(hash >> (probe * kCellBits)) % line.cells.size()];
  }

  std::vector<Line> lines_;
  uint64_t base_ = 0;
  uint16_t stamp_ = 0;
};

}  // namespace lockstep::store
