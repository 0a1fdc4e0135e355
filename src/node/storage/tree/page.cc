#include "node/storage/tree/page.h"

namespace lockstep::tree {
namespace {

Bytes page_header(int height, size_t entry_count) {
  Bytes page;
  Encoder(page).fixed(static_cast<uint8_t>(height)).fixed(static_cast<uint16_t>(entry_count));
  return page;
}

constexpr size_t kBytesPerChild = sizeof(uint32_t) + sizeof(PageId) + sizeof(uint16_t);

size_t shared_bytes(View before, View item, bool ordered) {
  return ordered ? common_prefix(before.substr(0, kSharedBytesMax), item) : 0;
}

Bytes separator_of(View item, size_t shared, bool ordered) {
  return Bytes(ordered ? item.substr(0, std::min(shared + 1, kSeparatorBytesMax)) : View());
}

// Of an item that first differs from the one before at `place`, with this byte. One that is lower than the key in this
// sense is less than it, and a single comparison, which is nearly always true, passes over it.
ptrdiff_t lowness(size_t place, char byte) { return static_cast<ptrdiff_t>(place << 8) - static_cast<uint8_t>(byte); }

// Passes entries that are lower than `bar`, but not the last. This loop is most of a search, so it leaves to the caller
// each entry whose length is 0, or takes more than a byte.
[[gnu::always_inline]] inline const char* pass_lower(const char* from, const char* end, ptrdiff_t bar,
                                                     uint32_t& passed) {
  for (const char* last = end - 2;; ++passed) {
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): the first byte of a longer length is to be negative
    const ptrdiff_t size = static_cast<int8_t>(from[1]);
    if (size <= 0 || lowness(static_cast<uint8_t>(from[0]), from[2]) <= bar || from + size >= last) return from;
    from += size + 2;
  }
}

// The first 8 bytes as a number, filled up with zeros. Where two such numbers differ, the strings differ likewise.
uint64_t head_of(View key) {
  if (key.size() >= sizeof(uint64_t)) return __builtin_bswap64(load<uint64_t>(key.data()));
  uint64_t head = 0;
  for (size_t index = 0; index < sizeof head; ++index) {
    head = head << 8 | (index < key.size() ? static_cast<uint8_t>(key[index]) : 0);
  }
  return head;
}

// The same with one load, which may reach back into the rest of the page.
uint64_t head_of_separator(View separator) {
  const size_t lacking = sizeof(uint64_t) - std::min(separator.size(), sizeof(uint64_t));
  return __builtin_bswap64(load<uint64_t>(separator.data() - lacking)) << (8 * lacking);
}

// For the children of `old` before `first`, then `children`, then those from `end` on.
void append_notes(Bytes& page, Inner old, uint32_t first, uint32_t end, std::span<const Child> children) {
  const auto each_note = [&](auto visit) {
    for (uint32_t index = 0; index < first; ++index) visit(old.filter(index)), visit(old.pending(index));
    for (const Child& child : children) visit(child.filter), visit(child.pending);
    for (uint32_t index = end; index < old.size(); ++index) visit(old.filter(index)), visit(old.pending(index));
  };
  size_t bytes = 0;
  each_note([&](View note) { bytes += note.size(); });
  if (bytes == 0) return;
  const size_t ends_bytes = entries(page) * Inner::kNoteEndsBytes;
  page.resize(page.size() + ends_bytes + bytes);
  char* notes = page.data() + page.size() - bytes;
  char* next_end = notes - ends_bytes;
  uint16_t written = 0;
  each_note([&](View note) {
    written += note.copy(notes + written, note.size());
    next_end = std::ranges::copy(bytes_of(written), next_end).out;
  });
}

// Cuts `page` near the middle of its bytes, and returns the second half.
Piece halve_leaf(Bytes& page, bool ordered) {
  const uint32_t count = entries(page);
  const char* middle = page.data() + page.size() / 2;
  const char* cut = Entry::at(page.data() + kHeaderBytes).end();
  uint32_t kept = 1;
  for (; kept + 1 < count; ++kept) {
    const char* next = Entry::at(cut).end();
    if (next - middle > middle - cut) break;
    cut = next;
  }

  const Entry entry = Entry::at(cut);
  LeafReader reader(page);
  reader.skip(kept);
  const View start = reader.start_of_next();
  const View rest = View(page).substr(entry.suffix.data() - page.data());
  const Bytes head = Bytes(start).append(entry.suffix.substr(0, kSeparatorBytesMax));
  Piece right{page_header(0, count - kept), separator_of(head, entry.shared, ordered)};
  Encoder(right.page).fixed<uint8_t>(0).varint(start.size() + entry.suffix.size()).raw(start).raw(rest);
  page.resize(cut - page.data());
  if (page.size() < page.capacity() / 4) page.shrink_to_fit();  // a huge item has left it
  page.replace(0, kHeaderBytes, page_header(0, kept));
  return right;
}

Piece halve_inner(Bytes& page) {
  const std::vector<Child> children = children_of(page);
  const std::span right = std::span(children).subspan(children.size() / 2);
  Piece piece{inner_page(page[0], right), Bytes(right.front().separator)};
  page = inner_page(page[0], std::span(children).first(children.size() / 2));
  return piece;
}

}  // namespace

