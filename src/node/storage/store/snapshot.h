#pragma once

#include <atomic>

#include "node/storage/store/run.h"

namespace lockstep::store {

// The memory that the scans of all a store's snapshots have for reading ahead. Its copies share one count.
struct ScanMemory {
  size_t ahead_bytes = 0;       // that a scan reads at a time
  size_t scans_max = SIZE_MAX;  // that do so at once. Further ones read each run by itself, in less memory
  std::shared_ptr<std::atomic<size_t>> scans = std::make_shared<std::atomic<size_t>>(0);
};

std::shared_ptr<const Snapshot> make_snapshot(io::Disk& disk, Runs runs, SharedBytes checkpoint, ScanMemory memory,
                                              const History& history = {});

}  // namespace lockstep::store
