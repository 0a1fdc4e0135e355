// Says how much costly work may be on its way through the log, by how long this node has lately taken to apply its own.
// On cores that are overloaded, or from a slow disk, a window of the usual size would outlast the writes in it.
#pragma once

#include "node/machine/allowances.h"

namespace lockstep::machine {

class Pace {
 public:
  static constexpr uint64_t kWindowUnitsMax = Allowances::kOrdinaryUnits;

  void on_applied(uint64_t units, Duration took, Instant now) {
    if (units < kMeasuredUnitsMin) return;
    if (now - std::exchange(measured_at_, now) > kKept + took) {
      units_ = 0;
      took_ = 0us;
    }
    units_ += units;
    took_ += took;
    for (; units_ > 2 * kWindowUnitsMax || took_ > 4 * kWindowTime; units_ /= 2) took_ /= 2;
  }

  uint64_t window_units(Instant now) const {
    if (took_ == 0us || now - measured_at_ > kKept) return kWindowUnitsMax;
    const uint64_t units =
        (units_ + kWindowUnitsMax / 4) * kWindowTime.count() / took_.count();  // one stall is no sign
    return std::clamp(units, kWindowUnitsMax / 16, kWindowUnitsMax);
  }
  bool is_slow(Instant now) const { return window_units(now) < kWindowUnitsMax / 2; }

 private:
  static constexpr uint64_t kMeasuredUnitsMin = 1024;
  static constexpr Duration kWindowTime = 100ms;
  static constexpr Duration kKept = 3s;

  uint64_t units_ = 0;
  Duration took_{0};
  Instant measured_at_;
};

}  // namespace lockstep::machine
