// Losses after which the cluster needs an operator's order, and that order. Neither may cost an acknowledged write.
#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

// Both are for a healthy cluster, and run the world until the order has ended.

// The largest minority of the replicas is lost with a node, and another replica restarts. Then `lockstep recover`.
Status lose_zone_and_recover(Cluster& cluster);
// Most replicas lose their disks, and the nodes run on. Then `lockstep rebuild`.
Status lose_log_and_rebuild(Cluster& cluster);

}  // namespace lockstep::sim
