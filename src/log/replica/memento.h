// What a replica last stored while it was trusted, kept apart from its disk, in memory that outlasts the process. No
// restore of a disk takes it back in time, so it can show at the next start that the disk has not gone back either.
#pragma once

#include "log/raft/types.h"

namespace lockstep::log {

// It is a lease on the address: a successor on another machine waits it out (move_check.h), within the time for a
// recovery.
constexpr Duration kMementoLife = 7s;
// From when the replicas have lost their leader, for each renews its memento until it notices that.
constexpr Duration kMementosExpireWithin = kMementoLife + 1s;

class Memento {
 public:
  void note(ClusterId cluster, raft::Stamp stored) {
    if (cluster != cluster_) *this = {};
    stored_ = std::max(stored_, stored);
    cluster_ = cluster;
  }
  void renew(UnixMs now) { renewed_ = now; }

  bool expired(UnixMs now) const {
    return renewed_ < now - (kMementoLife / 1ms) || renewed_ > now + (kMementoLife / 1ms);
  }
  bool is_live(ClusterId cluster, UnixMs now) const { return cluster == cluster_ && !expired(now); }
  // What was noted, if the log reaches that far.
  std::optional<raft::Stamp> vouch_for(ClusterId cluster, raft::Stamp last, UnixMs now) const {
    return is_live(cluster, now) && last >= stored_ ? std::optional(stored_) : std::nullopt;
  }

 private:
  ClusterId cluster_ = 0;
  raft::Stamp stored_;
  UnixMs renewed_ = 0;
};

}  // namespace lockstep::log
