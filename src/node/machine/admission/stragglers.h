// When the cluster waits for nodes that lag.
//
// If a large share of the nodes lags, the cluster is overloaded, and writes wait. Fewer are stragglers, which the
// cluster can do without. Only costly writes wait for those, and only while they are not much slower.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace lockstep::machine {

// Over a third, so neither one node of three nor one zone of three.
constexpr bool is_large_share(size_t nodes, size_t members) { return 3 * nodes > members; }

// The time that costly writes may wait for stragglers. It covers a node that has a bad moment, and for good one with
// most of the others' speed, as on a core whose other hardware thread is busy. A slower one uses it up.
class StragglerBudget {
 public:
  Duration left(Instant now) const { return now < used_up_until_ ? 0us : kBurst - spent(now); }  // without a break
  // Returns whether the budget covers that wait. If not, nobody is waited for for a long time.
  bool spend(Instant from, Instant until) {
    if (from < used_up_until_) return false;
    from = std::max(from, waited_until_);
    if (until <= from) return true;
    spent_ = spent(from) + (until - from);
    waited_until_ = until;
    if (spent_ >= kBurst) used_up_until_ = until + kUsedUpFor;
    return spent_ < kBurst;
  }

 private:
  static constexpr Duration kBurst = 3s;
  static constexpr int kRefillFactor = 2;  // of the time without waiting
  static constexpr Duration kUsedUpFor = 1min;

  Duration spent(Instant now) const {
    return std::max<Duration>(spent_ - kRefillFactor * std::max<Duration>(now - waited_until_, 0us), 0us);
  }

  Duration spent_{0};
  Instant waited_until_;
  Instant used_up_until_;
};

}  // namespace lockstep::machine
