#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::sim {

// Commands whose replies nobody checks, chosen to involve chance, time, order and every type. Nodes must agree on
// what they leave behind. They touch only keys that start with "noise:", and other databases than the first.
std::vector<std::vector<Bytes>> noise(Rng& rng);

}  // namespace lockstep::sim
