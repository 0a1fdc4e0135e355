// Where a key's body keeps its trees, which is all that deleting a key has to know of its type.
#pragma once

#include "node/storage/tree/home.h"
#include "node/storage/tree/scratch.h"

namespace lockstep::keyspace {

// The first byte of a collection's body. All that follows it in an empty one is the fixed part that its layout names.
enum class Layout : uint8_t {
  kPacked,    // a hash or set: the number of entries in 2 bytes, then length-prefixed strings
  kIntegers,  // the same, for a set of integers in their order
  kTree,      // the root of a list, a small sorted set or a NameTree
  kIndexed,   // a large sorted set: the id of the record that holds its NameTree's root, then its own root
  kBuffered,  // the same, once it has outgrown memory: changes may be pending in both trees
  kTimed,  // a hash: the id of the record that holds its FieldDeadlines' root, the earliest, then its NameTree's root
};

constexpr size_t kPackedOffset = 3;
constexpr size_t kTreeOffset = 1;
constexpr size_t kIndexedOffset = 9;
constexpr size_t kTimedOffset = 17;

inline Layout layout_of(View body) { return body.empty() ? Layout::kPacked : static_cast<Layout>(body[0]); }
inline bool has_index(View body) { return layout_of(body) >= Layout::kIndexed; }
inline size_t contents_offset(View body) {
  const Layout layout = layout_of(body);
  if (layout <= Layout::kTree) return layout == Layout::kTree ? kTreeOffset : kPackedOffset;
  return layout == Layout::kTimed ? kTimedOffset : kIndexedOffset;
}
inline View index_name(View indexed_body) { return indexed_body.substr(1, sizeof(tree::PageId)); }
inline bool has_tree(View body) { return layout_of(body) >= Layout::kTree; }

// An item of a NameTree starts with a hash of its name, and then the name.
using NameHash = uint16_t;
inline View name_in(View item) { return tree::load_string(item.data() + sizeof(NameHash)); }

constexpr size_t kStreamTreeOffset = 64;  // a stream's body is its totals, then a root

}  // namespace lockstep::keyspace
