#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

// A cluster's shape is drawn from its seed. Returns the first seed that gives one which suits.
inline uint64_t first_seed(Visitor<bool(Cluster&)> suits) {
  for (uint64_t seed = 1;; ++seed) {
    World world(seed);
    if (Cluster cluster(world); suits(cluster)) return seed;
  }
}

}  // namespace lockstep::sim
