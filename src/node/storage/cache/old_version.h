// A record as it was until some change, for the snapshots that were taken before that.
#pragma once

#include "common/io/interleave.h"
#include "node/storage/cache/item.h"

namespace lockstep::cache {

// Snapshots are numbered in the order in which they are taken.
using SnapshotNumber = uint64_t;
constexpr SnapshotNumber kLatest = UINT64_MAX;  // sees every change

// A record's old versions form a chain, and its cell in the index points to the newest. Other records pay nothing.
struct OldVersion {
  // For the newest of a chain. Null: the snapshot sees the latest version, and only the store has that.
  Item* seen_by(SnapshotNumber snapshot) const {
    if (snapshot >= until) return latest.load();
    for (const OldVersion* seen = this;;) {
      io::interleave();
      const OldVersion* next = seen->older.load();
      if (next == nullptr || snapshot >= next->until) return seen->item.load();
      seen = next;
    }
  }

  std::atomic<Item*> item;              // it changes only from `unread` to what the store had
  SnapshotNumber since = 0;             // of the snapshots that still exist, those from here up to `until` see it
  SnapshotNumber until = 0;             // the first that sees the change. Neither changes once it is linked
  std::atomic<Item*> latest = nullptr;  // kept current only in the newest
  std::atomic<OldVersion*> older = nullptr;
  OldVersion* newer = nullptr;
};

}  // namespace lockstep::cache
