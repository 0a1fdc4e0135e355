// Tells WATCH whether a key that is absent now has existed since, in constant memory and with no tombstones.
//
// A key maps to two slots of each array, and a slot keeps the greatest value ever noted there. So the answer is never
// a wrong "no"; it is a wrong "yes" only if removals of other keys have hit both slots since the WATCH.
#pragma once

#include <vector>

#include "common/base/serial.h"
#include "node/data/keyspace/header.h"
#include "node/storage/cache/txn.h"

namespace lockstep::keyspace {

struct Removals {
  static constexpr size_t kSlots = 8192;

  // A key that expired is noted with its last write and its deadline, not with the sweep that deleted it: one that
  // had expired before the WATCH does not count as changed. Any other is noted with the operation that removed it.
  void note(cache::Txn& txn, int database, View key, Version version, UnixMs deadline = kNoDeadline);
  bool any_since(int database, View key, Version version, UnixMs time) const;

  std::vector<Version> versions = std::vector<Version>(kSlots);
  std::vector<UnixMs> deadlines = std::vector<UnixMs>(kSlots);
  FIELDS(versions, deadlines)
  // Stands in for the arrays in a catalog that is only read. What is noted there later can only add a wrong "yes".
  const Removals* original = nullptr;
};

}  // namespace lockstep::keyspace
