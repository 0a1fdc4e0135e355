#pragma once

#include "sim/cluster/cluster.h"
#include "testing/seeds.h"

namespace lockstep::sim {

// A cluster's shape is drawn from its seed. Returns the first seed that gives one which suits.
inline uint64_t first_seed(Visitor<bool(Cluster&)> suits) {
  for (uint64_t seed = testing::seeds(1).first;; ++seed) {
    World world(seed);
    if (Cluster cluster(world); suits(cluster)) return seed;
  }
}

}  // namespace lockstep::sim
