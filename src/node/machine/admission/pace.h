// Says how much costly work may be on its way through the log, by how long this node has lately taken to apply some.
// On cores that are overloaded, or from a slow disk, a window of the usual size would outlast the writes in it.
#pragma once

#include "node/machine/admission/allowances.h"

namespace lockstep::machine {

class Pace {
 public:
  static constexpr uint64_t kWindowUnitsMax = Allowances::kOrdinaryUnits;
  static constexpr uint64_t kWindowUnitsMin = kWindowUnitsMax / 16;
  static constexpr uint64_t kMeasuredUnitsMin = 1024;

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

  // The units that it applies in the time that a window should take. One that has not measured counts as fast.
  uint64_t rate(Instant now) const { return is_known(now) ? units_ * kWindowTime.count() / took_.count() : kRateMax; }
  uint64_t window_units(Instant now) const {
    if (!is_known(now)) return kWindowUnitsMax;
    const uint64_t units =
        (units_ + kWindowUnitsMax / 4) * kWindowTime.count() / took_.count();  // one stall is no sign
    return std::clamp(units, kWindowUnitsMin, kWindowUnitsMax);
  }
  bool is_slow(Instant now) const { return window_units(now) < kWindowUnitsMax / 2; }

  static Duration time_at(uint64_t rate, uint64_t units) {
    return kWindowTime * static_cast<int64_t>(units) / static_cast<int64_t>(rate);
  }

 private:
  static constexpr Duration kWindowTime = 100ms;
  static constexpr Duration kKept = 3s;
  static constexpr uint64_t kRateMax = 64 * kWindowUnitsMax;

  bool is_known(Instant now) const { return took_ > 0us && now - measured_at_ <= kKept; }

  uint64_t units_ = 0;
  Duration took_{0};
  Instant measured_at_;
};

}  // namespace lockstep::machine
