// One seed's run of a whole cluster: the real log, nodes and servers on simulated machines, under load and faults.
// Safety is checked throughout, and progress each time the faults end.
#pragma once

#include <vector>

#include "common/base/bytes.h"

namespace lockstep::sim {

struct Trial {
  Bytes broken;  // the first promise that was; empty if none
  uint64_t acknowledged = 0;
  uint64_t snapshots_installed = 0;
  uint64_t repairs = 0;
  uint64_t fingerprint = 0;  // equal for equal seeds
};

Trial run_trial(uint64_t seed, View planted_bug = {});

}  // namespace lockstep::sim
