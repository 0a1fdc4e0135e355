// Whether a phase held its limits, and a run's results as text and as JSON.
#pragma once

#include "tools/bench/audit.h"
#include "tools/bench/generator.h"

namespace lockstep::bench {

// No class may be over 4 times its limit at p99, nor reads or writes over 10 times at p99.9.
struct Limits {
  static constexpr double kMultiplexedReadP99Ms = 20;  // replies come in order, so a read waits for the write before it

  double read_p99_ms = 5;
  double write_p99_ms = 20;
  double visible_p99_ms = 100;
  double failed_share = 1e-4;
};

// One phase, from all threads and parts.
struct Trial {
  Trial(const Phase& phase, Stats stats, const Mix& mix, const Limits& limits);

  bool passed() const { return misses.empty(); }
  bool generator_kept_up() const;
  double achieved_rate() const;
  Bytes summary() const;

  Phase phase;
  Stats stats;
  Latencies reads;
  Latencies writes;
  std::vector<Bytes> misses;                    // each limit that it broke, in words
  std::vector<std::vector<Bytes>> node_misses;  // the same for each node, of the limits on all reads and all writes
};

struct Report {
  Bytes job;
  std::vector<Trial> trials;  // the last is the result; the others are steps of a search
  std::optional<Audit> audit;
  Findings wrong;  // in any trial or the audit

  Bytes text(const Mix& mix) const;
  Bytes json(const Mix& mix, const Target& target) const;
};

Bytes progress_line(int64_t second, bool warming_up, const Slice& slice);

}  // namespace lockstep::bench
