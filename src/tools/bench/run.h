// A whole run: its phases on all threads and parts, and the verification afterwards.
#pragma once

#include "tools/bench/report.h"

namespace lockstep::bench {

inline Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e6)); }

struct RunOptions {
  double rate = 0;  // 0 for a closed loop; where a search starts
  bool search = false;
  double seconds = 30;
  double warm_up_s = 5;
  double step_s = 5;  // of a search
  uint64_t operations = 0;
  uint64_t seed = 0;  // 0 draws a new one
  Traffic traffic;
  Limits limits;
  AuditOptions audit;
};

// A failure means that the run could not be made or checked. What it found, good or bad, is in the report.
Result<Report> run(const Target& target, const CrewOptions& crew_options, const Mix& mix, const RunOptions& options);

// Checks all the game data without a run.
Result<Report> verify(const Target& target, const CrewOptions& crew_options, AuditOptions options);

}  // namespace lockstep::bench
