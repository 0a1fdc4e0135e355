// Counts durations for percentiles. Each doubling has two buckets, so a percentile is off by less than half.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "common/base/bytes.h"

namespace lockstep {

struct Histogram {
  static constexpr size_t kBuckets = 40;  // 32 µs to 17 s, and one for all that is longer
  static constexpr uint64_t bound_us(size_t bucket) { return uint64_t{bucket % 2 == 0 ? 32U : 48U} << (bucket / 2); }

  // A sample stands for `weight` events.
  void add(Duration duration, uint64_t weight = 1) {
    const auto micros = static_cast<uint64_t>(std::max(duration, 0us).count());
    const uint64_t below = std::max(micros, bound_us(0)) - 1;
    const int bits = std::bit_width(below);
    const size_t upper_half = (below >> (bits - 2)) & 1;
    buckets[std::min<size_t>((2 * bits) + upper_half - 11, kBuckets - 1)] += weight;
    total_us += micros * weight;
  }

  uint64_t total_us = 0;
  std::array<uint64_t, kBuckets> buckets{};
};

}  // namespace lockstep
