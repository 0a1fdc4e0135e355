// When a leader outside `--leader-zone` hands over to a replica inside. That one must have been fit for a while, and
// for longer each time, since it may have a fault that shows only when it leads.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/bytes.h"

namespace lockstep::log {

class Homing {
 public:
  // Call often, also while not leading.
  bool is_due(bool successor_is_fit, Instant now) {
    if (!successor_is_fit) {
      fit_since_.reset();
      return false;
    }
    if (!fit_since_) fit_since_ = now;
    if (now - handed_over_at_ > 2 * kWaitMax) wait_ = kWaitMin;
    if (now - *fit_since_ < wait_) return false;
    fit_since_.reset();
    handed_over_at_ = now;
    wait_ = std::min(2 * wait_, kWaitMax);
    return true;
  }

 private:
  static constexpr Duration kWaitMin = 10s;
  static constexpr Duration kWaitMax = 10min;

  std::optional<Instant> fit_since_;
  Instant handed_over_at_;
  Duration wait_ = kWaitMin;
};

}  // namespace lockstep::log
