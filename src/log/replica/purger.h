// A replica's answers to `lockstep purge` (purge.h). It goes on in a new segment, and has the old ones trimmed early.
// What may be trimmed at all is not its concern.
#pragma once

#include "log/replica/node_service.h"
#include "log/replica/purge_service.h"

namespace lockstep::log {

class Purger {
 public:
  Purger(io::Loop& loop, wire::Endpoint& endpoint, const raft::State& state, Storage& storage,
         const NodeService& node_service, Task wake);

  bool takes_trim(Position through);  // of the oldest segment, now, although the log has room for it

 private:
  PurgeReport answer(const PurgeOrder& order);
  bool has_begun(Position after) const { return incarnation_ == state_.incarnation && old_through_ >= after; }

  io::Loop& loop_;
  const raft::State& state_;
  Storage& storage_;
  const NodeService& node_service_;
  Task wake_;
  // No entry up to here is in a new segment, unless the log has since been discarded and copied again.
  Position old_through_ = 0;
  raft::Incarnation incarnation_ = 0;
  Position trim_through_ = 0;
  Instant next_trim_at_;
  PurgeService service_;
};

}  // namespace lockstep::log
