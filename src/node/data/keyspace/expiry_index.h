// One database's keys in the order of the times at which a sweep must look at them. A key has one item at most.
#pragma once

#include "node/data/keyspace/homes.h"
#include "node/storage/tree/tree.h"

namespace lockstep::keyspace {

class ExpiryIndex {
 public:
  static constexpr View kRootName = "expiry";  // among the database's pages

  explicit ExpiryIndex(const Database& db);
  ExpiryIndex(const ExpiryIndex&) = delete;
  ExpiryIndex& operator=(const ExpiryIndex&) = delete;

  void insert(UnixMs time, View key);
  void move(UnixMs from, UnixMs to, View key);
  void erase(UnixMs time, View key);
  void erase_first(uint64_t count);

  uint64_t count_before(UnixMs time) const;
  UnixMs first_time() const;                                         // kNever if it is empty
  void search(uint64_t count, Visitor<bool(View key)> visit) const;  // the first items, until false

  // The keys of a snapshot's database that are listed up to that time. Blocks.
  static Status each_until(const store::Snapshot& records, Space pages, UnixMs time, Visitor<void(View key)> visit);

 private:
  RecordHome home_;
  tree::Tree tree_;
  bool only_loads_;  // see Context
};

}  // namespace lockstep::keyspace
