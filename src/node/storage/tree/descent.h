// A way down a tree for a write that is still to come, outside any transaction. It is taken in steps, each of which
// asks for the memory that the next will read, so that the waits of many descents overlap. It looks only at what is in
// memory, and nothing depends on it but the time.
#pragma once

#include "node/storage/tree/page.h"

namespace lockstep::tree {

// Nothing may change the cache from its beginning to its last use.
class Descent {
 public:
  enum class State : uint8_t { kIdle, kRoutes, kAwaitsCell, kAwaitsItem, kAtLeaf, kCold };

  // The key is shorter than kSeparatorBytesMax. The caller will look at so many bytes of the leaf.
  void begin(View root, View key, size_t leaf_bytes);
  void begin(PageId root, View key, size_t leaf_bytes);
  bool step(const cache::HashIndex& table);  // returns false if it has ended, or has not begun

  State state() const { return state_; }
  int pages() const { return pages_; }  // that it has looked up
  View leaf() const { return page_; }
  // The hashes of that leaf and of the page above it. Each is 0 if that page was not looked up.
  uint64_t leaf_hash() const { return hash_; }
  uint64_t parent_hash() const { return parent_hash_; }
  bool may_join() const;  // that leaf with a neighbour, if an item is erased

 private:
  void route(const cache::HashIndex& table);
  void arrive();

  View key_;
  View page_;
  cache::Item* item_ = nullptr;  // that seems to be the next page
  uint64_t hash_ = 0;            // of the next page
  uint64_t parent_hash_ = 0;
  size_t leaf_bytes_ = 0;
  int height_ = 0;  // of the last inner page, or 0
  int pages_ = 0;
  State state_ = State::kIdle;
};

}  // namespace lockstep::tree
