// What a logged request is granted before it runs, and is charged afterwards. Both are the same on every node.
#pragma once

#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

// Whether it follows a bounced write of its connection, and so must not run.
inline bool is_void(const QueuedOperation& queued, const Request& request, const Checkpoint& state) {
  return request.terms && state.allowances.voids(queued.origin, request.terms->connection);
}

// The settings that a dry run has in common with the real one. With a `rerun` it is not held to an allowance.
Runner::Run settings_for(const QueuedOperation& queued, const Request& request, const Checkpoint& state,
                         const Rerun* rerun = nullptr);

struct Charge {
  uint64_t units = 0;
  uint64_t disk_units = 0;
  uint32_t links = 0;
};

// Takes what the request has just done in `txn` from its allowance, and notes if it has bounced. `was_denied` says that
// it was given no units at all.
Charge charge(const QueuedOperation& queued, const Request& request, const cache::Txn& txn, const Outcome& outcome,
              bool was_denied, Checkpoint& state);

}  // namespace lockstep::machine
