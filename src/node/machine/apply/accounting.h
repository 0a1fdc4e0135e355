// What a logged request is granted before it runs, and is charged afterwards. Both are the same on every node.
#pragma once

#include "node/machine/apply/operation_queue.h"
#include "node/machine/run/plain_runner.h"

namespace lockstep::machine {

// Whether it follows a bounced write of its connection, and so must not run.
inline bool is_void(const QueuedOperation& queued, const Request& request, const Checkpoint& state) {
  return request.terms && state.allowances.voids(queued.origin, request.terms->connection);
}

// The settings that a dry run has in common with the real one. With a `rerun` it is not held to an allowance.
Runner::Run settings_for(const QueuedOperation& queued, const Request& request, const Checkpoint& state,
                         const Rerun* rerun = nullptr);

inline PlainRunner::Run settings_for(const QueuedOperation& queued, const PlainOperation& operation,
                                     const cache::WorkLimit& patience, const Checkpoint& state) {
  return {.step = operation.step,
          .database = operation.database,
          .privilege = operation.privilege,
          .allowance = state.allowances.grant_plain(operation.terms, queued.bytes.size()),
          .patience = patience,
          .hold = queued.hold.get(),
          .reply_room = operation.terms.reply_room};
}

struct Charge {
  uint64_t units = 0;
  uint64_t disk_units = 0;
  uint32_t links = 0;
};

// Takes what the request has just done in `txn` from its allowance, and notes if it has bounced. `was_denied` says that
// it was given no units at all.
Charge charge(const QueuedOperation& queued, const Request& request, const cache::Txn& txn, const Outcome& outcome,
              bool was_denied, Checkpoint& state);

// The same for a plain write, which has not bounced.
inline Charge charge(const QueuedOperation& queued, const Terms& terms, const cache::Txn& txn, Checkpoint& state) {
  const uint64_t granted = state.allowances.grant(terms, queued.bytes.size());
  const Charge cost{.units = std::min(txn.units(), granted), .disk_units = std::min(txn.disk_units(), granted)};
  state.allowances.spend(terms, queued.bytes.size(), cost.units + cost.disk_units);
  return cost;
}

}  // namespace lockstep::machine
