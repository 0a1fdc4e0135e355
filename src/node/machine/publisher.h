// Offers the latest snapshot to client threads, which read it while apply goes on.
//
// While there is one, a write has to copy what it changes. So publishing begins only when a thread has asked, and ends
// when none has for many operations. A node that has no such threads never pays.
#pragma once

#include "node/machine/snapshot.h"

namespace lockstep::machine {

class Publisher {
 public:
  Publisher(cache::Cache& cache, Checkpoint& state) : cache_(cache), state_(state) {}
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() { withdraw(); }

  // Both between operations, and before anybody is told what those have done. The first goes by the state's version
  // and time, and the second is for changes that those do not show.
  void refresh() {
    if (own_ == nullptr || own_->version != state_.version || own_->time != state_.time || own_->records.revoked())
      publish();
  }
  void publish();

  // On any thread. The snapshot lasts as long as the guard. Null: there is none just now.
  Snapshot* latest(const cache::Epochs::Guard& /*guard*/) {
    if (!wanted_.load(std::memory_order_relaxed)) wanted_.store(true, std::memory_order_relaxed);
    return latest_.load(std::memory_order_acquire);
  }

 private:
  void replace(Snapshot* snapshot);
  void withdraw();

  cache::Cache& cache_;
  Checkpoint& state_;
  Snapshot* own_ = nullptr;  // `latest_`, in a cache line that no reader takes away
  keyspace::Version wanted_at_ = 0;
  alignas(64) std::atomic<Snapshot*> latest_ = nullptr;
  std::atomic<bool> wanted_ = false;
};

}  // namespace lockstep::machine
