// When to merge, and what. A merge always takes the newest few runs, so the only choice is how many.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

struct RunWeight {
  uint64_t data_bytes = 0;
  uint64_t live_bytes = 0;  // of values that are not overwritten, erased or dropped
  uint64_t index_bytes = 0;
  size_t tables = 0;
  uint64_t erasure_bytes = 0;  // not overwritten. They are garbage that only a merge into the oldest run frees
};

// Estimates from memory alone, by looking up each run's samples in the runs before it. Takes a few milliseconds.
std::vector<RunWeight> weigh(RunSpan runs);

struct MergeLimits {
  uint64_t garbage_bytes = 0;
  uint64_t newer_index_bytes = 0;  // for all runs but the oldest, unless a quarter of that one's is more
  uint64_t small_run_bytes = 0;    // smaller runs all count as this large
  bool includes_oldest = false;
  size_t tables = SIZE_MAX;
  size_t width = 1;       // a factor for how many runs there may be, and how many a merge waits for
  bool has_room = false;  // to spare, on the disk
  bool are_spills = false;
};

// A very large store is thousands of times its batches, and would copy each byte five times on its way to the oldest
// run. So its merges are wider, at the price of more runs for a lookup to pass.
constexpr size_t kWidthMax = 3;
inline size_t width_for(uint64_t live_bytes, uint64_t memory_bytes) {
  return live_bytes >= 128 * kGiB && memory_bytes >= 4 * kGiB ? kWidthMax : 1;
}

// Garbage is left to gather because a later merge frees more for the same work. If so little has been written in the
// last ten seconds, that would take long, and merging sooner costs the disk little.
bool is_quiet(uint64_t recent_write_bytes, uint64_t garbage_bytes);

// 0: none is due.
size_t choose_merge(std::span<const RunWeight> runs, const MergeLimits& limits);

}  // namespace lockstep::store
