// Memory that the cache leaves to what comes and goes, such as the buffers of checkpoints, merges and audits.
//
// If the cache grew into that memory between two checkpoints, the loop would have to evict megabytes and return them to
// the kernel at the start of each, and all clients would wait for that.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/bytes.h"

namespace lockstep::node {

class Reserve {
 public:
  static constexpr Duration kPeriod = 15s;  // longer than from one audit to the next

  // `used_bytes` is what all but the cache takes now. Returns how much more that has taken in the last period or two.
  size_t update(Instant now, size_t used_bytes) {
    if (now >= period_ends_) {
      earlier_peak_ = std::exchange(peak_, 0);
      period_ends_ = now + kPeriod;
    }
    peak_ = std::max(peak_, used_bytes);
    return std::max(peak_, earlier_peak_) - used_bytes;
  }

 private:
  Instant period_ends_;
  size_t peak_ = 0;
  size_t earlier_peak_ = 0;
};

}  // namespace lockstep::node
