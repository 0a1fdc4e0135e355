// Has the nodes commit a very long write together.
//
// A node must stop serving once another has been ahead of it for a lease. Over a write of several seconds, equal nodes
// differ by that much. So one that has run it says that it has finished, and puts off its commit while others say that
// they are still running it. Until then all vouch for each other (machine/vouchers.h). This decides no outcome.
//
// A node that is too slow to finish within that wait says the same word at once, so that nobody waits for it in vain.
#pragma once

#include <algorithm>

#include "node/machine/vouchers.h"

namespace lockstep::node {

class CommitWait {
 public:
  // A shorter write may yet be answered in time, and leaves others over twice as long.
  static constexpr Duration kRunMin = 1200ms;

  CommitWait(Instant began_at, Instant now)
      : heard_at_(now), until_(now + std::min<Duration>(kRunsWaited * (now - began_at), kWaitMax)) {}

  // For a node that has done only `units` of a write when another has finished it.
  static bool is_in_vain(uint64_t units, uint64_t units_of_write) { return units < units_of_write / (1 + kRunsWaited); }

  void hear(const machine::Vouchers& vouchers, Instant now) {
    const Position sign = vouchers.sign_of_unfinished();
    if (sign == 0) until_ = now;
    if (std::exchange(sign_, sign) < sign) heard_at_ = now;
  }
  // A lease that is running out shows that some node has gone on.
  bool is_over(Instant now, Duration lease_left) const {
    return now >= until_ || now > heard_at_ + kSilenceMax || lease_left < kLeaseLeftMin;
  }

 private:
  static constexpr int kRunsWaited = 2;
  static constexpr Duration kWaitMax = 10s;
  static constexpr Duration kSilenceMax = 800ms;
  static constexpr Duration kLeaseLeftMin = 700ms;

  Position sign_ = 0;
  Instant heard_at_;
  Instant until_;
};

}  // namespace lockstep::node
