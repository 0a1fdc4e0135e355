// The last removal of each key of the watch table, as replicated state from behaviour 5. For those keys it replaces the
// guess of removals.h, which a watch that is left behind for a minute would hardly ever pass.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "node/data/keyspace/removals.h"

namespace lockstep::keyspace {

class WatchedRemovals {
 public:
  static uint64_t id_of(int database, View key) { return hash64(key, database); }

  // These two only between operations.
  void follow(uint64_t id, Version from) { by_id_.try_emplace(id, Removal{from}); }
  void keep_only(const absl::flat_hash_set<uint64_t>& ids);
  size_t size() const { return by_id_.size(); }

  // As in Removals, but there is no answer unless the key has been followed since that version.
  void note(cache::Txn& txn, int database, View key, Version version, UnixMs deadline);
  std::optional<bool> any_since(int database, View key, Version version, UnixMs time) const;

 private:
  struct Removal {
    Version followed_from = 0;
    Version version = 0;
    UnixMs deadline = 0;
    FIELDS(followed_from, version, deadline)
  };

  std::map<uint64_t, Removal> by_id_;
  FIELDS(by_id_)
  friend struct Serial<WatchedRemovals>;
};

}  // namespace lockstep::keyspace
