// How the cluster's capacity follows from its members. A node's disk is part of its registration, which the release
// before this one must be able to read. Its memory comes after, as the detail of a kUpgrade operation.
#pragma once

#include "log/replica/room.h"
#include "node/machine/checkpoint.h"

namespace lockstep::machine {

void measure_capacity(Checkpoint& state);
// Keeps a measured capacity right after one change of the members, mostly without going through them all.
void follow_members(Checkpoint& state, size_t members_before);

// Whether a node with that much memory would lower the limits in force.
inline bool is_smaller_than_all(const Checkpoint& state, uint64_t memory_bytes) {
  return state.catalog.has(Feature::kLimitsFollowMemory) && memory_bytes < state.catalog.capacity.memory_bytes;
}

// Whether no node at that address has a part in the cluster's limits. Such a node has not served there.
inline bool is_newcomer(const Checkpoint& state, const Bytes& address) {
  return state.catalog.has(Feature::kLimitsFollowMemory) && !state.catalog.since2.memory_bytes.contains(address);
}

// The node with the least disk, and the one with the least memory, if that is much less than most have.
std::vector<log::SmallNode> small_nodes(const keyspace::Catalog& catalog);
// How much of their share of the capacity ONCE ids take. From 100 on, new ones are refused.
uint64_t once_ids_percent(const keyspace::Catalog& catalog, const cache::Cache& cache);

// Whether that member should say how much memory it has, which also makes its disk count.
bool wants_memory(const Checkpoint& state, feed::Incarnation member, uint64_t memory_bytes);
void note_memory(Checkpoint& state, feed::Incarnation member, View detail);

}  // namespace lockstep::machine
