// What an import that follows must know of the source's keys, as of the write that it has come to.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "node/data/keyspace/catalog.h"

namespace lockstep::transfer {

// It keeps a hash of each key that has something to remember, in 10 to 20 bytes. A key may have a trait that is no
// longer true, but never lacks one that is.
class SourceKeys {
 public:
  using Traits = uint8_t;
  static constexpr Traits kHeld = 1;   // what the cluster has under this name is the source's
  static constexpr Traits kTimed = 2;  // it has a deadline
  static constexpr Traits kTimedFields = 4;

  // `shared`: the cluster may have keys from elsewhere. Otherwise every name is held.
  explicit SourceKeys(bool shared) : shared_(shared), of_all_(shared ? 0 : kHeld) {}
  bool shared() const { return shared_; }

  Traits of(int database, View key) const {
    const auto found = keys_[database].find(name_of(key));
    return of_all_ | (found == keys_[database].end() ? 0 : *found & kTraitBits);
  }
  bool holds(int database, View key) const { return (of(database, key) & kHeld) != 0; }

  void set(int database, View key, Traits traits) {
    const uint64_t name = name_of(key);
    keys_[database].erase(name);
    if ((traits & ~of_all_) != 0) keys_[database].insert(name | traits);
  }
  void add(int database, View key, Traits traits) { set(database, key, of(database, key) | traits); }
  void add_to_all(Traits traits) { of_all_ |= traits; }  // for good
  void clear(int database) { keys_[database] = {}; }
  void swap(int one, int other) { std::swap(keys_[one], keys_[other]); }

 private:
  static constexpr uint64_t kTraitBits = 7;
  static uint64_t name_of(View key) { return hash64(key) & ~kTraitBits; }
  struct ByName {
    size_t operator()(uint64_t entry) const { return entry >> 3; }
    bool operator()(uint64_t one, uint64_t other) const { return (one ^ other) <= kTraitBits; }
  };

  bool shared_;
  Traits of_all_;
  std::array<absl::flat_hash_set<uint64_t, ByName, ByName>, keyspace::kDatabasesMax> keys_;
};

}  // namespace lockstep::transfer
