// Pins on the state between two transactions, for readers that take long or wait while others commit.
//
// While a version is pinned, a write leaves the item that the version sees as it is, and the history takes that item
// when its copy replaces it. Records that have not changed are read from the cache and the store as usual. With no
// version pinned, none of this costs anything. Nor does it while a version *rests*: its reader wants only what belongs
// to a few records, and no writer has yet opened one of those.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

class Cache;

struct SpaceSize {
  uint64_t records = 0;
  uint64_t bytes = 0;  // of names and values

  // What they are taken to cost every node, whatever its own store happens to make of them.
  uint64_t stored_bytes() const { return bytes + 16 * records; }
  uint64_t index_bytes() const { return bytes / kKiB + 2 * records; }

  void add(SpaceSize other) { *this = {records + other.records, bytes + other.bytes}; }
  void subtract(SpaceSize other) { *this = {records - other.records, bytes - other.bytes}; }
};
using SpaceSizes = std::map<Space, SpaceSize>;

// Made and ended outside the main transaction, and before the cache ends.
class Version {
 public:
  // `on_lost` is called inside some transaction, and must see to it that the version ends soon, though not in the call.
  Version(Cache& cache, Task on_lost);
  Version(const Version&) = delete;
  Version& operator=(const Version&) = delete;
  ~Version();

  // Just after it is made. Its reader will open only records with these hashes, and others that nobody changes without
  // first opening one of them, as the pages of a key. It may not scan.
  void rest(std::span<const uint64_t> hashes);

  // It kept too much memory from others, or its reader wanted a record that has been dropped.
  bool lost() const { return lost_; }

 private:
  friend class History;
  friend class Txn;

  void lose();
  SpaceSize size(Space space) const;

  Cache& cache_;
  Task on_lost_;
  uint64_t number_ = 0;
  absl::flat_hash_map<Space, SpaceSize> sizes_;
  SpaceSize total_;
  std::vector<Item*> kept_;  // the history's items that no later version sees
  absl::InlinedVector<uint64_t, 2> resting_on_;
  bool lost_ = false;
};

class History {
 public:
  void add(Version& version);
  void remove(Version& version);  // if it is still there
  void rest(Version& version, std::span<const uint64_t> hashes);
  void wake_for(uint64_t hash) {  // before a record, or what belongs to it, may change
    if (!resting_.empty()) wake(hash);
  }

  bool in_use() const { return !versions_.empty(); }
  // Whether some version sees the record as it is now.
  bool is_seen(const Item& item) const { return in_use() && find(item.key(), *versions_.back()) == nullptr; }
  // Takes a share in an item that is seen, and about to be replaced. A placeholder stands for contents that are gone.
  void keep(Item* item);
  void limit_to(size_t bytes);  // by losing the oldest version

  const Item* find(const store::Key& key, const Version& version) const;  // null: it has not changed since
  // Every item in a range of hashes, both ends included, whichever version sees it.
  void visit(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit);
  size_t memory_bytes() const { return bytes_; }

 private:
  struct Kept {
    Item* item;
    uint64_t last_version;  // that sees it
  };
  using Place = std::tuple<Space, uint64_t, const Item*>;
  static Place place_of(const Item* item) { return {item->space, item->hash, item}; }

  void wake(uint64_t hash);
  void erase(Item* item);

  absl::flat_hash_map<uint64_t, absl::InlinedVector<Kept, 1>> items_;  // by hash; each record's oldest first
  std::optional<absl::btree_set<Place>> ordered_;  // from the first `visit` until no version is left
  std::vector<Version*> versions_;                 // oldest first
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Version*, 1>> resting_;  // by hash
  uint64_t last_number_ = 0;
  size_t bytes_ = 0;
};

}  // namespace lockstep::cache
