// The files of tables that are no longer needed, kept to be written over.
//
// A file system that frees blocks sends the disk a TRIM, and many disks do nothing else for milliseconds meanwhile. So
// a store under load reuses its files, and removes only those beyond a limit, a few at a time.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "common/io/env.h"

namespace lockstep::store {

// Only `take`, `retry_removals` and `bytes` are for other threads than the loop's.
class Spares {
 public:
  struct Spare {
    Bytes path;
    uint64_t bytes = 0;
  };

  // `on_removed` is called when disk space has come back.
  Spares(io::Env& env, Bytes directory, uint64_t bytes_per_removal, Task on_removed);

  void keep(Spare spare);                                 // no manifest on disk may name it
  std::optional<Spare> take(uint64_t bytes_max);          // the longest that is no longer
  void trim(uint64_t limit_bytes, bool urgent);           // starts to remove the oldest, if there is more than that
  void withhold(bool withheld) { withheld_ = withheld; }  // then none is taken, and all are removed
  void retry_removals();                                  // of those that failed; it blocks

  uint64_t bytes() const { return kept_bytes_ + removing_bytes_; }
  uint64_t removed_bytes() const { return removed_bytes_; }

 private:
  void remove_some();

  io::Disk& disk_;
  const Bytes directory_;
  const uint64_t bytes_per_removal_;
  Task on_removed_;
  uint64_t limit_bytes_ = 0;
  bool urgent_ = false;
  uint64_t removed_bytes_ = 0;

  std::mutex mutex_;
  std::deque<Spare> kept_;  // oldest first
  std::vector<Bytes> unremoved_;
  std::atomic<bool> withheld_ = false;
  std::atomic<uint64_t> kept_bytes_ = 0;
  std::atomic<uint64_t> removing_bytes_ = 0;
  std::unique_ptr<io::Alarm> pause_;
  std::unique_ptr<io::Worker> remover_;
};

}  // namespace lockstep::store
