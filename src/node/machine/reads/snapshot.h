// All that a read can see, as it was between two operations.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "node/machine/checkpoint.h"

namespace lockstep::machine {

struct Snapshot {
  // See cache::RetainedSnapshot for `on_revoked`.
  Snapshot(cache::Cache& cache, Checkpoint& state, Task on_revoked)
      : records(cache, std::move(on_revoked)),
        time(state.time),
        version(state.version),
        catalog(state.catalog.copy_for_reads()) {}
  // Of the latest records, under their keys' locks.
  Snapshot(cache::Cache& cache, Checkpoint& state, cache::KeyLocks& locks)
      : records(
            cache,
            [&](store::Space space) {
              return std::ranges::count(state.catalog.databases, space, &keyspace::Contents::keys) > 0;
            },
            locks),
        time(state.time),
        version(state.version),
        catalog(state.catalog.copy_for_reads()) {}

  cache::RetainedSnapshot records;
  UnixMs time;
  keyspace::Version version;
  keyspace::Catalog catalog;
};

// Takes snapshots whose holders may drop them on any thread, and may keep them for longer than the cache lasts. Only
// the loop can end a snapshot, so the last holder hands it back.
class SnapshotLender {
 public:
  // `on_revoked` is that of every snapshot.
  SnapshotLender(cache::Cache& cache, Checkpoint& state, Task on_revoked)
      : cache_(cache), state_(state), on_revoked_(std::move(on_revoked)) {}
  SnapshotLender(const SnapshotLender&) = delete;
  SnapshotLender& operator=(const SnapshotLender&) = delete;
  ~SnapshotLender() { revoke_all(); }

  std::shared_ptr<Snapshot> take();
  void end_returned() { returned_->end_all(); }
  void revoke_all();  // while no read is running on any

 private:
  struct Lent : Snapshot, boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    using Snapshot::Snapshot;

    Lent* next_returned = nullptr;
  };
  class Returned {
   public:
    ~Returned() { end_all(); }
    void add(Lent* lent);
    void end_all();

   private:
    std::atomic<Lent*> first_ = nullptr;
  };

  cache::Cache& cache_;
  Checkpoint& state_;
  Task on_revoked_;
  boost::intrusive::list<Lent, boost::intrusive::constant_time_size<false>> lent_;
  std::weak_ptr<Snapshot> last_;
  std::shared_ptr<Returned> returned_ = std::make_shared<Returned>();
};

}  // namespace lockstep::machine
