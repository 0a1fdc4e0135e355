// Bounds the processor time of background jobs while every core has a busy loop.
//
// A loop that is 80% busy falls behind for as long as others take more than a fifth of its core, however short their
// turns are. So each job rests in proportion to its work, and jobs that run at once take from one budget.
// Jobs also pause while the loops work off a burst, since that time decides how long the clients' queues last.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/io/loop.h"

namespace lockstep::io {

class BackgroundShare {
 public:
  static constexpr int kParts = 6;  // one job gets one such part of a core, and all together as much of every core

  // From any thread, whose job has just `worked` for so long.
  Instant end_of_rest(Instant now, Duration worked, size_t cores) {
    const Duration period = std::min(worked, kCountedWorkMax) * kParts;
    const Instant began = now - (period / kParts);
    const std::lock_guard lock(mutex_);
    spent_until_ = std::max(spent_until_, began) + (period / static_cast<int>(cores));
    return std::max(spent_until_, began + period);
  }

  // From a loop that has just slept for lack of work.
  void on_idle(Instant now) {
    if (now - idle_at_.load(std::memory_order_relaxed) > kBurstMin / 8) idle_at_.store(now, std::memory_order_relaxed);
  }
  // Whether a job that has rested from `began` until `end` should rest on.
  bool extends_rest(Instant now, Instant began, Instant end) const {
    const Duration burst = now - idle_at_.load(std::memory_order_relaxed);
    return burst > kBurstMin && burst < kBurstMax && now < end + ((end - began) * kExtraRestsMax);
  }

 private:
  // A burst is a time in which no loop has slept. A longer one is an overload, during which merges have to keep up.
  static constexpr Duration kBurstMin = 2ms;
  static constexpr Duration kBurstMax = 200ms;
  static constexpr int kExtraRestsMax = 3;          // so that one burst after another cannot stop a job
  static constexpr Duration kCountedWorkMax = 2ms;  // or a job that is told to hurry might sleep on for long

  alignas(64) std::atomic<Instant> idle_at_{Instant() - kBurstMax};
  std::mutex mutex_;
  Instant spent_until_;
};

}  // namespace lockstep::io
