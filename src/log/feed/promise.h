// A witness promises to ignore all epochs before that of the recovery. The promise binds the node's later starts too,
// since one on the same directory takes over its seat without being admitted. A deposed leader that still has a
// majority, by a replica which was replaced while it ran, would let it serve (journal/promise-of-a-witness.md).
#pragma once

#include "common/base/serial.h"
#include "common/io/env.h"

namespace lockstep::feed {

class Promise {
 public:
  struct Terms {
    ClusterId cluster = 0;
    uint32_t epoch = 0;
    FIELDS(cluster, epoch)

    bool covers(const Terms& other) const {
      return other.epoch == 0 || (cluster == other.cluster && epoch >= other.epoch);
    }
  };
  // Kept for a directory in memory that outlasts the process, and that no restore of the directory takes back in time.
  struct Memento {
    uint64_t salt = 0;  // 0 if blank, then random. It rises whenever the directory has lost a promise
    Terms made;
  };

  // This blocks. The directory must be locked. A null `memento` is for tests in which it never goes back in time.
  Promise(io::Env& env, Bytes directory, Memento* memento);

  uint32_t epoch_in(ClusterId cluster) const { return cluster == saved_.cluster ? saved_.epoch : 0; }  // as synced
  // Begins to save it, unless a write is under way. Ask again until `epoch_in` shows it.
  void make(Terms terms);
  void on_made(Task task) { on_made_ = std::move(task); }

  // Two starts on a directory have the same only if the later knows all that the earlier has promised.
  uint64_t salt() const { return memento_ != nullptr ? memento_->salt : 0; }
  bool is_known_lost() const { return is_known_lost_; }

 private:
  io::Disk& disk_;
  Bytes directory_;
  Memento* memento_;
  Terms saved_;
  bool is_known_lost_ = false;
  bool is_saving_ = false;
  Status last_write_;
  Task on_made_;
  std::unique_ptr<io::Worker> worker_;  // its own, so that a recovery never waits behind work on the store
};

}  // namespace lockstep::feed
