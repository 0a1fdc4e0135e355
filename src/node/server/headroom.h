// The share of the slots that a node asks for, by how busy it is beside the others. It does no I/O.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/bytes.h"

namespace lockstep::server {

class Headroom {
 public:
  static constexpr uint8_t kFullWeight = 100;

  uint8_t weight() const { return weight_; }
  uint8_t busy_percent() const { return busy_; }

  // The loop's totals. Its sleep also covers waking up on a core that others use, and a quota's pauses are not runnable
  // time, so it is as busy as the worse of the two says.
  struct Times {
    Instant now;
    Duration asleep{};
    Duration runnable{};
  };
  bool is_due(Instant now) const { return now - last_.now >= kPeriod; }
  // When it is due. `others_busy` is the median of the other nodes' `busy_percent`.
  void sample(const Times& times, std::optional<int> others_busy) {
    const Duration length = times.now - last_.now;
    const Duration busy = std::max(length - (times.asleep - last_.asleep), times.runnable - last_.runnable);
    last_ = times;
    busy_ = static_cast<uint8_t>(std::clamp<int64_t>(100 * busy / length, 0, 100));
    const int step = length > kPeriodMax ? 0 : step_beside(others_busy.value_or(busy_));
    // A burst or a stall moves nothing, and after a move the clients have a period to follow.
    agreeing_ = step * last_step_ > 0 ? agreeing_ + 1 : 1;
    last_step_ = step;
    const bool retries = weight_ < too_much_ && weight_ + step >= too_much_ * 9 / 10;
    if (step == 0 || agreeing_ < (step < 0 ? kPeriodsToFall : retries ? kPeriodsToRetry : kPeriodsToRise)) return;
    if (step < 0 || retries) too_much_ = step < 0 ? weight_ : 0;
    weight_ = static_cast<uint8_t>(std::clamp(weight_ + step, kLeastWeight, int{kFullWeight}));
    agreeing_ = 0;
  }

 private:
  static constexpr Duration kPeriod = 1s;
  static constexpr Duration kPeriodMax = 5s;
  static constexpr int kPeriodsToFall = 3;
  static constexpr int kPeriodsToRise = 5;
  static constexpr int kPeriodsToRetry = 60;  // a weight near the one that was last too much
  static constexpr int kLeastWeight = 10;
  static constexpr int kStrainedPercent = 70;
  static constexpr int kRelaxedPercent = 50;
  static constexpr int kLeadPercent = 12;

  int step_beside(int others) const {
    if (busy_ >= kStrainedPercent && busy_ >= others + kLeadPercent) {
      return -std::clamp(weight_ * (busy_ - others) / busy_, 1, std::max(weight_ / 3, 1));
    }
    return busy_ < kRelaxedPercent || busy_ < others ? 1 + (weight_ / 10) : 0;
  }

  uint8_t weight_ = kFullWeight;
  uint8_t busy_ = 0;
  int too_much_ = 0;
  int last_step_ = 0;
  int agreeing_ = 0;  // periods in a row that pointed the same way
  Times last_;
};

}  // namespace lockstep::server
