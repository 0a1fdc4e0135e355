// Lets a replica that is far behind vote soon, however long the log is: it begins at what may be trimmed, and does
// without the older entries. Those are kept only for readers and late nodes, so a majority of the replicas always keeps
// them, and a leader that lacks them makes way before it would pass that on.
#pragma once

#include "log/raft/core.h"
#include "log/replica/options.h"
#include "log/replica/storage.h"

namespace lockstep::log {

// For one term of a leader.
class HeadStart {
 public:
  HeadStart(raft::Core& core, const Storage& storage, const Options& options)
      : core_(core), storage_(storage), options_(options) {}

  // Returns a position that the data nodes should checkpoint, or 0.
  Position work();

 private:
  using Peer = raft::Leader::Peer;

  const Peer* keeper_of_more() const;
  bool keeps_history(const Peer& peer) const;
  bool is_slow_to_catch_up(const Peer& peer);
  uint64_t bytes_between(Position after, Position through) const;

  raft::Core& core_;
  const Storage& storage_;
  const Options& options_;
  bool has_made_way_ = false;
  struct Copying {
    raft::Incarnation incarnation = 0;
    Instant since;
    Position from = 0;
  };
  std::map<raft::Address, Copying> copying_;
};

}  // namespace lockstep::log
