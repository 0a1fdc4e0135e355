// How late this node's timers usually are, as on a machine that gives it only a small part of a core. It then notices
// both a request and its deadline late, so it has to give up on the request sooner. It does no I/O.
#pragma once

#include <algorithm>
#include <array>

#include "node/server/limits.h"

namespace lockstep::server {

class Lateness {
 public:
  void on_deadline_tick(Duration period) { periods_[ticks_++ % periods_.size()] = period; }

  // It goes by the median, so that a stall or two shortens no deadline.
  Duration haste() const {
    auto sorted = periods_;
    std::ranges::sort(sorted);
    const Duration late = sorted[sorted.size() / 2] - kDeadlineTick;
    return late < kHarmless ? 0us : std::min(kTimesLate * late, kHasteMax);
  }

 private:
  static constexpr Duration kHarmless = 20ms;
  static constexpr int kTimesLate = 6;  // a request takes several turns, and may pass from one thread to another
  static constexpr Duration kHasteMax = kHasteInFlightMax;

  std::array<Duration, 9> periods_{};
  size_t ticks_ = 0;
};

}  // namespace lockstep::server
