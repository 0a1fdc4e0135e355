// Has the nodes commit a very long write together.
//
// A node must stop serving once another has been ahead of it for a lease. Over a write of several seconds, equal nodes
// differ by that much. So one that has run it says that it has finished, and puts off its commit while others say that
// they are still running it. Until then all vouch for each other (machine/vouchers.h). This decides no outcome.
//
// A node says the same word early if that wait is of no use to it: it will finish within its lease, or far too late.
#pragma once

#include <algorithm>

#include "node/machine/vouchers.h"

namespace lockstep::node {

class CommitWait {
 public:
  // A shorter write leaves others four times as long.
  static constexpr Duration kRunMin = 600ms;

  CommitWait(Instant began_at, Instant now)
      : waits_for_stragglers_(now - began_at >= kRunForStragglersMin),
        heard_at_(now),
        until_(now + std::min<Duration>(kRunsWaited * (now - began_at), kWaitMax)) {}

  // For a node that has done `units` of a write in the time `run`, when another has finished it.
  static bool is_of_use(uint64_t units, Duration run, uint64_t units_of_write) {
    if (units == 0) return false;
    const auto rest =
        run * (static_cast<double>(units_of_write - std::min(units, units_of_write)) / static_cast<double>(units));
    return rest + run / kRunPerEnding > kBehindMax && rest < kRunsWaited * run + kBehindMax;
  }

  void hear(const machine::Vouchers& vouchers, Instant now) {
    const Position sign = vouchers.sign_of_unfinished();
    if (sign == 0 || !(waits_for_stragglers_ || vouchers.is_unfinished_by_large_share())) until_ = now;
    if (std::exchange(sign_, sign) < sign) heard_at_ = now;
  }
  // A lease that is running out shows that some node has gone on.
  bool is_over(Instant now, Duration lease_left) const {
    return now >= until_ || now > heard_at_ + kSilenceMax || lease_left < kLeaseLeftMin;
  }

 private:
  static constexpr Duration kRunForStragglersMin = 1200ms;  // a shorter write may yet be answered in time
  static constexpr int kRunsWaited = 2;
  static constexpr Duration kBehindMax = 1200ms;  // by which a node can finish later than another, and keep its lease
  static constexpr int kRunPerEnding = 4;         // undoing a write, or making room for it, counts no units
  static constexpr Duration kWaitMax = 10s;
  static constexpr Duration kSilenceMax = 800ms;
  static constexpr Duration kLeaseLeftMin = 700ms;

  bool waits_for_stragglers_;
  Position sign_ = 0;
  Instant heard_at_;
  Instant until_;
};

}  // namespace lockstep::node
