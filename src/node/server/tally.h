// How often one command was called on this node, and how long it took.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "common/base/bytes.h"

namespace lockstep::server {

struct Tally {
  static constexpr size_t kBuckets = 25;  // the last one ends at 16 seconds, which no command takes
  static constexpr uint64_t bound_us(size_t bucket) { return uint64_t{1} << bucket; }

  // For a command so quick that two clock reads would show: how many calls its next run is timed for, if any. The
  // period is a prime, so that it does not fall in step with a client's loop.
  uint32_t next_sample_weight() {
    constexpr uint32_t kPeriod = 61;
    if (++runs <= kPeriod) return 1;
    return runs % kPeriod == 0 ? kPeriod : 0;
  }

  bool is_empty() const { return (calls | rejected | failed | timed) == 0; }
  Tally take() { return std::exchange(*this, {.runs = runs}); }  // its counts. The sampling goes on as it was

  void add_time(Duration duration, uint32_t weight) {
    const auto micros = static_cast<uint64_t>(duration.count());
    timed += weight;
    total_us += micros * weight;
    buckets[std::min<size_t>(std::bit_width(std::max<uint64_t>(micros, 1) - 1), kBuckets - 1)] += weight;
  }

  Tally& operator+=(const Tally& other) {
    calls += other.calls;
    rejected += other.rejected;
    failed += other.failed;
    timed += other.timed;
    total_us += other.total_us;
    std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
    return *this;
  }

  // Takes the times in a bucket to be evenly spread.
  double quantile_us(double share) const {
    double rank = share * static_cast<double>(timed);
    for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
      const auto count = static_cast<double>(buckets[bucket]);
      const auto least = static_cast<double>(bound_us(bucket) >> 1);
      if (count > 0 && rank <= count) return least + (static_cast<double>(bound_us(bucket)) - least) * rank / count;
      rank -= count;
    }
    return 0;
  }

  uint64_t calls = 0;
  uint64_t runs = 0;      // that might have been timed
  uint64_t rejected = 0;  // before it could start
  uint64_t failed = 0;
  uint64_t timed = 0;
  uint64_t total_us = 0;
  std::array<uint64_t, kBuckets> buckets{};
};

}  // namespace lockstep::server
