// A small hash is its fields and values packed in the key's body, in the order they came. A large one is a Table.
#pragma once

#include "node/data/types/entries.h"

namespace lockstep::types {

class Hash : public Entries<true> {
 public:
  Hash(const keyspace::Database& db, View key) : Entries(db, key, keyspace::Type::kHash) {}

  bool set(View field, View value);  // whether the field is new
};

}  // namespace lockstep::types
