// What an import that follows must know of the source's keys, as of the write that it has come to.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "node/data/keyspace/catalog.h"

namespace lockstep::transfer {

// It keeps a hash of each key that has something to remember, in 15 to 30 bytes. A key may have a trait that is no
// longer true, but never lacks one that is.
class SourceKeys {
 public:
  using Traits = uint8_t;
  static constexpr Traits kHeld = 1;   // what the cluster has under this name is the source's
  static constexpr Traits kTimed = 2;  // it has a deadline
  static constexpr Traits kTimedFields = 4;

  // `shared`: the cluster may have keys from elsewhere. Otherwise every name is held.
  explicit SourceKeys(bool shared, UnixMs now = 0) : shared_(shared), of_all_(shared ? 0 : kHeld), start_(now) {}
  bool shared() const { return shared_; }

  Traits of(int database, View key) const { return of_all_ | (find(database, key).name & kTraitBits); }
  bool holds(int database, View key) const { return (of(database, key) & kHeld) != 0; }
  // Only a forecast: it is kNever if it is not known, and a little late.
  UnixMs deadline_of(int database, View key) const {
    const uint32_t ticks = find(database, key).deadline;
    return ticks == kUnknown ? keyspace::kNever : start_ + ticks * kTickMs;
  }

  void set(int database, View key, Traits traits, UnixMs deadline = keyspace::kNever) {
    const uint64_t name = name_of(key);
    keys_[database].erase(Entry{name});
    const UnixMs ticks = (std::max(deadline, start_) - start_ - 1) / kTickMs + 1;
    if ((traits & ~of_all_) != 0)
      keys_[database].insert({name | traits, static_cast<uint32_t>(std::min<UnixMs>(ticks, kUnknown))});
  }
  void add(int database, View key, Traits traits, std::optional<UnixMs> deadline = std::nullopt) {
    set(database, key, of(database, key) | traits, deadline ? *deadline : deadline_of(database, key));
  }
  void add_to_all(Traits traits) { of_all_ |= traits; }  // for good
  void clear(int database) { keys_[database] = {}; }
  void swap(int one, int other) { std::swap(keys_[one], keys_[other]); }

 private:
  static constexpr uint64_t kTraitBits = 7;
  static constexpr UnixMs kTickMs = 4;
  static constexpr uint32_t kUnknown = UINT32_MAX;
  struct [[gnu::packed]] Entry {
    uint64_t name = 0;             // with the traits
    uint32_t deadline = kUnknown;  // in ticks since `start_`
  };
  struct ByName {
    size_t operator()(Entry entry) const { return entry.name >> 3; }
    bool operator()(Entry one, Entry other) const { return (one.name ^ other.name) <= kTraitBits; }
  };

  static uint64_t name_of(View key) { return hash64(key) & ~kTraitBits; }
  Entry find(int database, View key) const {
    const auto found = keys_[database].find(Entry{name_of(key)});
    return found == keys_[database].end() ? Entry() : *found;
  }

  bool shared_;
  Traits of_all_;
  UnixMs start_;
  std::array<absl::flat_hash_set<Entry, ByName, ByName>, keyspace::kDatabasesMax> keys_;
};

}  // namespace lockstep::transfer
