// The one budget of processor and disk that checkpoints, spills, merges, audits and dumps share while a loop is busy.
//
// A loop that is 80% busy falls behind for as long as others take over a fifth of its core, and a cold read waits for
// whatever the disk was given before it. So a job takes either in short turns, and rests in proportion to each turn.
// The rests shorten evenly as the job gets late, so its pace settles where it just keeps up.
#pragma once

#include <atomic>
#include <mutex>

#include "common/base/bytes.h"

namespace lockstep::io {

// Any thread may call it.
class BackgroundBudget {
 public:
  struct Use {
    Instant began;
    Duration length;
    double lateness = 0;  // of the job, from 0 to 1
  };

  // Each returns when the job may use that again. With `shares_core`, it has no core but those of busy loops.
  Instant charge_processor(const Use& use, size_t cores, bool shares_core);
  Instant charge_disk(const Use& use);

  // The disk is rationed only while somebody waits for it.
  void on_cold_read(Instant now);
  bool has_cold_reads(Instant now) const { return now < cold_reads_until_.load(std::memory_order_relaxed); }

 private:
  // One job gets one of so many `parts` of the time, and all jobs together `lanes` times that.
  Instant charge(Instant& spent_until, const Use& use, int parts, size_t lanes);

  std::atomic<Instant> cold_reads_until_{};
  std::mutex mutex_;
  Instant processor_spent_until_;
  Instant disk_spent_until_;
};

}  // namespace lockstep::io
