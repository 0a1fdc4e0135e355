#include "node/data/keyspace/removals.h"

#include "node/data/keyspace/assign.h"

namespace lockstep::keyspace {
namespace {

std::array<size_t, 2> slots_of(int database, View key) {
  const uint64_t hash = hash64(key, database);
  return {hash % Removals::kSlots, hash / Removals::kSlots % Removals::kSlots};
}

}  // namespace

void Removals::note(cache::Txn& txn, int database, View key, Version version, UnixMs deadline) {
  for (const size_t slot : slots_of(database, key)) {
    if (versions[slot] < version) assign(txn, versions[slot], version);
    if (deadlines[slot] < deadline) assign(txn, deadlines[slot], deadline);
  }
}

bool Removals::any_since(int database, View key, Version version, UnixMs time) const {
  if (original != nullptr) return original->any_since(database, key, version, time);
  const auto [first, second] = slots_of(database, key);
  const UnixMs deadline = std::min(deadlines[first], deadlines[second]);
  return std::min(versions[first], versions[second]) > version || (deadline != kNoDeadline && deadline >= time);
}

}  // namespace lockstep::keyspace
