// How far a node is from a majority of the log's replicas: the quickest barrier of the last minute or two. A barrier
// takes a write's way but waits for no disk, and the quickest has waited in no queue.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/bytes.h"
#include "common/base/relaxed.h"

namespace lockstep::machine {

class Distance {
 public:
  void on_barrier(Instant asked, Instant now) {
    if (now >= period_ends_) {
      period_ends_ = now + kPeriod;
      least_before_ = std::exchange(least_, Duration::max());
    }
    least_ = std::min(least_, now - asked);
    round_trip_ = std::min(least_, least_before_);
  }
  Duration round_trip() const { return round_trip_; }  // for any thread

 private:
  static constexpr Duration kPeriod = 60s;

  Instant period_ends_;
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Relaxed<Duration> round_trip_;
};

}  // namespace lockstep::machine
