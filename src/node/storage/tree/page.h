// The bytes of a tree's pages (docs/formats/collections.md), and what can be done with them without a transaction.
//
// Memory is hit rate, so a leaf stores only how each item differs from the one before. That rules out binary search,
// but a leaf is small, and a scan looks at the bytes of few of the items that it passes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "node/storage/tree/home.h"
#include "node/storage/tree/scratch.h"

namespace lockstep::tree {

constexpr size_t kEntriesOffset = 1;
constexpr size_t kHeaderBytes = 3;  // the height above the leaves, and the number of entries
constexpr size_t kSharedBytesMax = 255;
constexpr size_t kInnerBytes = 4096;
// A separator of this length may have been cut short. A key that starts with it is compared with the items.
constexpr size_t kSeparatorBytesMax = 128;

constexpr size_t kUsualLeafBytes = 896;
constexpr size_t kUsualHeadBytes = 384;  // of an inner page with notes, up to them
constexpr size_t kLineBytes = 64;

inline void fetch_lines(View bytes) {  // into the processor's cache
  for (const char* at = bytes.begin(); at < bytes.end(); at += kLineBytes) __builtin_prefetch(at);
}

// No bytes at all count as an empty leaf.
inline bool is_leaf(View page) { return page.empty() || page[0] == 0; }
inline uint32_t entries(View page) { return page.empty() ? 0 : load<uint16_t>(page.data() + kEntriesOffset); }
uint64_t items_below(View page);

inline size_t common_prefix(View left, View right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t same = 0;
  for (; same + 8 <= limit; same += 8) {
    const uint64_t difference = load<uint64_t>(left.data() + same) ^ load<uint64_t>(right.data() + same);
    if (difference != 0) return same + std::countr_zero(difference) / 8;
  }
  while (same < limit && left[same] == right[same]) ++same;
  return same;
}

// One item of a leaf: the first `shared` bytes of the item before, and then `suffix`.
struct Entry {
  size_t shared;
  View suffix;

  static Entry at(const char* start) { return {static_cast<uint8_t>(start[0]), load_string(start + 1)}; }
  const char* end() const { return suffix.data() + suffix.size(); }
};
const char* skip_entries(const char* start, uint32_t count);

// Before the first item that is not less than a key.
struct LeafPlace {
  const char* entry;
  uint32_t passed = 0;
  size_t shared_before = 0;  // bytes that the key has in common with the item before
  size_t shared_after = 0;   // and with the item here
  std::optional<View> rest;  // of the item here, if it starts with the key
};
// From the entry at `from`, where the item before is less than the key and has `shared` bytes in common with it.
LeafPlace search_leaf(const char* from, const char* end, View key, size_t shared);
inline LeafPlace search_leaf(View leaf, View key) {
  return search_leaf(leaf.data() + std::min(leaf.size(), kHeaderBytes), leaf.end(), key, 0);
}

// Gives a leaf's items whole, one after another.
class LeafReader {
 public:
  explicit LeafReader(View page) : next_(page.data() + std::min(page.size(), kHeaderBytes)), end_(page.end()) {}

  void skip(uint32_t count) {
    skip_while(count, [](Entry /*entry*/) { return true; });
  }
  // Passes up to so many items, each of which surely does not end with `ending`. Returns how many.
  uint32_t skip_unlike(View ending, uint32_t count) {
    using Tail = uint16_t;
    if (ending.size() < sizeof(Tail)) return 0;
    return skip_while(count, [tail = load<Tail>(ending.end() - sizeof(Tail))](Entry entry) {
      return entry.suffix.size() >= sizeof(Tail) && load<Tail>(entry.end() - sizeof(Tail)) != tail;
    });
  }
  View start_of_next() const { return {start_, Entry::at(next_).shared}; }  // which it shares with the one before
  View next() {                                                             // the view ends with the next call
    const Entry entry = Entry::at(next_);
    next_ = entry.end();
    keep_start(entry, end_);
    if (entry.shared == 0) return entry.suffix;
    const size_t size = entry.shared + entry.suffix.size();
    if (size <= kSharedBytesMax) return {start_, size};
    return long_item_.assign(start_, entry.shared).append(entry.suffix);
  }

 private:
  static constexpr size_t kShortCopy = 16;  // a copy of a fixed size needs no call

  uint32_t skip_while(uint32_t count, auto passes) {
    const char* next = next_;  // in registers, which a store to `start_` cannot change
    const char* const end = end_;
    uint32_t left = count;
    for (; left > 0; --left) {
      const Entry entry = Entry::at(next);
      if (!passes(entry)) break;
      keep_start(entry, end);
      next = entry.end();
    }
    next_ = next;
    return count - left;
  }
  void keep_start(Entry entry, const char* end) {
    if (entry.suffix.size() <= kShortCopy && static_cast<size_t>(end - entry.suffix.data()) >= kShortCopy) [[likely]] {
      std::memcpy(start_ + entry.shared, entry.suffix.data(), kShortCopy);
    } else {
      std::memcpy(start_ + entry.shared, entry.suffix.data(),
                  std::min(entry.suffix.size(), kSharedBytesMax - entry.shared));
    }
  }

  const char* next_;
  const char* end_;
  char start_[kSharedBytesMax + kShortCopy];  // of the last item passed
  Bytes long_item_;
};

struct Child {
  PageId id;
  uint32_t count;
  View separator;
  View filter;  // these two are its *notes*: see tree/pending.h
  View pending;
};

// An inner page: the children's item counts, their ids, the ends of their separators, and the separators. Every item
// below a child is at least its separator, and less than the next one. The first child has none. Notes may follow.
class Inner {
 public:
  static constexpr size_t kNoteEndsBytes = 2 * sizeof(uint16_t);

