// A list is a tree used by position, with its root in the key's body.
#pragma once

#include "node/data/types/collection.h"

namespace lockstep::types {

enum class End : uint8_t { kLeft, kRight };

class List : public Collection {
 public:
  List(const keyspace::Database& db, View key) : Collection(db, key, keyspace::Type::kList) {}

  uint64_t size() const;
  View at(uint64_t index) const;
  void each(Range range, Direction direction, Visitor<void(View element)> visit) const;
  void search(Range range, Direction direction, Visitor<bool(View element)> visit) const;  // until it returns false

  void push(End end, View element);
  void set(uint64_t index, View element);

  // No Redis command does these at any index, so the caller records their effect.
  void insert(uint64_t index, View element);  // at the end, if `index` is past it
  void erase(Range range);
  void record_trim(uint64_t left, uint64_t right);  // so many were erased at each end
};

}  // namespace lockstep::types
