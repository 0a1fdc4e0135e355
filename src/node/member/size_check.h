// Whether data that was stored under the limits of larger nodes is too much for a small one.
#pragma once

#include "node/machine/machine.h"

namespace lockstep::node {

cache::SpaceSize total_of(const cache::SpaceSizes& sizes);
bool index_fits(cache::SpaceSize total, uint64_t memory_bytes);
// Whether a node with that disk, once it counted, would leave the cluster with more data than any full one has.
bool would_overfill(const keyspace::Catalog& catalog, cache::SpaceSize total, uint64_t disk_bytes);

// Of the machine's data as it is now. It reads all of that, unless no record can be too large.
class SizeCheck {
 public:
  // `done` gets OutOfRange if it is too much, or the store's error.
  SizeCheck(machine::Machine& machine, std::unique_ptr<io::Worker> worker, uint64_t memory_bytes,
            Callback<void(const Status&)> done);

  static bool is_needed(const machine::Machine& machine, uint64_t memory_bytes);

 private:
  void read(const machine::Machine::SnapshotPtr& snapshot, store::Key from);

  const uint64_t record_bytes_max_;
  Callback<void(const Status&)> done_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
