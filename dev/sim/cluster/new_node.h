#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

// Starts one more node, with sizes that are given and not drawn.
inline Member& add_node(Cluster& cluster, uint64_t memory_bytes, uint64_t disk_bytes = kGiB) {
  const size_t index = cluster.nodes().size();
  const Bytes name = fmt::format("node{}", index);
  node::Options options{.directory = "data",
                        .self = {.peer_address = Cluster::peer_address(name),
                                 .client_address = cluster.client_address(index),
                                 .disk_bytes = disk_bytes},
                        .memory_bytes = memory_bytes};
  for (const Member& replica : cluster.replicas())
    options.replicas.push_back(Cluster::peer_address(replica.machine.name()));
  return cluster.nodes().emplace_back(cluster.world(), name, options);
}

}  // namespace lockstep::sim
