// What hashes, sets, sorted sets and lists have in common: a handle on one key for the length of one command.
#pragma once

#include "node/data/keyspace/database.h"
#include "node/storage/tree/tree.h"

namespace lockstep::types {

using tree::Direction;
using tree::Range;

// An absent key is an empty collection, and the first write creates it. Views that a collection gives out end with
// its next change; those passed to a visitor end with the call, and the visitor must not change that collection.
class Collection {
 public:
  explicit operator bool() const { return static_cast<bool>(object_); }
  keyspace::Object& object() { return object_; }
  View key() const { return key_; }

  void clear() { db_.erase(object_); }  // in constant time, and with the key's deadline
  // Ends a command that changed it: publishes the event, then deletes the key if it is empty and publishes that too.
  void changed(View event);

 protected:
  Collection(const keyspace::Database& db, View key, keyspace::Type type);  // throws WRONGTYPE. `key` must outlive it

  View body() const { return object_ ? object_.body() : View(); }
  void create_if_absent(View empty_body);
  cache::Txn& txn() const { return db_.context().txn; }

  keyspace::Database db_;
  mutable keyspace::Object object_;  // reads go through the same tree homes as writes

 private:
  View key_;
  keyspace::Type type_;
};

}  // namespace lockstep::types
