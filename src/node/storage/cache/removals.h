// Decides when the store may be told of *removals*: dropped spaces, and records that were erased without being read.
//
// The cache has no old version of those, so a snapshot from before a removal reads them from the store. A batch with
// removals is therefore held back for a while, if such a snapshot asks for that. When it can wait no longer, the latest
// erased records are read into memory first.
#pragma once

#include "node/storage/cache/versions.h"

namespace lockstep::cache {

class Removals {
 public:
  Removals(io::Loop& loop, const Versions& versions) : loop_(loop), versions_(versions) {}

  void note_drop() { until_ = versions_.next_number(); }
  void note_unread_erasure(const store::Key& key);
  SnapshotNumber until() const { return until_; }  // the first snapshot that needs nothing of what has been removed

  struct Pressure {
    double write_lateness = 0;     // see Cache
    size_t version_bytes_max = 0;  // what is read for snapshots counts against this
  };
  // Whether the batch with this `until` has to wait. `load` starts to read an erased record, and says whether it has.
  bool hold_back(SnapshotNumber until, Pressure pressure, Visitor<bool(const store::Key&)> load);
  bool are_held_back() const { return held_back_since_.has_value(); }

  void on_written(SnapshotNumber until);          // that batch is about to be
  void give_up_all() { stored_until_ = until_; }  // the store may lose any of them from now on
  bool store_has(const OldVersion& unread) const { return unread.until > stored_until_; }

 private:
  struct Erased {
    Space space;
    Bytes name;
    SnapshotNumber until;
  };

  bool rescue(SnapshotNumber oldest, SnapshotNumber until, Visitor<bool(const store::Key&)> load) const;

  io::Loop& loop_;
  const Versions& versions_;
  SnapshotNumber until_ = 0;
  SnapshotNumber stored_until_ = 0;  // likewise, for the removals that the store has been told of
  std::deque<Erased> erased_;        // the latest that a snapshot saw
  std::optional<Instant> held_back_since_;
};

}  // namespace lockstep::cache
