// A small hash is its fields and values packed in the key's body, in the order they came. A large one is a NameTree,
// and so is one whose fields have deadlines (keyspace/field_deadlines.h). Fields past their deadlines are absent here.
#pragma once

#include "node/data/keyspace/body.h"
#include "node/data/types/entries.h"

namespace lockstep::types {

class Hash : public Entries<true> {
 public:
  Hash(const keyspace::Database& db, View key) : Entries(db, key, keyspace::Type::kHash) {}

  uint64_t size() const { return Entries::size() - (has_deadlines() ? count_expired() : 0); }
  std::optional<View> get(View field) const {
    return has_deadlines() && has_expired(field) ? std::nullopt : Entries::get(field);
  }
  void each(Range range, Visit visit) const;
  uint64_t scan(uint64_t cursor, uint64_t count, Visit visit) const;

  // These return whether the field is new.
  bool set(View field, View value);     // without a deadline
  bool update(View field, View value);  // with the deadline that it has
  bool erase(View field);
  uint64_t set_all(std::span<const View> fields_and_values);  // returns how many are new

  bool has_deadlines() const { return keyspace::layout_of(body()) == keyspace::Layout::kTimed; }
  bool has_overdue() const { return has_deadlines() && count_expired() > 0; }  // fields that await their sweep
  UnixMs deadline_of(View field) const;                                        // kNoDeadline if it has none
  void set_deadline(View field, UnixMs deadline);                              // of a field that is stored
  // Before behaviour 3, also those that have expired.
  void each_with_deadline(Visitor<void(View field, View value, UnixMs deadline)> visit) const;

 private:
  bool put(View field, View value);
  UnixMs exchange_deadline(View field, UnixMs deadline);  // returns the one before
  bool may_have_expired() const;
  bool has_expired(View field) const;
  uint64_t count_expired() const;
  const std::vector<uint32_t>& expired_ranks() const;

  mutable std::optional<std::vector<uint32_t>> expired_ranks_;  // in order; kept until the next change. Behaviour 2
};

}  // namespace lockstep::types
