// The data as of one checkpoint, behind a small cache of its own. No write can overtake a read of it. It keeps the disk
// space of what has been replaced since, and all of it is cold, so it is for reads that the cache cannot serve.
#pragma once

#include "node/machine/checkpoint.h"
#include "node/storage/cache/cache.h"

namespace lockstep::machine {

class FrozenCopy {
 public:
  using Workers = std::array<std::unique_ptr<io::Worker>, 4>;  // they outlive it, so that its end waits for no read

  // `state` is the snapshot's. A read that meets damage never goes on.
  FrozenCopy(io::Env& env, Workers& workers, std::shared_ptr<const store::Snapshot> snapshot, Checkpoint state,
             Callback<void(const Status&)> on_damage);
  FrozenCopy(const FrozenCopy&) = delete;
  FrozenCopy& operator=(const FrozenCopy&) = delete;
  ~FrozenCopy() { store_.reset(); }

  Checkpoint& state() { return state_; }
  cache::Cache& cache() { return cache_; }

 private:
  Checkpoint state_;
  std::unique_ptr<store::Store> store_;
  cache::Cache cache_;
};

}  // namespace lockstep::machine
