// Keeps the old versions of records for exactly as long as some snapshot sees them.
//
// Each is in the care of the newest snapshot that sees it. When that ends, it passes to the next older one or is
// removed. So a snapshot keeps at most one version of a record, however often that changes. With no snapshot, none of
// this costs anything. It is for the writer's thread.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "node/storage/cache/heap.h"
#include "node/storage/cache/retained_snapshot.h"

namespace lockstep::cache {

class Versions {
 public:
  // `find_space` gives null for a space that is gone.
  Versions(Epochs& epochs, Heap& heap, Callback<SpaceState*(Space)> find_space)
      : epochs_(epochs), heap_(heap), find_space_(std::move(find_space)) {}

  void add(RetainedSnapshot& snapshot);
  void remove(RetainedSnapshot& snapshot);  // if it is still there. Its versions wait for `settle`
  const std::deque<RetainedSnapshot*>& snapshots() const { return snapshots_; }  // oldest first, but for resting ones
  SnapshotNumber next_number() const { return last_number_ + 1; }
  void skip_number() { ++last_number_; }

  void rest(RetainedSnapshot& snapshot, std::span<const uint64_t> hashes);
  void wake_for(uint64_t hash) {  // before a record, or what belongs to it, may change
    if (!resting_.empty()) wake(hash);
  }

  // Whether some snapshot sees the record of that name as it is now.
  bool is_seen(const HashIndex& table, const Item& named) const {
    if (snapshots_.empty()) return false;
    const OldVersion* newest = table.newest_old_version(named);
    return newest == nullptr || newest->until <= numbers_.back();
  }
  void keep(HashIndex& table, Item* item);     // takes a share in one that is seen, and about to be replaced
  void fill(OldVersion& version, Item* item);  // in place of an `unread` one

  void settle(size_t count);  // passes on or removes so many versions of snapshots that have ended
  bool is_settled() const { return unsettled_.empty(); }
  void limit_to(size_t bytes);  // by revoking the oldest snapshots, up to one that is spared
  size_t memory_bytes() const { return bytes_; }

 private:
  void wake(uint64_t hash);
  ptrdiff_t count_before(SnapshotNumber number) const {
    return std::ranges::lower_bound(numbers_, number) - numbers_.begin();
  }
  void fetch_unsettled();
  void erase(OldVersion* version);

  Epochs& epochs_;
  Heap& heap_;
  Callback<SpaceState*(Space)> find_space_;
  std::deque<RetainedSnapshot*> snapshots_;
  std::deque<SnapshotNumber> numbers_;  // theirs, so that a search does not wait for memory at each step
  absl::flat_hash_map<uint64_t, absl::InlinedVector<RetainedSnapshot*, 1>> resting_;  // by hash
  OldVersions unsettled_;
  SnapshotNumber last_number_ = 0;
  size_t bytes_ = 0;
};

}  // namespace lockstep::cache
