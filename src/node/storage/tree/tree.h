// A B+tree of byte strings over records. Inner pages count the items below each child, so finding an item by key or by
// rank costs O(log n), hot or cold. Pages are edited in place, and an edit restructures one path at most.
//
// A tree is used either in byte order (`seek`, then edit there) or purely by position (`at`, then edit there). To keep
// values in order, make each item a key followed by its value, with keys of which none is the start of another.
//
// A tree in byte order may also be changed by `apply`. If its shape lets changes wait, or has filters, then from there
// on items with short keys are found only by `get`, and changed only by `apply` or as a range. Ranks and walks work as
// before.
//
// In a cold transaction a step that meets a missing page does nothing, and a walk leaves out that page's items.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "node/storage/tree/home.h"

namespace lockstep::tree {

constexpr uint64_t kItemsMax = UINT32_MAX;
constexpr size_t kShortKeyBytesMax = 116;
constexpr size_t kChangeBytesMax = 127;  // of an item that `apply` takes

constexpr int64_t kScrubCostOfPage = 32;  // where passing a separator costs 1

using KeyOf = View (*)(View item);

// All but `ordered` may change in a tree's life, and then holds for the pages that are edited.
struct Shape {
  bool ordered = true;
  uint32_t leaf_bytes = 1024;               // a leaf is split past this; an item that is larger has a leaf to itself
  uint32_t root_bytes = 4096;               // the same, while the root is the only leaf
  std::array<uint32_t, 3> pending_bytes{};  // that `apply` lets wait for a leaf and for each page above, on average
  KeyOf filter_by = nullptr;                // with it, `get` rules out most absent keys without their leaves
  bool cuts_passes_anywhere = false;        // a fault of `apply` in behaviour 2, which old entries must repeat
  bool moves_in_two_steps = false;          // as before behaviour 6, with other edits and charges

  uint32_t pending_bytes_at(int height) const {
    return height <= std::ssize(pending_bytes) ? pending_bytes[height - 1] : 0;
  }
};

struct Change {
  View item;
  bool adds;  // an item that is absent, or else it erases one that is there
};
using Changes = std::span<const Change>;

// When it does not write, `apply` only meets the pages that it would need.
enum class Writing : uint8_t { kAlways, kWhileWarm, kNever };

struct Found {
  bool reached = false;      // false if a page on the way is cold
  std::optional<View> rest;  // of the item that starts with the key
};

enum class Direction : uint8_t { kForward, kBackward };

// Items by rank. A range may reach past the end.
struct Range {
  uint64_t first = 0;
  uint64_t count = kItemsMax;
};

// A place in a tree: before an item, or at the end. It lasts until the tree's next edit.
class Location {
 public:
  bool reached() const { return reached_; }  // false if a page on the way is cold
  uint64_t rank() const;                     // the number of items before it
  // If the item here starts with the key that was sought, what follows the key. After `at` in a tree used by position,
  // the whole item.
  const std::optional<View>& rest() const { return rest_; }

 private:
  friend class Tree;
  bool has_pending() const;  // changes anywhere on its path

  struct Step {
    cache::Record record;  // unset for the root
    View page;
    uint32_t index = 0;  // of the child or item
  };
  absl::InlinedVector<Step, 6> path_;
  View key_;
  std::optional<View> rest_;
  size_t offset_ = 0;         // in the leaf
  size_t shared_before_ = 0;  // bytes that the key has in common with the item before
  size_t shared_after_ = 0;   // and with the item here
  bool reached_ = false;
};

struct LeafEdit;
struct LeafPlace;

// A cheap handle: all state is in the home.
class Tree {
 public:
  Tree(Home& home, Shape shape) : home_(home), shape_(shape) {}

  static uint64_t size_of(View root);
  uint64_t size() const { return size_of(home_.root()); }
  bool paged() const;  // whether there is more than the root

  Location seek(View key) const;  // before the first item that is not less than `key`, which must outlive the location
  Location at(uint64_t rank) const;
  Found get(View key) const;
  // For short keys in their order. It is faster than a `get` for each. With filters, the caller charges for each key.
  // `rest` ends with the next charge.
  void get_each(std::span<const View> keys, Visitor<void(size_t index, std::optional<View> rest)> visit) const;

