// The two halves of `open`, for a loop that must not wait.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

struct Loaded {
  Runs runs;
  Bytes checkpoint;
  History history;
  uint64_t next_table_number = 0;
  Tables lent;  // and in no run
};

Result<Loaded> load(io::Disk& disk, const Options& options);  // blocks
std::unique_ptr<Store> open(io::Env& env, const Options& options, Loaded loaded);

// After a failed write or sync nobody knows what the disk holds, so the process ends.
void halt_for(io::Loop& loop, const Status& cause);

}  // namespace lockstep::store
