// Makes tables durable. For the loop only.
//
// A table need not be durable until a manifest names it. So neither a write nor a merge waits for an fsync, a table
// that is merged away first never costs one, and the rest are synced side by side, sharing the file system's commits.
#pragma once

#include <deque>
#include <set>

#include "common/io/loop.h"
#include "node/storage/store/run.h"

namespace lockstep::store {

class Syncer {
 public:
  Syncer(io::Loop& loop, RunSpan durable);

  // Calls end in the order in which they were made, and never inside this one. Each names all the runs that matter.
  void sync(RunSpan runs, Callback<void(const Status&)> done);

 private:
  struct Call {
    size_t jobs = 0;  // under way
    Callback<void(const Status&)> done;
  };

  void end_job(Call& call, const Status& status);

  std::set<uint64_t> covered_;  // the numbers of the tables of the last call
  Status status_;               // a failure is for good, since a second fsync would hide it
  std::deque<Call> calls_;
  std::vector<std::unique_ptr<io::Worker>> workers_;
};

}  // namespace lockstep::store
