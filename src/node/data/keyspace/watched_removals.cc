#include "node/data/keyspace/watched_removals.h"

#include "node/data/keyspace/assign.h"

namespace lockstep::keyspace {

void WatchedRemovals::keep_only(const absl::flat_hash_set<uint64_t>& ids) {
  std::erase_if(by_id_, [&](const auto& entry) { return !ids.contains(entry.first); });
}

void WatchedRemovals::note(cache::Txn& txn, int database, View key, Version version, UnixMs deadline) {
  const auto found = by_id_.empty() ? by_id_.end() : by_id_.find(id_of(database, key));
  if (found == by_id_.end()) return;
  Removal& removal = found->second;
  if (removal.version < version) assign(txn, removal.version, version);
  if (removal.deadline < deadline) assign(txn, removal.deadline, deadline);
}

std::optional<bool> WatchedRemovals::any_since(int database, View key, Version version, UnixMs time) const {
  const auto found = by_id_.find(id_of(database, key));
  if (found == by_id_.end() || found->second.followed_from > version) return std::nullopt;
  const Removal& removal = found->second;
  return removal.version > version || (removal.deadline != kNoDeadline && removal.deadline >= time);
}

}  // namespace lockstep::keyspace
