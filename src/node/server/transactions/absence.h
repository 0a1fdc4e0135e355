// Tells whether this node has been away from its clients. If so, their closes may have been lost, or may come only
// after the transactions that they send elsewhere.
//
// A node that is cut off has been away, unless it proves to be the log that was. That takes two signs: the log has
// taken no write meanwhile, and the client's machine has answered all along, which HeldWatches asks of each socket.
#pragma once

#include "node/machine/backend.h"

namespace lockstep::server {

class Absence {
 public:
  static constexpr Duration kUnnoticedMax = 1500ms;  // no common client has timed out by then

  Absence(machine::Backend& backend, Instant now)
      : backend_(backend), awake_at_(now), incarnation_(backend.incarnation()) {}

  // Call it several times a second. Returns whether the node has now proved to have been away.
  bool check(Instant now) {
    bool was_away = now - std::exchange(awake_at_, now) > kUnnoticedMax;
    if (std::exchange(incarnation_, backend_.incarnation()) != backend_.incarnation()) was_away = true;
    const feed::NodeState state = backend_.state();
    if (state == feed::NodeState::kCutOff && !cut_off_at_) cut_off_at_ = now;
    if (state != feed::NodeState::kServing || !cut_off_at_) return was_away;
    return backend_.late_write_at() > *std::exchange(cut_off_at_, std::nullopt) - kNoticedAfterMin || was_away;
  }

  std::optional<Instant> cut_off_at() const { return cut_off_at_; }  // until it serves again, and so can tell

 private:
  static constexpr Duration kNoticedAfterMin = 1s;  // an outage is, since the lease outlasts its start

  machine::Backend& backend_;
  Instant awake_at_;
  feed::Incarnation incarnation_;
  std::optional<Instant> cut_off_at_;
};

}  // namespace lockstep::server