uint64_t items_below(View page) { return is_leaf(page) ? entries(page) : Inner(page).items_before(entries(page)); }

const char* skip_entries(const char* start, uint32_t count) {
  for (; count > 0; --count) start = Entry::at(start).end();
  return start;
}

LeafPlace search_leaf(const char* from, const char* end, View key, size_t shared) {
  LeafPlace place;
  uint32_t passed = 0;
  ptrdiff_t bar = lowness(shared, key.empty() ? '\0' : key[shared]);
  for (; from != end; ++passed) {
    from = pass_lower(from, end, bar, passed);
    const Entry entry = Entry::at(from);
    if (lowness(entry.shared, entry.suffix.empty() ? '\0' : entry.suffix[0]) <= bar) {
      const View wanted = key.substr(entry.shared);
      const size_t same = common_prefix(entry.suffix, wanted);
      if (same == wanted.size()) place.rest = entry.suffix.substr(same);
      if (same == wanted.size() || (same < entry.suffix.size() &&
                                    static_cast<uint8_t>(entry.suffix[same]) > static_cast<uint8_t>(wanted[same]))) {
        place.shared_after = entry.shared + same;
        break;
      }
      shared = entry.shared + same;
      bar = lowness(shared, key[shared]);
    }
    from = entry.end();
  }
  place.entry = from;
  place.passed = passed;
  place.shared_before = shared;
  return place;
}

uint32_t Inner::route(View key, Visitor<bool(uint32_t child)> reaches) const {
  const Inner inner = *this;  // in registers
  const uint64_t head = head_of(key);
  uint32_t low = 0;
  uint32_t span = size_;
  const auto narrow_to = [&](uint32_t span_max) {
    for (; span > span_max; span -= span / 2) {
      const uint32_t middle = low + span / 2;
      __builtin_assume(middle > 0);
      const View separator = inner.separator(middle);
      const uint64_t separator_head = head_of_separator(separator);
      bool before = head < separator_head;
      if (head == separator_head) [[unlikely]] {
        const bool undecided = separator.size() == kSeparatorBytesMax && key.starts_with(separator);
        before = undecided ? reaches(middle - 1) : key < separator;
      }
      low = __builtin_unpredictable(before) ? low : middle;
    }
  };
  narrow_to(kLineBytes / sizeof(PageId));
  // The child's id and count come from memory during the last steps.
  __builtin_prefetch(name(low).data());
  __builtin_prefetch(name(low + span - 1).data());
  __builtin_prefetch(data_ + count_offset(low + span / 2));
  narrow_to(1);
  return low;
}

uint32_t Inner::child_holding(uint64_t rank, uint64_t& start) const {
  constexpr uint32_t kStride = 16;  // summed side by side
  uint64_t before = 0;
  uint32_t child = 0;
  for (; child + kStride < size_; child += kStride) {
    uint32_t sum = 0;
    for (size_t index = 0; index < kStride; ++index)
      sum += load<uint32_t>(data_ + count_offset(child) + index * sizeof sum);
    if (before + sum > rank) break;
    before += sum;
  }
  for (; child + 1 < size_ && before + count(child) <= rank; ++child) before += count(child);
  start = before;
  return child;
}

