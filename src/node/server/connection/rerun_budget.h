// Bounds what apply spends on reads that have become far costlier than when they ran early, for all connections
// together.
//
// Past that, such a read is given a snapshot without being tried at its points, and runs in its connection's own time.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace lockstep::server {

class RerunBudget {
 public:
  void spend(uint64_t units, uint64_t early_units, Instant now) {
    if (units > 2 * early_units)
      paid_off_at_ = std::max(paid_off_at_, now) + (kTimeToEarnUnit * static_cast<int64_t>(units));
  }
  bool is_spent(Instant now) const { return paid_off_at_ > now + kDebtMax; }

 private:
  static constexpr Duration kTimeToEarnUnit = 2us;  // so they take about a quarter of the time
  static constexpr Duration kDebtMax = 60ms;

  Instant paid_off_at_;
};

}  // namespace lockstep::server
