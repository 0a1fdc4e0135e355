// The bodies of the four types (docs/formats/collections.md).
#pragma once

#include "node/data/keyspace/body.h"
#include "node/data/types/collection.h"
#include "node/storage/tree/scratch.h"

namespace lockstep::types {

using keyspace::contents_offset;
using keyspace::has_tree;
using keyspace::index_name;
using keyspace::kIndexedOffset;
using keyspace::kPackedOffset;
using keyspace::kTreeOffset;
using keyspace::Layout;
using keyspace::layout_of;

constexpr View kEmptyPacked("\0\0\0", kPackedOffset);
constexpr View kEmptyIntegers("\1\0\0", kPackedOffset);
constexpr View kEmptyTree = "\2";

// Redis keeps the order of a hash or a set of integers up to 512 entries of 64 bytes, so we do too. Longer entries stay
// packed while the whole is small.
constexpr size_t kPackedEntriesMax = 512;
inline bool fits_packed(size_t entries, size_t body_bytes, size_t longest_new_bytes) {
  return entries <= kPackedEntriesMax && (longest_new_bytes <= 64 || body_bytes <= 8 * kKiB);
}

// Reads a packed body's strings in order.
class Packed {
 public:
  explicit Packed(View body) : body_(body), offset_(std::min(body.size(), kPackedOffset)) {}

  size_t entries() const { return body_.empty() ? 0 : load<uint16_t>(body_.data() + 1); }
  bool more() const { return offset_ < body_.size(); }
  size_t offset() const { return offset_; }
  View next() {
    const View string = tree::load_string(body_.data() + offset_);
    offset_ = string.end() - body_.data();
    return string;
  }

 private:
  View body_;
  size_t offset_;
};

// For passing over a packed body's entries.
inline void charge_search(cache::Txn& txn, size_t entries) { txn.charge(entries / 128); }

// Neighbours mostly differ in length or in their last byte, which is quicker to see than a call to compare them.
inline bool same(View left, View right) {
  return left.size() == right.size() && (left.empty() || (left.back() == right.back() && left == right));
}

inline void splice_packed(keyspace::Object& object, size_t offset, size_t removed, View inserted, int entries_added) {
  const uint16_t entries = Packed(object.body()).entries() + entries_added;
  object.splice(offset, removed, inserted);
  object.splice(1, sizeof entries, bytes_of(entries));
}

}  // namespace lockstep::types