void shift_ends(std::span<char> ends, uint16_t by) {
  for (size_t at = 0; at < ends.size(); at += sizeof by) {
    const uint16_t shifted = load<uint16_t>(&ends[at]) + by;
    std::memcpy(&ends[at], &shifted, sizeof shifted);
  }
}

std::vector<Child> children_of(View page) {
  const Inner inner(page);
  std::vector<Child> children;
  children.reserve(inner.size());
  for (uint32_t index = 0; index < inner.size(); ++index) children.push_back(inner.child(index));
  return children;
}

Bytes inner_page(int height, std::span<const Child> children) {
  return replace_children(page_header(height, 0), 0, 0, children);
}

Bytes replace_children(View page, uint32_t first, uint32_t end, std::span<const Child> children) {
  const Inner old(page);
  const uint32_t after = old.size() - end;
  if (first == 0 && children.empty()) {
    if (after == 0) return {};
    const Child next = old.child(end);  // it becomes the first, and so loses its separator
    return replace_children(page, 0, end + 1, {&next, 1});
  }
  const char* ends = page.data() + old.id_offset(old.size());
  const View separators = page.substr(0, old.notes_offset()).substr(kHeaderBytes + old.size() * kBytesPerChild);
  const auto start_of = [&](size_t child) -> uint16_t {
    return child == 0 ? 0 : load<uint16_t>(ends + (child - 1) * sizeof(uint16_t));
  };
  const auto separator = [&](size_t index) { return first + index == 0 ? View() : children[index].separator; };

  Bytes edited = page_header(page[0], first + children.size() + after);
  edited.reserve(page.size() + children.size() * (kBytesPerChild + kSeparatorBytesMax));
  Encoder out(edited);
  out.raw(page.substr(kHeaderBytes, first * sizeof(uint32_t)));
  for (const Child& child : children) out.fixed(child.count);
  out.raw(page.substr(Inner::count_offset(end), after * sizeof(uint32_t) + first * sizeof(PageId)));
  for (const Child& child : children) out.fixed(child.id);
  out.raw(page.substr(old.id_offset(end), after * sizeof(PageId) + first * sizeof(uint16_t)));
  uint16_t last_end = start_of(first);
  for (size_t index = 0; index < children.size(); ++index) out.fixed(last_end += separator(index).size());

  const size_t moved = edited.size();
  out.raw({ends + end * sizeof(uint16_t), after * sizeof(uint16_t)}).raw(separators.substr(0, start_of(first)));
  shift_ends({edited.data() + moved, after * sizeof(uint16_t)}, last_end - start_of(end));
  for (size_t index = 0; index < children.size(); ++index) out.raw(separator(index));
  out.raw(separators.substr(start_of(end)));
  const auto noted = [](const Child& child) { return !child.filter.empty() || !child.pending.empty(); };
  if (old.has_notes() || std::ranges::any_of(children, noted)) append_notes(edited, old, first, end, children);
  return edited;
}

std::vector<Piece> split(Bytes page, size_t bytes_max, bool ordered) {
  std::vector<Piece> pieces;
  pieces.push_back({std::move(page)});
  for (size_t index = 0; index < pieces.size();) {
    Bytes& left = pieces[index].page;
    if (left.size() <= bytes_max || entries(left) == 1) {
      ++index;
      continue;
    }
    Piece right = is_leaf(left) ? halve_leaf(left, ordered) : halve_inner(left);
    pieces.insert(pieces.begin() + static_cast<ptrdiff_t>(index) + 1, std::move(right));
  }
  return pieces;
}

