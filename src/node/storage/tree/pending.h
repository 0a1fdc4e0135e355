// What an inner page may note about a child (docs/formats/collections.md): the changes that have not been made in the
// child yet, and for a leaf, a filter of the keys that are in it.
#pragma once

#include <span>
#include <vector>

#include "node/storage/tree/page.h"
#include "node/storage/tree/scratch.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {

constexpr size_t kBytesMergedPerUnit = kKiB;

// Gives pending changes in the order of their items.
class PendingReader {
 public:
  explicit PendingReader(View pending) : rest_(pending) {}

  bool more() const { return !rest_.empty(); }
  Change peek() const {
    const auto head = static_cast<uint8_t>(rest_[0]);
    return {{rest_.data() + 1, static_cast<size_t>(head >> 1)}, (head & 1) != 0};
  }
  Change next() {
    const Change change = peek();
    rest_.remove_prefix(1 + change.item.size());
    return change;
  }
  View take_below(View end) {  // all of them if `end` is empty
    const View start = rest_;
    while (more() && (end.empty() || peek().item < end)) next();
    return start.substr(0, start.size() - rest_.size());
  }
  View rest() const { return rest_; }

 private:
  View rest_;
};

// Writes `pending` followed by `changes`, where a change cancels its opposite. Returns the gain in items.
int combine(View pending, std::span<const Change> changes, Scratch& combined);
using ChangeList = absl::InlinedVector<Change, 32>;
ChangeList changes_in(View pending);
// The page once it has had the changes. An inner page notes them in turn, and some of its children may then count 0.
Bytes with_pending(View page, View pending);

// An inner page's children as they would be once it has had `pending`, which is not copied.
class Branches {
 public:
  Branches(Inner inner, View pending);

  Inner inner() const { return inner_; }
  uint32_t count(uint32_t child) const { return shares_.empty() ? inner_.count(child) : shares_[child].count; }
  uint64_t total() const;
  uint32_t holding(uint64_t rank, uint64_t& start) const;  // as Inner::child_holding
  View pending(uint32_t child, Scratch& room) const;

 private:
  struct Share {
    View pending;
    uint32_t count;
  };

  Inner inner_;
  absl::InlinedVector<Share, 64> shares_;  // none if nothing is pending
};

Bytes filter_of(View leaf, KeyOf key_of);
bool may_hold(View filter, View key);  // always, for a filter of no bytes

}  // namespace lockstep::tree
