// What a node measures so that an operator can tell why writes are slow. Nothing here decides anything, and nothing is
// done for each request: journal/why-is-p99-bad.md.
#pragma once

#include "node/machine/instruments/distance.h"
#include "node/machine/instruments/pause_log.h"
#include "node/machine/instruments/write_stages.h"

namespace lockstep::machine {

struct Instruments {
  void on_barrier(Instant asked, Instant now) {
    distance.on_barrier(asked, now);
    pauses.on_barrier(now);
  }

  WriteStages stages;
  Distance distance;
  PauseLog pauses;
};

}  // namespace lockstep::machine