void pack_leaves(std::span<const View> items, size_t bytes_max, bool ordered,
                 Visitor<void(Piece leaf, bool is_last)> take) {
  Bytes separator;
  Scratch page;
  uint16_t count = 0;
  const auto end_leaf = [&](bool is_last) {
    if (count > 0) take({page_header(0, count).append(page.view()), separator}, is_last);
    page.clear();
  };
  View before;
  for (size_t index = 0; index < items.size(); ++index) {
    constexpr size_t kAhead = 8;  // sorted views point anywhere
    if (index + kAhead < items.size()) __builtin_prefetch(items[index + kAhead].data());
    const View item = items[index];
    size_t shared = shared_bytes(before, item, ordered);
    if (index == 0 || kHeaderBytes + page.view().size() + item.size() - shared > bytes_max / 8 * 7) {
      end_leaf(false);
      separator = separator_of(item, shared, ordered);
      shared = count = 0;
    }
    page.byte(shared).string(item.substr(shared));
    ++count;
    before = item;
  }
  end_leaf(true);
}

std::vector<Piece> pack_inner(int height, std::span<const Child> children) {
  std::vector<Piece> pages;
  while (!children.empty()) {
    size_t count = 0;
    for (size_t bytes = 0; count < children.size() && bytes < kInnerBytes / 8 * 7; ++count) {
      bytes += kBytesPerChild + children[count].separator.size();
      if (!children[count].filter.empty()) bytes += Inner::kNoteEndsBytes + children[count].filter.size();
    }
    pages.push_back({inner_page(height, children.first(count)), Bytes(children.front().separator)});
    children = children.subspan(count);
  }
  return pages;
}

Bytes join(View left, View separator, View right, bool ordered) {
  if (!is_leaf(left)) {
    std::vector<Child> children = children_of(left);
    const std::vector<Child> more = children_of(right);
    children.insert(children.end(), more.begin(), more.end())->separator = separator;
    return inner_page(left[0], children);
  }
  const Entry first = Entry::at(right.data() + kHeaderBytes);
  LeafReader reader(left);
  reader.skip(entries(left) - 1);
  const size_t shared = shared_bytes(reader.next(), first.suffix, ordered);
  Bytes page = page_header(0, entries(left) + entries(right));
  Encoder(page)
      .raw(left.substr(kHeaderBytes))
      .fixed(static_cast<uint8_t>(shared))
      .string(first.suffix.substr(shared))
      .raw(right.substr(first.end() - right.data()));
  return page;
}

LeafEdit LeafEdit::erasing(View page, size_t offset, uint32_t count) {
  LeafEdit edit;
  edit.offset = offset;
  edit.items_added = -static_cast<int>(count);
  // The next item may share bytes that only the erased ones hold.
  char start[kSharedBytesMax];
  size_t least_shared = kSharedBytesMax;
  const char* next = page.data() + offset;
  for (; count > 0; --count) {
    const Entry entry = Entry::at(next);
    entry.suffix.copy(start + entry.shared, kSharedBytesMax - entry.shared);
    least_shared = std::min(least_shared, entry.shared);
    next = entry.end();
  }
  edit.removed = next - page.data() - offset;
  if (next != page.end() && Entry::at(next).shared > least_shared)
    edit.reshare_next(page, least_shared, {start, kSharedBytesMax});
  return edit;
}

void LeafEdit::reshare_next(View page, size_t shared, View old_before) {
  const char* start = page.data() + offset + removed;
  const Entry next = Entry::at(start);
  if (shared == next.shared) return;
  const View kept = next.suffix.substr(shared > next.shared ? shared - next.shared : 0);
  start_entry(shared, next.shared + next.suffix.size() - shared);
  if (shared < next.shared) inserted.raw(old_before.substr(shared, next.shared - shared));
  removed += kept.data() - start;
}

void LeafEdit::extend(View page, const LeafEdit& later) {
  inserted.raw(page.substr(offset + removed, later.offset - offset - removed)).raw(later.inserted.view());
  removed = later.offset + later.removed - offset;
  items_added += later.items_added;
}

Bytes LeafEdit::applied_to(View page) const {
  Bytes edited = page_header(0, entries(page) + items_added);
  if (page.empty()) return edited.append(inserted.view());
  edited.reserve(page.size() + inserted.view().size() - removed);
  edited.append(page, kHeaderBytes, offset - kHeaderBytes).append(inserted.view()).append(page, offset + removed);
  return edited;
}

}  // namespace lockstep::tree
