// Goes ahead of a write to one element of a large hash, set or sorted set, through the pages that it will need. That
// takes half the instructions of a dry run, and many lookaheads can wait for memory together: see tree/descent.h.
#pragma once

#include "node/storage/tree/descent.h"

namespace lockstep::types {

struct ElementWrite {
  enum class Kind : uint8_t { kPuts, kAddsToScore, kErases };

  View name;
  Kind kind = Kind::kPuts;
  double score = 0;  // or what is added to it
};

// The hashes of the pages on a write's way that the processor's cache is least likely to have. 0 stands for none.
struct LastPages {
  std::array<uint64_t, 3> leaves{};
  std::array<uint64_t, 3> parents{};
};

// Nothing may change the cache from its beginning to its end.
class Lookahead {
 public:
  // `record` is the key's. Returns false unless it holds a collection whose pages a lookahead can foresee.
  bool begin(const cache::HashIndex& pages, View record, const ElementWrite& write);
  bool step();  // returns whether there are more

  // These are for after the last step.
  bool has_found_all() const;  // in memory, as the collection is now
  int pages() const { return by_name_.pages() + from_.pages() + to_.pages(); }
  LastPages last_pages() const;

 private:
  void enter_order();

  const cache::HashIndex* pages_ = nullptr;
  ElementWrite write_;
  std::optional<View> order_;  // the root of a sorted set's members by score, until it has gone there
  tree::Descent by_name_;
  tree::Descent from_;  // these two by score
  tree::Descent to_;
  tree::Scratch name_key_;
  tree::Scratch from_key_;
  tree::Scratch to_key_;
};

}  // namespace lockstep::types
