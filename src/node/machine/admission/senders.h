// Shares the window of costly work (pace.h) among the nodes that are sending such work.
//
// If each took all of it, their writes would come too late for their allowances, and some nodes would lose again and
// again. A node that sends little is not counted, so a lone loader has the whole window.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "log/feed/entry.h"

namespace lockstep::machine {

class Senders {
 public:
  // Times are the log's.
  void on_applied(feed::Incarnation origin, uint64_t units, UnixMs now) {
    if (now >= period_ends_) {
      counted_before_ = now < period_ends_ + kPeriodMs ? counted_ : 0;
      counted_ = 0;
      units_.clear();
      period_ends_ = now + kPeriodMs;
    }
    uint64_t& sum = units_[origin];
    if (sum < kUnitsMin && sum + units >= kUnitsMin) ++counted_;
    sum += units;
    last_units_ = units;
  }
  uint64_t last_units(UnixMs now) const { return now < period_ends_ + kPeriodMs ? last_units_ : 0; }
  uint64_t count(UnixMs now) const {
    return now < period_ends_ + kPeriodMs ? std::max<uint64_t>({counted_, counted_before_, 1}) : 1;
  }

 private:
  static constexpr UnixMs kPeriodMs = 1000;
  static constexpr uint64_t kUnitsMin = 32768;  // in a period

  absl::flat_hash_map<feed::Incarnation, uint64_t> units_;
  UnixMs period_ends_ = 0;
  uint64_t last_units_ = 0;
  uint64_t counted_ = 0;
  uint64_t counted_before_ = 0;
};

}  // namespace lockstep::machine
