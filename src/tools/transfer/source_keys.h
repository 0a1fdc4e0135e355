// What an import that follows must know of the source's keys, as of the write that it has come to.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <set>

#include "node/data/keyspace/catalog.h"

namespace lockstep::transfer {

// A few keys, by their databases and names.
class KeySet {
 public:
  using Name = std::pair<int, Bytes>;

  bool empty() const { return names_.empty(); }
  auto begin() const { return names_.begin(); }
  auto end() const { return names_.end(); }
  bool contains(int database, View key) const { return !empty() && names_.contains(Name(database, key)); }

  bool insert(int database, View key) { return names_.emplace(database, key).second; }
  bool erase(int database, View key) { return !empty() && names_.erase(Name(database, key)) > 0; }
  void clear(int database) {
    std::erase_if(names_, [&](const Name& name) { return name.first == database; });
  }
  void swap(int one, int other) {
    for (const auto& [database, key] : std::exchange(names_, {}))
      insert(database == one || database == other ? one + other - database : database, key);
  }

 private:
  std::set<Name> names_;
};

class SourceKeys {
 public:
  // `shared`: the cluster may have keys from elsewhere, so a hash of each of the source's is kept, in 10 to 20 bytes.
  explicit SourceKeys(bool shared) : shared_(shared) {}
  bool shared() const { return shared_; }

  // Whether what the cluster has under this name is the source's.
  bool holds(int database, View key) const { return !shared_ || held_[database].contains(hash64(key)); }
  size_t count_held(int database) const { return held_[database].size(); }  // 0 unless the cluster is shared
  void hold(int database, View key) {
    if (shared_) held_[database].insert(hash64(key));
  }
  void release(int database, View key) {
    if (shared_) held_[database].erase(hash64(key));
  }

  // Whether the cluster is known to have there what the source has, so that a command can build on it.
  bool is_exact(int database, View key) const {
    return !doubted.contains(database, key) && !left_out.contains(database, key) && !hidden.contains(database, key);
  }
  void set_exact(int database, View key) {
    for (KeySet* set : {&doubted, &unconfirmed, &left_out, &hidden}) set->erase(database, key);
  }

  void clear(int database) {
    held_[database] = {};
    for (KeySet* set : {&doubted, &unconfirmed, &left_out, &hidden}) set->clear(database);
  }
  void swap(int one, int other) {
    std::swap(held_[one], held_[other]);
    for (KeySet* set : {&doubted, &unconfirmed, &left_out, &hidden}) set->swap(one, other);
  }

  KeySet doubted;  // have to be fetched: see mirror.cc
  // Those of the doubted that have had all their commands here. A lost reply would have told whether they still exist.
  KeySet unconfirmed;
  KeySet left_out;  // the cluster cannot take their values
  // The source has shown no value, but may have one: it hides a key that is overdue, and a hash can be empty.
  KeySet hidden;

 private:
  bool shared_;
  std::array<absl::flat_hash_set<uint64_t>, keyspace::kDatabasesMax> held_;
};

}  // namespace lockstep::transfer
