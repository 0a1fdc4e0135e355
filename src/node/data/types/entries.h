// What hashes and sets share: named entries, packed in the key's body while small and in a NameTree from then on. A
// set's entries have no values, which read as empty.
#pragma once

#include "node/data/keyspace/body.h"
#include "node/data/types/collection.h"

namespace lockstep::types {

template <bool kValued>
class Entries : public Collection {
 public:
  using Visit = Visitor<void(View name, View value)>;

  uint64_t size() const;
  std::optional<View> get(View name) const;
  void each(Range range, Visit visit) const;
  uint64_t scan(uint64_t cursor, uint64_t count, Visit visit) const;  // returns the next cursor, 0 at the end

  bool erase(View name);

 protected:
  struct Found {
    size_t offset;
    size_t value_offset;
    size_t end;
    View value;
  };

  Entries(const keyspace::Database& db, View key, keyspace::Type type) : Collection(db, key, type) {}

  std::optional<Found> find_packed(View body, View name) const;
  void move_to_table();

  // A new key's entries take one edit in all, and not two each. `strings` are their names, each before its value.
  bool can_create_packed(std::span<const View> strings) const;
  void create_packed(keyspace::Layout layout, std::span<const View> strings);
};

}  // namespace lockstep::types
