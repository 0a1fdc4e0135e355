// How much the cluster may store. It follows from its members' smallest disk and memory, through the log.
#pragma once

#include "cache/cache.h"

namespace lockstep::keyspace {

// What records are taken to cost every node, whatever its own store happens to make of them.
inline uint64_t stored_bytes_of(cache::SpaceSize size) { return size.bytes + 16 * size.records; }
inline uint64_t index_bytes_of(cache::SpaceSize size) { return size.bytes / kKiB + 2 * size.records; }

struct Capacity {
  uint64_t stored_bytes = UINT64_MAX;
  uint64_t index_bytes = UINT64_MAX;  // of the store's index, which is in memory

  bool holds(cache::SpaceSize size) const {
    return stored_bytes_of(size) <= stored_bytes && index_bytes_of(size) <= index_bytes;
  }
  Capacity share(uint64_t thirty_seconds) const {
    return {stored_bytes / 32 * thirty_seconds, index_bytes / 32 * thirty_seconds};
  }
};

}  // namespace lockstep::keyspace
