// Offers the latest snapshot to client threads, which read it while apply goes on.
//
// Mostly it keeps no old versions: threads read the latest records under their keys' locks, and writes edit in place.
// While that would often turn readers away, it does keep them, and a write has to copy what it changes. Publishing
// begins only when a thread has asked, and ends when none has for many operations, so a node without threads never
// pays.
#pragma once

#include "node/machine/reads/snapshot.h"

namespace lockstep::machine {

class Publisher {
 public:
  Publisher(cache::Cache& cache, Checkpoint& state, io::Chaos& chaos) : cache_(cache), state_(state), chaos_(chaos) {}
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() { withdraw(); }  // NOLINT(bugprone-exception-escape): only for lack of memory

  // Both between operations, and before anybody is told what those have done. The first goes by the state's version
  // and time, and the second is for changes that those do not show.
  void refresh() {
    if (own_ == nullptr || own_->version != state_.version || own_->time != state_.time || own_->records.revoked() ||
        is_outgrown())
      publish();
  }
  void publish();
  void before_operation() {  // readers under locks must not see it by an earlier time
    if (is_outgrown()) publish();
  }
  void keep_old_versions();  // for a while, since a large commit is coming

  // On any thread. The snapshot lasts as long as the guard. Null: there is none just now.
  Snapshot* latest(const cache::Epochs::Guard& /*guard*/) {
    if (!wanted_.load(std::memory_order_relaxed)) wanted_.store(true, std::memory_order_relaxed);
    return latest_.load(std::memory_order_acquire);
  }
  void note_turned_away() { turned_away_.fetch_add(1, std::memory_order_relaxed); }  // on any thread

 private:
  bool is_outgrown() const {
    const std::optional<uint64_t> generation = own_ != nullptr ? own_->records.generation() : std::nullopt;
    return generation && (*generation != cache_.locks().generation() || own_->time != state_.time);
  }
  void replace(Snapshot* snapshot);
  void withdraw();

  cache::Cache& cache_;
  Checkpoint& state_;
  io::Chaos& chaos_;
  Snapshot* own_ = nullptr;  // `latest_`, in a cache line that no reader takes away
  keyspace::Version wanted_at_ = 0;
  keyspace::Version keeps_versions_until_ = 0;
  alignas(64) std::atomic<Snapshot*> latest_ = nullptr;
  std::atomic<bool> wanted_ = false;
  std::atomic<uint32_t> turned_away_ = 0;  // reads, since `wanted_at_`
};

}  // namespace lockstep::machine
