// The two halves of `open`, for a loop that must not wait.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

struct Loaded {
  Runs runs;
  Bytes checkpoint;
  uint64_t next_table_number = 0;
  Tables lent;  // and in no run
};

Result<Loaded> load(io::Disk& disk, const Options& options);  // blocks
std::unique_ptr<Store> open(io::Env& env, const Options& options, Loaded loaded);

}  // namespace lockstep::store
