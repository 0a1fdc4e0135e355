// Work that is not timed (loading, verifying, coordinating): pipelined, and tried again until it is done.
#pragma once

#include "tools/bench/connection.h"

namespace lockstep::bench {

// Every operation must be safe to send twice.
struct BulkJob {
  uint32_t connections = 1;  // to each node
  uint32_t depth = 1;
  Callback<bool(uint32_t node, Op& op)> next;  // false once that node has been given all its work
  Callback<void(Op& op, Request& request)> write;
  // Gets any error that trying again would not mend. A failure ends the job.
  Callback<Status(uint32_t node, const Op& op, const Replies& replies)> read;
};

// Runs on a loop of its own on this thread. Fails if a node refuses the login, or does nothing for `target.patience`.
Status run_bulk_job(const Target& target, BulkJob job);

// A reply that outlives its connection: its scalars in order.
struct Answer {
  std::vector<std::optional<Bytes>> values;  // nothing for a null
  Bytes error;

  std::optional<Bytes> text(size_t index = 0) const { return index < values.size() ? values[index] : std::nullopt; }
};
Result<std::vector<Answer>> ask_all(const Target& target, const std::vector<Bytes>& command);  // of all nodes at once
Result<Answer> ask_any(const Target& target, const std::vector<Bytes>& command);  // an error reply is a failure

// Runs `job(thread)` on so many threads, calls `each_second` meanwhile, and returns the first failure.
Status in_threads(uint32_t threads, Visitor<Status(uint32_t)> job, Visitor<void()> each_second);

}  // namespace lockstep::bench
