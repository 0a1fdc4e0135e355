// When the cluster waits for nodes that lag.
//
// If a large share of the nodes lags, the cluster is overloaded, and writes wait. Fewer are stragglers, which the
// cluster can do without. Only costly writes wait for those, and only for a small part of the time.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace lockstep::machine {

// Over a third, so neither one node of three nor one zone of three.
constexpr bool is_large_share(size_t nodes, size_t members) { return 3 * nodes > members; }

// The time that costly writes may wait for stragglers. It covers a node that has a bad moment, but not a slow one.
class StragglerBudget {
 public:
  Duration left(Instant now) const { return kBurst - std::max<Duration>(refilled_at_ - now, 0us) / kRefillDivisor; }
  void spend(Instant now, Duration waited) { refilled_at_ = std::max(refilled_at_, now) + waited * kRefillDivisor; }

 private:
  static constexpr Duration kBurst = 3s;
  static constexpr int kRefillDivisor = 20;

  Instant refilled_at_;
};

}  // namespace lockstep::machine
