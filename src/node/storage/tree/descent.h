// A way down a tree for a write that is still to come, outside any transaction. It is taken in steps, each of which
// asks for the memory that the next will read, so that the waits of many descents overlap. It looks only at what is in
// memory, and nothing depends on it but the time.
#pragma once

#include "node/storage/tree/page.h"

namespace lockstep::tree {

// Where a page lay in memory, and what a search read of it. It is only to prefetch by, since the page may have gone.
struct PageHint {
  void fetch(const cache::HashIndex& table) const;

  uint64_t hash = 0;
  const cache::Item* item = nullptr;
  View bytes;
  const char* id = nullptr;  // these two are of the child that it chose, if any
  const char* count = nullptr;
};
using PageHints = absl::InlinedVector<PageHint, 8>;

// Nothing may change the cache from its beginning to its last use.
class Descent {
 public:
  enum class State : uint8_t { kIdle, kRoutes, kAwaitsCell, kAwaitsItem, kAtLeaf, kCold };

  // The key is shorter than kSeparatorBytesMax. The caller will look at so many bytes of the leaf.
  void begin(View root, View key, size_t leaf_bytes);
  void begin(PageId root, View key, size_t leaf_bytes);
  bool step(const cache::HashIndex& table, PageHints& hints);  // returns false if it has ended, or has not begun

  State state() const { return state_; }
  View leaf() const { return page_; }
  bool may_join() const;  // that leaf with a neighbour, if an item is erased

 private:
  void route(const cache::HashIndex& table, PageHints& hints);
  void arrive(PageHints& hints);
  void hint(PageHints& hints, const PageHint& hint) const;

  View key_;
  View page_;
  cache::Item* item_ = nullptr;  // of that page, unless it is a root that was given
  uint64_t hash_ = 0;            // of the next page
  size_t leaf_bytes_ = 0;
  int height_ = 0;  // of the last inner page, or 0
  State state_ = State::kIdle;
};

}  // namespace lockstep::tree
