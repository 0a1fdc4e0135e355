// What a target has counted since its start. Two readings tell an export what it has not seen between them.
#pragma once

#include "node/commands/command.h"

namespace lockstep::follow {

// Which of the commands whose replies were not seen may have failed.
enum class Failures : uint8_t {
  kNone,
  kOfLibraries,  // a standby has the cluster's limits for all else
  kAtLimits,     // nothing is known
  kAny,          // some write has failed
};

struct Vitals {
  static Vitals in(View info);  // INFO server memory stats commandstats

  // Whether it writes keys or libraries. A script's commands count by themselves, and a reader's EVALSHA often fails.
  static bool is_counted(const commands::Command* command);

  bool is_known() const { return evicted_keys >= 0; }
  bool counts_anew_since(const Vitals& earlier) const;  // after a restart, a failover or CONFIG RESETSTAT
  void note_reset() { sets = INT64_MAX / 2; }           // so that every later reading counts anew
  bool has_evicted_since(const Vitals& earlier) const;
  Failures failures_since(const Vitals& earlier) const;

  int64_t evicted_keys = -1;
  uint64_t run = 0;  // a hash of the process's id, or 0 if that is not known
  bool may_evict = false;
  int64_t sets = 0;  // calls of SET, which each transaction of an export makes for its bookmark, and no reader does
  int64_t writes = 0;
  int64_t failed_writes = 0;
  std::vector<std::pair<Bytes, int64_t>> unknown_calls;  // of each command that only the target knows
};

// Whether anybody but an export writes to its target. The target counts all writes, and the bookmark those of exports,
// so the difference stays the same until somebody does.
struct OtherWriters {
  enum class Sign : uint8_t { kNone, kUnwatched, kSeen };

  void note(const OtherWriters& reading);
  // That shows a reset, however much the exports have written since.
  bool has_fallen_since(const OtherWriters& earlier) const {
    return run != 0 && run == earlier.run && writes < earlier.writes;
  }

  uint64_t run = 0;  // as in Vitals; 0 if the target has not told its count
  int64_t writes = 0;
  Sign sign = Sign::kNone;  // the worst so far
};

}  // namespace lockstep::follow
