// The keys that the latest operations have removed, as this node has applied them. It is no replicated state.
//
// The table of removals.h takes an absent key for changed once some thousands of others have gone. This list is far
// longer. If it shows that a watched key has been absent all along, the watch is *renewed* before it is logged: it
// counts as made just now. So the table is only asked about the time since.
#pragma once

#include <deque>

#include "node/data/keyspace/catalog.h"

namespace lockstep::keyspace {

struct Watch;

class RecentRemovals {
 public:
  RecentRemovals(const cache::Cache& cache, const Catalog& catalog, Version applied)
      : cache_(cache), catalog_(catalog), complete_after_(applied) {}

  // Of every logged operation, in order. It does no harm if that is then undone.
  void note(int database, View key, Version version);
  // Between two operations, of which the first had that version and time.
  std::vector<Watch> renewed(std::span<const Watch> watches, Version version, UnixMs time) const;

 private:
  struct Removal {
    uint32_t hash = 0;
    uint32_t low_bits_of_version = 0;
  };

  Version version_of(const Removal& removal) const {
    return complete_after_ + static_cast<uint32_t>(removal.low_bits_of_version - complete_after_);
  }
  bool has_stayed_absent(const Watch& watch) const;

  const cache::Cache& cache_;
  const Catalog& catalog_;
  Version complete_after_;
  std::deque<Removal> removals_;
};

}  // namespace lockstep::keyspace
