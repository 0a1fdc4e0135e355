// How many of a node's operations may be on their way through the log.
//
// Every node must apply what all of them have in flight, so that sum decides how far the whole cluster lags. Each
// starts with an equal share of a fixed sum, and may add as many as it has just had applied, as in TCP's slow start. A
// lone loader thus doubles its window with each round trip, and a crowd adds only what is applied in a moment.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace lockstep::machine {

class WriteWindow {
 public:
  void on_applied(Instant now, size_t operations) {
    advance(now);
    applied_in_period_ += operations;
  }
  size_t operations_max(Instant now, size_t members) {
    advance(now);
    const size_t share = std::clamp<size_t>(kClusterOperations / std::max<size_t>(members, 1), 1, kShareMax);
    return std::max(share, std::min(share + applied_in_period_ + applied_before_, kGrownMax));
  }

 private:
  static constexpr size_t kClusterOperations = 16384;  // few, since each may use all of its small allowance
  static constexpr size_t kShareMax = 8192;
  static constexpr size_t kGrownMax = 1024;
  static constexpr Duration kPeriod = 200ms;  // longer than a write takes between zones

  void advance(Instant now) {
    if (now < period_ends_) return;
    applied_before_ = now < period_ends_ + kPeriod ? applied_in_period_ : 0;
    applied_in_period_ = 0;
    period_ends_ = now + kPeriod;
  }

  Instant period_ends_;
  size_t applied_in_period_ = 0;
  size_t applied_before_ = 0;  // in the period before it
};

}  // namespace lockstep::machine
