// How one replica is set up.
#pragma once

#include <algorithm>
#include <vector>

#include "log/replica/memento.h"

namespace lockstep::log {

constexpr uint64_t kRetainBytesMin = 4 * kMiB;
// Half an hour at 50,000 writes a second. An empty replica copies it all, so it gets no longer by itself.
constexpr uint64_t kDefaultRetainBytesMax = 20 * kGiB;

struct Options {
  Bytes directory;
  Bytes address;                // as the other replicas know it
  std::vector<Bytes> replicas;  // for `init` to check; afterwards the log itself says who they are
  Bytes zone;
  uint64_t retain_bytes = 2 * kGiB;
  Duration drop_absent_after = 5min;
  uint64_t retain_bytes_max = 0;  // if it is more than `retain_bytes`, the log grows toward it with the nodes' disks
  Memento* memento = nullptr;     // the same for each start at this address, until the machine restarts
  uint64_t directory_id = 0;      // if it is given, no copy of the directory has the same
  Bytes leader_zone;              // where the leader should be, if anywhere

  // Nodes with large disks take long to copy, so the log should outlast their pauses.
  uint64_t retain_bytes_for(uint64_t node_disk_bytes) const {
    return std::max(retain_bytes, std::min(node_disk_bytes / 5, retain_bytes_max));
  }

  size_t segment_bytes() const { return std::min<uint64_t>(retain_bytes / 8, 16 * kMiB); }
  // How far past `retain_bytes` the log may grow while it waits for checkpoints, before it refuses writes.
  uint64_t headroom_bytes() const { return std::max<uint64_t>(retain_bytes / 8, 32 * kMiB); }
  uint64_t bytes_max() const { return retain_bytes + headroom_bytes(); }
};

}  // namespace lockstep::log
