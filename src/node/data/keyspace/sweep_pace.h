// How much the next sweep may do. There is one in each round of the log, however many writes that round has, so a sweep
// is as wide as twice the work that writes have lately left for it. The sweep before sets that, and so a dry run meets
// what the real one will.
#pragma once

#include <algorithm>

#include "common/base/serial.h"
#include "node/data/keyspace/assign.h"
#include "node/data/keyspace/capacity.h"

namespace lockstep::keyspace {

// In multiples of the least sweep.
struct SweepWidth {
  uint64_t items = 1;
  uint64_t bytes = 1;
};

class SweepPace {
 public:
  static constexpr uint64_t kKeysPerStep = 1024;

  SweepWidth width(uint64_t memory_bytes) const {
    const auto fitting = [&](uint64_t bytes_per_step) {
      return std::clamp<uint64_t>(work_bytes_in(memory_bytes) / bytes_per_step, 1, steps_);
    };
    return {fitting(512 * kKiB), std::min(fitting(8 * kMiB), kByteStepsMax)};
  }

  uint64_t passes(uint64_t memory_bytes) const {
    return std::min(steps_, kByteStepsMax) / std::max<uint64_t>(width(memory_bytes).bytes, 1);
  }

  void on_deadline(cache::Txn& txn, uint64_t value_bytes) {
    assign(txn, load_, load_ + 1 + value_bytes / kBytesPerKey);
  }

  // `pages` counts all that were ever made. Each may have to be reclaimed.
  void on_sweep(cache::Txn& txn, UnixMs now, uint64_t pages) {
    const uint64_t load = now - swept_at_ > kRememberedMs ? 0 : load_ + (pages - pages_) * kKeysPerPage;
    assign(txn, steps_, std::min(1 + load / kKeysPerStep, kStepsMax));
    assign(txn, load_, std::min(load / 2, kStepsMax * kKeysPerStep));
    assign(txn, pages_, pages);
    assign(txn, swept_at_, now);
  }

  FIELDS(steps_, load_, pages_, swept_at_)

 private:
  static constexpr uint64_t kStepsMax = 32;
  static constexpr uint64_t kByteStepsMax = 8;
  static constexpr uint64_t kBytesPerKey = 2 * kKiB;  // these two take as much of a step as a key does
  static constexpr uint64_t kKeysPerPage = 4;
  static constexpr UnixMs kRememberedMs = 1000;

  uint64_t steps_ = 1;
  uint64_t load_ = 0;  // in keys. Each sweep halves it
  uint64_t pages_ = 0;
  UnixMs swept_at_ = 0;
};

}  // namespace lockstep::keyspace
