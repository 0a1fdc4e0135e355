#include "node/data/types/collection.h"

#include "node/data/types/layout.h"

namespace lockstep::types {
namespace {

keyspace::EventClass event_class(keyspace::Type type) {
  switch (type) {
    case keyspace::Type::kList:
      return keyspace::kList;
    case keyspace::Type::kSet:
      return keyspace::kSet;
    case keyspace::Type::kSortedSet:
      return keyspace::kSortedSet;
    default:
      return keyspace::kHash;
  }
}

}  // namespace

Collection::Collection(const keyspace::Database& db, View key, keyspace::Type type)
    : db_(db), object_(db_.find(key, type)), key_(key), type_(type) {}

void Collection::create_if_absent(View empty_body) {
  if (!object_) object_ = db_.create(key_, type_, empty_body);
}

void Collection::changed(View event) {
  db_.notify(event_class(type_), event, key_);
  if (const View rest = body(); rest.size() > contents_offset(rest)) return;
  db_.erase(object_);
  db_.notify(keyspace::kGeneric, "del", key_);
}

}  // namespace lockstep::types
