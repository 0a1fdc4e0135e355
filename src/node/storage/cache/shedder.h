// Takes the values of a transaction's idle records out of memory, and brings them back. It changes no outcome or
// charge.
//
// What the snapshot gave is only unpinned, since the snapshot can give it again. A changed value goes to an overflow
// file. Stubs take their places in the slot. A transaction that cannot wait for the disk keeps all its values.
#pragma once

#include "node/storage/cache/fetcher.h"
#include "node/storage/cache/write.h"

namespace lockstep::cache {

class Shedder {
 public:
  Shedder(Cache& cache, Fetcher& fetcher) : cache_(cache), fetcher_(fetcher) {}

  void begin(Snapshot& snapshot, Write* write) {
    snapshot_ = &snapshot;
    write_ = write;
  }
  void before_commit();  // gives the file to the cache
  void end();

  void shed_original(Slot& slot);
  // These two may suspend the transaction.
  void shed(Slot& slot);
  void restore(Slot& slot);  // if it has been shed

 private:
  bool may_shed() const { return fetcher_.may_wait_for_jobs() && snapshot_->releases_records(); }
  void restore_original(Slot& slot);
  void restore_change(Slot& slot);

  Cache& cache_;
  Fetcher& fetcher_;
  Snapshot* snapshot_ = nullptr;
  Write* write_ = nullptr;
  std::unique_ptr<OverflowFile> file_;
  absl::flat_hash_set<Item*> stubs_;  // of originals. Those of changes belong to the Write, as its copies do
};

}  // namespace lockstep::cache
