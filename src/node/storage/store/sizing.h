// How large a store's tables are, and how much of the disk, memory and descriptors it may take.
#pragma once

#include <bit>

#include "node/storage/store/store.h"

namespace lockstep::store {

// A merge keeps a table of each input until it has passed all of it, and those must fit in the disk's last eighth.
inline uint64_t table_bytes_min(const Options& options) {
  return std::min<uint64_t>({options.memory_bytes / 32, options.disk_bytes / 128, 64 * kMiB});
}

// For the live data. Rounding doubles their number at worst, and so do garbage and a snapshot.
inline uint64_t tables_max(const Options& options) { return std::max<uint64_t>(options.files_max / 8, 8); }

// All are of one size, so that a spare file fits the next.
inline uint64_t table_bytes_for(const Options& options, uint64_t live_bytes) {
  constexpr uint64_t kTablesPerStore = 256;
  const uint64_t usual = std::clamp(std::bit_floor(live_bytes / kTablesPerStore), table_bytes_min(options), 4 * kGiB);
  return std::max(usual, std::bit_floor(live_bytes / tables_max(options)));
}

// The most that the cluster's capacity counts on. Replaced records and erasures can take an index past it.
inline uint64_t index_bytes_max(const Options& options) {
  return (options.memory_bytes - std::min(options.memory_bytes / 4, 24 * kMiB)) / 2;
}

// The last eighth is for what a merge writes before its inputs go.
inline uint64_t usual_bytes_max(const Options& options) { return options.disk_bytes / 8 * 7; }
inline uint64_t live_bytes_max(const Options& options) { return options.disk_bytes / 4 * 3; }

}  // namespace lockstep::store
