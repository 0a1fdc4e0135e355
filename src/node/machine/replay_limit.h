// Calls for a checkpoint between those of the audits, when a restart would have too much to apply again.
//
// Ordinary operations are limited by their number, and costly ones by their time. The time of ordinary ones would
// mislead: a node that also serves clients applies them in small bursts, and takes far longer than a replay does.
#pragma once

#include "node/machine/apply/counters.h"

namespace lockstep::machine {

class ReplayLimit {
 public:
  void on_checkpoint(const ApplyCounters& counters) { at_checkpoint_ = counters; }

  bool is_passed(const ApplyCounters& counters) const {
    const auto operations = static_cast<int64_t>(counters.operations - at_checkpoint_.operations);
    const Duration busy = counters.busy - at_checkpoint_.busy;
    return operations > kOperationsMax || busy > (operations * kOrdinaryTime) + kFurtherTimeMax;
  }

 private:
  static constexpr int64_t kOperationsMax = 1'500'000;
  static constexpr Duration kOrdinaryTime = 6us;
  static constexpr Duration kFurtherTimeMax = 5s;

  ApplyCounters at_checkpoint_;
};

}  // namespace lockstep::machine
