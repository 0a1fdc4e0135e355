// Knows whether every node has all the data in memory, so that a large write needs no list of its records.
//
// Caches differ: a node that has restarted, or has less memory, may lack records that all others have. Without the list
// it would read them one by one, and fall out of service. So a node that wants to know asks through the log, and those
// that are warm say so. One that says nothing counts as cold. It does no I/O, and decides no outcome.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "log/feed/roster.h"

namespace lockstep::machine {

class WarmNodes {
 public:
  // Call when this node is warm, and wants to ask or has been asked. Returns whether to say so.
  bool should_tell(Instant now) {
    if (now < tells_next_at_) return false;
    tells_next_at_ = now + kPeriod;
    return true;
  }
  void on_told(Instant now, feed::Incarnation node, const feed::Roster& roster) {
    warm_until_[node] = now + 2 * kPeriod;
    if (warm_until_.size() > roster.seats().size())
      absl::erase_if(warm_until_, [&](const auto& told) { return !roster.seats().contains(told.first); });
  }

  bool has_all_but(feed::Incarnation own, const feed::Roster& roster, Instant now) const {
    return std::ranges::all_of(roster.seats(), [&](const auto& seat) {
      const auto told = warm_until_.find(seat.first);
      return seat.first == own || (told != warm_until_.end() && now < told->second);
    });
  }

 private:
  static constexpr Duration kPeriod = 1s;

  Instant tells_next_at_;
  absl::flat_hash_map<feed::Incarnation, Instant> warm_until_;
};

}  // namespace lockstep::machine
