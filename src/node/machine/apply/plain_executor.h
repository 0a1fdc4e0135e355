// Applies plain writes (plain_runner.h) that lie together in an entry. What could make any of them unusual is asked
// once for them all. Each has the same effect, charge and reply as the Executor would give it.
#pragma once

#include "node/machine/apply/executor.h"
#include "node/machine/apply/preparer.h"

namespace lockstep::machine {

class PlainExecutor {
 public:
  PlainExecutor(const DryRun::Ground& ground, Executor::Parts parts, Executor& general);

  struct Batch {
    int applied = 0;
    bool stalled = false;               // the next operation has met a cold record, and now waits for it
    bool was_long = false;              // the last one, so the slice should end
    std::optional<size_t> reply_bytes;  // if the last one was this node's own
  };
  // Takes up to so many from the front of the queue. It stops behind one after which its caller should look around.
  Batch apply(int count_max, Preparer& preparer);

 private:
  bool may_begin() const;
  bool may_take(const QueuedOperation& first) const;
  PlainRunner::End run(QueuedOperation& first, UnixMs now, Observer* listening);
  void charge(QueuedOperation& first);

  io::Chaos& chaos_;
  cache::Cache& cache_;
  Checkpoint& state_;
  Executor::Parts parts_;
  Executor& general_;
  cache::Txn& txn_;
  PlainRunner runner_;

  PlainOperation operation_;
  Bytes reply_;
  Outcome outcome_;
  keyspace::Events events_;
};

}  // namespace lockstep::machine
