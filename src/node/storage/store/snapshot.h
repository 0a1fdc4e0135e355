#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

// Each scan reads about `ahead_bytes` at a time.
std::shared_ptr<const Snapshot> make_snapshot(io::Disk& disk, Runs runs, SharedBytes checkpoint, size_t ahead_bytes,
                                              const History& history = {});

}  // namespace lockstep::store
