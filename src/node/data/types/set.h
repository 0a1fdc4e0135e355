// A small set is its members packed in the key's body: in numeric order while all are integers, and from then on in
// the order they came. A large one is a NameTree.
#pragma once

#include "node/data/types/entries.h"

namespace lockstep::types {

class Set : public Entries<false> {
 public:
  using Visit = Visitor<void(View member)>;

  Set(const keyspace::Database& db, View key) : Entries(db, key, keyspace::Type::kSet) {}

  bool contains(View member) const { return get(member).has_value(); }
  void each(Range range, Visit visit) const {
    Entries::each(range, [&](View member, View) { visit(member); });
  }
  uint64_t scan(uint64_t cursor, uint64_t count, Visit visit) const {
    return Entries::scan(cursor, count, [&](View member, View) { visit(member); });
  }

  bool add(View member);                            // whether it is new
  uint64_t add_all(std::span<const View> members);  // how many are
  void fill(size_t count,
            Visitor<void(Visitor<void(View member)> add)> source);  // of an absent set, with members that differ

 private:
  bool insert(View member);
};

}  // namespace lockstep::types
