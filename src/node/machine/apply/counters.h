#pragma once

#include "common/base/bytes.h"

namespace lockstep::machine {

struct ApplyCounters {
  uint64_t operations = 0;
  uint64_t plain = 0;     // of those: see PlainExecutor
  uint64_t writes = 0;    // requests that changed something
  uint64_t prepared = 0;  // times that an operation needed more of the prepare stage than a lookup of its keys
  uint64_t dry_runs = 0;
  uint64_t rehearsals = 0;
  uint64_t stalls = 0;  // times that the next operation met a cold record that had not been asked for
  uint64_t suspensions = 0;
  uint64_t sliced = 0;
  Duration busy{0};
  Duration waited{0};  // in the middle of an operation: for the disk, or between two of its slices
};

}  // namespace lockstep::machine
