// Keeps a node that has fallen too far behind out of service until it keeps up again.
//
// Without its clients a slow node may catch up, only to fall behind once they are back. So each time that happens
// again soon, it must first keep up for longer. It never stays out while the cluster has no better node to offer.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/bytes.h"

namespace lockstep::node {

class Probation {
 public:
  void begin(Instant now) {
    const bool relapse = ended_at_ && now < *ended_at_ + kRememberedFor;
    length_ = relapse ? std::clamp(2 * length_, kLengthMin, kLengthMax) : 0us;
    lagged_at_ = now;
    ++count_;
  }
  // Call often. `needed`: the other nodes lag too, or none is known to serve.
  void observe(Instant now, bool is_current, Duration lag, bool needed) {
    if (!lagged_at_) return;
    const bool keeps_up = is_current && lag < kLagMax;
    if (!keeps_up) lagged_at_ = now;
    if (!(is_current && needed) && !(keeps_up && now >= *lagged_at_ + length_)) return;
    lagged_at_.reset();
    ended_at_ = now;
  }
  bool is_on() const { return lagged_at_.has_value(); }
  uint64_t count() const { return count_; }

 private:
  static constexpr Duration kLagMax = 500ms;
  static constexpr Duration kLengthMin = 4s;
  static constexpr Duration kLengthMax = 10s;  // a node that has been mended serves within the time of a recovery
  static constexpr Duration kRememberedFor = 1min;

  std::optional<Instant> lagged_at_;
  std::optional<Instant> ended_at_;
  Duration length_{0};
  uint64_t count_ = 0;
};

}  // namespace lockstep::node