  explicit Inner(View page) : data_(page.data()), size_(entries(page)), bytes_(page.size()) {}

  int height() const { return data_[0]; }
  uint32_t size() const { return size_; }
  static size_t count_offset(size_t child) { return kHeaderBytes + child * sizeof(uint32_t); }
  size_t id_offset(uint32_t child) const { return count_offset(size_) + child * sizeof(PageId); }
  uint32_t count(size_t child) const { return load<uint32_t>(data_ + count_offset(child)); }
  View name(uint32_t child) const { return {data_ + id_offset(child), sizeof(PageId)}; }
  View separator(uint32_t child) const {
    if (child == 0) return {};
    const char* ends = data_ + id_offset(size_);
    const size_t start = load<uint16_t>(ends + (child - 1) * sizeof(uint16_t));
    return {ends + size_ * sizeof(uint16_t) + start, load<uint16_t>(ends + child * sizeof(uint16_t)) - start};
  }
  // About the bytes that a search by key reads, without a look at any of them.
  View searched_bytes() const {
    constexpr size_t kUsualBytesPerChild = 12;
    return {data_ + id_offset(size_), std::min(bytes_ - id_offset(size_), size_ * kUsualBytesPerChild)};
  }
  size_t notes_offset() const {
    const size_t separators = id_offset(size_) + size_ * sizeof(uint16_t);
    return size_ == 0 ? bytes_ : separators + load<uint16_t>(data_ + separators - sizeof(uint16_t));
  }
  bool has_notes() const { return notes_offset() < bytes_; }
  size_t note_ends_offset(uint32_t child) const { return notes_offset() + child * kNoteEndsBytes; }
  View filter(uint32_t child) const { return note(size_t{2} * child); }
  View pending(uint32_t child) const { return note(2 * child + 1); }
  void pending_sizes(std::span<uint16_t> sizes) const {  // of a page with notes
    const char* ends = data_ + notes_offset();
    for (uint16_t& size : sizes) {
      size = load<uint16_t>(ends + sizeof(uint16_t)) - load<uint16_t>(ends);
      ends += kNoteEndsBytes;
    }
  }
  Child child(uint32_t index) const {
    return {load<PageId>(name(index).data()), count(index), separator(index), filter(index), pending(index)};
  }
  uint32_t items_before(uint32_t child) const {
    uint32_t sum = 0;
    for (size_t index = 0; index < child; ++index) sum += count(index);
    return sum;
  }
  // The child that `key` belongs to. Only for a key of kSeparatorBytesMax or more may it ask whether a child `reaches`
  // it, with its last item.
  uint32_t route(View key, Visitor<bool(uint32_t child)> reaches) const;
  // The last child if `rank` is past the end. Sets `start` to the number of items before it.
  uint32_t child_holding(uint64_t rank, uint64_t& start) const;

 private:
  View note(size_t index) const {
    if (!has_notes()) return {};
    const char* ends = data_ + notes_offset();
    const size_t start = index == 0 ? 0 : load<uint16_t>(ends + (index - 1) * sizeof(uint16_t));
    return {ends + size_ * kNoteEndsBytes + start, load<uint16_t>(ends + index * sizeof(uint16_t)) - start};
  }

  const char* data_;
  uint32_t size_;
  uint32_t bytes_;
};

cache::Record open_child(const Home& home, Inner parent, uint32_t child);
// For a leaf that the log has to wait for. Only an operation's first miss can be the next step of a streak.
void note_missed_leaf(const Home& home, Inner parent, uint32_t child, bool is_first_miss);

void shift_ends(std::span<char> ends, uint16_t by);  // adds to each 16-bit number
std::vector<Child> children_of(View page);
Bytes inner_page(int height, std::span<const Child> children);
// With `children` in place of those from `first` up to `end`.
Bytes replace_children(View page, uint32_t first, uint32_t end, std::span<const Child> children);

struct Piece {
  Bytes page;
  Bytes separator;  // none for the first
  Bytes filter;
};
// Halves a page until each piece is within `bytes_max` or has one entry.
std::vector<Piece> split(Bytes page, size_t bytes_max, bool ordered);
// One level of a new tree, with room to grow in each page.
void pack_leaves(std::span<const View> items, size_t bytes_max, bool ordered,
                 Visitor<void(Piece leaf, bool is_last)> take);
std::vector<Piece> pack_inner(int height, std::span<const Child> children);
// Of neighbours that both have entries.
Bytes join(View left, View separator, View right, bool ordered);

// Puts `inserted` in place of a stretch of a leaf.
struct LeafEdit {
  size_t offset = 0;
  size_t removed = 0;
  int items_added = 0;
  Scratch inserted;

  static LeafEdit erasing(View page, size_t offset, uint32_t count);

  // Goes on to take in the entry that follows its stretch, if that is now to share another number of bytes with the
  // item before it. `old_before` is the start of the item that was there.
  void reshare_next(View page, size_t shared, View old_before);
  void extend(View page, const LeafEdit& later);  // over what lies between the two, and over that one

  Scratch& start_entry(size_t shared, size_t suffix_bytes) { return inserted.byte(shared).varint(suffix_bytes); }
  Bytes applied_to(View page) const;
};

}  // namespace lockstep::tree