  void apply(Changes changes,
             Writing writing = Writing::kAlways);  // whose items differ, and are in order. The caller charges for each
  void settle(View key);                           // before a `seek` for an edit, if changes may be pending

  void insert(const Location& location, View rest = {});  // the item is the key sought, if any, and then `rest`
  void replace(const Location& location, View rest);      // of a location that has a `rest`
  void erase(const Location& location);                   // the item there
  void erase(Range range);
  // Erases one item, if it is there, and inserts another. No change may be pending for either. If they lie near each
  // other, it takes one search and leaves the pages above them as they are.
  void move(View from, View to);
  void load_for_move(View from, View to);  // meets the pages that that needs. What it writes has to be undone
  void fill(std::span<const View> items);  // of an empty tree, in their order; it writes each page once

  // The view ends with the call, and the visitor must not edit this tree. `each` asks for all cold pages of the range
  // at once. `search` stops when the visitor returns false, and so reads ahead only in proportion to what it has seen.
  void each(Range range, Direction direction, Visitor<void(View item)> visit) const;
  void search(Range range, Direction direction, Visitor<bool(View item)> visit) const;
  void search_ending(View ending, Visitor<bool(View item)> visit) const;  // forward, among all items that end so

  // For later transactions: these start the reads of the first missing pages on the way, but for any that may be huge.
  // They are not charged, and leave this one warm. The second visits what is in memory, without pending changes.
  void look_ahead_to_erase(View key) const;
  void look_ahead(Range range, Visitor<void(View item)> visit) const;

  // For mending a tree in which a key has had two items at once.
  bool holds(View item) const;  // whatever the counts say
  void each_separator(View after, View last, Visitor<void(View separator)> visit) const;
  void cut_separators(View key, View last);  // down to `key`. No item or pending change may lie between the two

  // For a purge. The first makes pending changes in their leaves. The second replaces each wanted separator that is no
  // longer the start of an item. Both go as far as `budget` allows, and return where to go on, if anywhere. In a cold
  // transaction that means nothing.
  std::optional<Bytes> settle_from(View from, int64_t& budget);
  std::optional<Bytes> renew_separators(View after, Visitor<bool(View separator)> is_wanted, int64_t& budget);

 private:
  class Batch;
  enum class Purpose : uint8_t { kGet, kApply };
  static constexpr size_t kPrefetchedMax = 32;

  using Trail = absl::InlinedVector<cache::Record, 6>;  // the pages below the root that the last search opened

  Found get(View key, Trail* trail, bool glances) const;
  bool are_scattered(size_t keys) const { return keys > 2 && keys < size() / 16; }
  void prefetch(std::span<const View> keys, Purpose purpose) const;
  void get_each_filtered(std::span<const View> keys, Visitor<void(size_t index, std::optional<View> rest)> visit) const;
  bool sift(std::span<const View> keys, std::span<const uint32_t> some, std::vector<uint32_t>& open) const;
  void each_inner(View page, std::optional<cache::Record> record, View first, View last,
                  Visitor<void(View page, std::optional<cache::Record> record)> visit) const;
  // Returns how many pages lie on both paths, which share those pages' handles.
  size_t seek_both(View first_key, View second_key, Location& first, Location& second) const;
  void begin(Location& location, View key) const;
  bool descend(Location& location, uint32_t child) const;
  void finish(Location& location) const;  // its descent
  void arrive(Location& location, const LeafPlace& place) const;
  uint32_t route(View page, View key) const;
  bool reaches(View name, View key) const;
  static LeafEdit inserting(const Location& location, View rest);
  static LeafEdit moving_in_leaf(const Location& from, const Location& to);
  bool move_between_leaves(const Location& from, const Location& to, size_t shared_pages);
  bool stays_in_bounds(const Location& location, const LeafEdit& edit) const;
  void edit_leaf(const Location& location, LeafEdit&& edit);
  void recount(const Location& location, size_t first_depth, int items_added);
  void splice_leaf(const Location& location, const LeafEdit& edit);
  void splice(const Location& location, size_t depth, size_t offset, size_t removed, View inserted);
  void renew(View separator);
  void restructure(const Location& location, Bytes page, bool shrank);

  Home& home_;
  Shape shape_;
};

}  // namespace lockstep::tree
