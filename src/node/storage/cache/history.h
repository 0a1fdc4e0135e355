// Snapshots of the state between two transactions, for readers that take long or wait while others commit.
//
// While a snapshot is retained, a write leaves the item that it sees as it is, and the history takes that item when its
// copy replaces it. Records that have not changed are read from the cache and the store as usual. With no snapshot
// retained, none of this costs anything. Nor does it while a snapshot *rests*: its reader wants only what belongs to a
// few records, and no writer has yet opened one of those.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <tuple>
#include <vector>

#include "node/storage/cache/snapshot.h"

namespace lockstep::cache {

// Made and ended outside a live transaction, and before the cache ends. Its readers pin the records that they open.
class RetainedSnapshot final : public Snapshot {
 public:
  // `on_revoked` is called inside some transaction, and must see to it that the snapshot ends soon, though not in the
  // call.
  RetainedSnapshot(Cache& cache, Task on_revoked);
  ~RetainedSnapshot() override;

  // Just after it is made. Its reader will open only records with these hashes, and others that nobody changes without
  // first opening one of them, as the pages of a key. It may not scan.
  void rest(std::span<const uint64_t> hashes);

  // It kept too much memory from others, or its reader wanted a record that has been dropped.
  bool revoked() const { return revoked_; }
  void detach();  // revokes it silently, after which it may outlast the cache

  void end(ReadSet& opened, uint64_t lookups) override;
  Found open(const store::Key& key, Lookup lookup, Fetcher& fetcher) override;
  bool releases_records() const override { return true; }
  void release(Slot& slot) override;
  SpaceSize size(Space space) const override;
  SpaceSize total() const override { return total_; }
  void supersede() override;

 private:
  friend class History;

  const Item* older(const store::Key& key) const override;
  void visit_older(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) override;
  SpaceState* cached_space(Space space, Fetcher& fetcher) override;
  Found locate(const store::Key& key, Lookup lookup, Fetcher& fetcher);
  void revoke();
  [[noreturn]] void fail(Fetcher& fetcher);

  Task on_revoked_;
  uint64_t number_ = 0;
  absl::flat_hash_map<Space, SpaceSize> sizes_;
  SpaceSize total_;
  std::vector<Item*> kept_;  // the history's items that no later snapshot sees
  absl::InlinedVector<uint64_t, 2> resting_on_;
  bool revoked_ = false;
  bool detached_ = false;
};

class History {
 public:
  void add(RetainedSnapshot& snapshot);
  void remove(RetainedSnapshot& snapshot);  // if it is still there
  void rest(RetainedSnapshot& snapshot, std::span<const uint64_t> hashes);
  void wake_for(uint64_t hash) {  // before a record, or what belongs to it, may change
    if (!resting_.empty()) wake(hash);
  }

  bool in_use() const { return !snapshots_.empty(); }
  // Whether some snapshot sees the record as it is now.
  bool is_seen(const Item& item) const { return in_use() && find(item.key(), *snapshots_.back()) == nullptr; }
  // Takes a share in an item that is seen, and about to be replaced. A placeholder stands for contents that are gone.
  void keep(Item* item);
  void limit_to(size_t bytes);  // by revoking the oldest snapshot

  Item* find(const store::Key& key, const RetainedSnapshot& snapshot) const;  // null: it has not changed since
  // Every item in a range of hashes, both ends included, whichever snapshot sees it.
  void visit(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit);
  size_t memory_bytes() const { return bytes_; }

 private:
  struct Kept {
    Item* item;
    uint64_t last_snapshot;  // that sees it
  };
  using Place = std::tuple<Space, uint64_t, const Item*>;
  static Place place_of(const Item* item) { return {item->space, item->hash, item}; }

  void wake(uint64_t hash);
  void erase(Item* item);

  absl::flat_hash_map<uint64_t, absl::InlinedVector<Kept, 1>> items_;  // by hash; each record's oldest first
  std::optional<absl::btree_set<Place>> ordered_;  // from the first `visit` until no snapshot is left
  std::vector<RetainedSnapshot*> snapshots_;       // oldest first
  absl::flat_hash_map<uint64_t, absl::InlinedVector<RetainedSnapshot*, 1>> resting_;  // by hash
  uint64_t last_number_ = 0;
  size_t bytes_ = 0;
};

}  // namespace lockstep::cache
