// What a replica last stored while it was trusted, kept apart from its disk, in memory that outlasts the process. No
// restore of a disk takes it back in time, so it can show at the next start that the disk has not gone back either.
#pragma once

#include "log/raft/types.h"

namespace lockstep::log {

// A process that has been out of the cluster for longer may have been replaced at its address.
constexpr Duration kMementoLife = 5min;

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
  bool vouches_for(ClusterId cluster, raft::Stamp last, UnixMs now) const {
    return cluster == cluster_ && last >= stored_ && !expired(now);
  }

 private:
  ClusterId cluster_ = 0;
  raft::Stamp stored_;
  UnixMs renewed_ = 0;
};

}  // namespace lockstep::log
