// A cache's spaces, each with its index of items and its size.
//
// A space that is dropped no longer counts, but stays readable for the snapshots that see it, until it is *forgotten*.
// It is for the writer's thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/storage/cache/key_locks.h"
#include "node/storage/cache/space.h"

namespace lockstep::cache {

class SpaceTable {
 public:
  struct Entry {
    Space id = 0;
    SpaceState* state = nullptr;
  };

  SpaceTable(Epochs& epochs, KeyLocks& locks, const SpaceSizes& sizes);

  SpaceState* find(Space id) const {  // also a dropped one
    Entry& recent = recent_[id % recent_.size()];
    if (recent.state == nullptr || recent.id != id) recent = {id, look_up(id)};
    return recent.state;
  }
  SpaceState& find_or_make(Space id) {
    SpaceState* found = find(id);
    return found != nullptr ? *found : make(id);
  }
  bool is_live(Space id) const { return live_.contains(id); }
  bool is_dropped(Space id) const { return dropped_.contains(id); }  // and not yet forgotten

  void drop(Space id);
  void forget(Space id);  // which is dropped

  // Of the live ones.
  std::span<const Entry> ordered();  // by id
  SpaceSizes sizes() const;
  uint64_t cold_records() const;
  SpaceSize total() const { return total_; }
  SpaceSize& total() { return total_; }  // whoever changes a space's size changes this too

  size_t index_bytes() const { return index_bytes_; }  // of memory, for all

 private:
  SpaceState* look_up(Space id) const;
  SpaceState& make(Space id);

  Epochs& epochs_;
  KeyLocks& locks_;
  size_t index_bytes_ = 0;
  absl::flat_hash_map<Space, std::unique_ptr<SpaceState>> live_;
  absl::flat_hash_map<Space, std::unique_ptr<SpaceState>> dropped_;
  mutable std::array<Entry, 16> recent_;  // each record that is opened or written looks up its space
  std::vector<Entry> ordered_;            // empty after a change, until a snapshot needs it
  SpaceSize total_;
};

}  // namespace lockstep::cache
