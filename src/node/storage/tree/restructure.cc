#include "node/storage/tree/restructure.h"

#include <algorithm>
#include <deque>

#include "node/storage/tree/pending.h"

namespace lockstep::tree {
namespace {

constexpr uint64_t kLeavesFreedAtOnce = 32;
// Looking costs a lookup for each page, so most looks are short.
constexpr uint32_t kShortReadAhead = 4;
constexpr uint32_t kLongReadAhead = 64;
constexpr uint32_t kPagesPerLongReadAhead = 16;
constexpr uint64_t kUnitsPerPageRewritten = 2;
constexpr uint32_t kKeysFilteredPerUnit = 32;

}  // namespace

Bytes Pages::place(View parent, uint32_t index, Bytes page, bool shrank) {
  const Inner inner(parent);
  uint32_t first = index;
  uint32_t end = index + 1;
  if (shrank && (first == 0 || end == inner.size()))
    read_inward(inner, first == 0, inner.size() % kPagesPerLongReadAhead == 0 ? kLongReadAhead : kShortReadAhead);
  if (entries(page) == 0) {
    find(inner.child(index).id).erase();
    return replace_children(parent, first, end, {});
  }
  const uint32_t other = index > 0 ? index - 1 : index + 1;
  // A neighbour with one item may be huge.
  if (shrank && undersized(page) && other < inner.size() && inner.count(other) > 1) {
    if (View neighbour = find(inner.child(other).id).value(); !neighbour.empty()) {
      Bytes merged;
      if (const View pending = inner.pending(other); !pending.empty())
        neighbour = merged = with_pending(neighbour, pending);
      const Child right = inner.child(std::max(index, other));
      page = other > index ? join(page, right.separator, neighbour, shape_.ordered)
                           : join(neighbour, right.separator, page, shape_.ordered);
      find(right.id).erase();
      first = std::min(index, other);
      end = first + 2;
    }
  }
  const size_t limit = bytes_max(page);
  std::vector<Piece> pieces = split(std::move(page), limit, shape_.ordered);
  std::vector<Child> written = write(pieces, inner.child(first).id);
  written.front().separator = inner.separator(first);
  return replace_children(parent, first, end, written);
}

Bytes Pages::filter_for(View leaf) {
  if (shape_.filter_by == nullptr) return {};
  home_.txn().charge(entries(leaf) / kKeysFilteredPerUnit);
  return filter_of(leaf, shape_.filter_by);
}

void Pages::set_root(Bytes page) {
  // A last item that may be huge stays out of the root, which every command reads.
  while (!is_leaf(page) && entries(page) == 1 && items_below(page) > 1) {
    cache::Record only = home_.txn().find(home_.space(), Inner(page).name(0));
    if (!only.exists()) break;
    const View pending = Inner(page).pending(0);
    page = pending.empty() ? Bytes(only.value()) : with_pending(only.value(), pending);
    only.erase();
  }
  if (entries(page) == 0) page.clear();
  while (page.size() > (is_leaf(page) ? shape_.root_bytes : kInnerBytes)) {
    const int height = page[0] + 1;
    const size_t limit = bytes_max(page);
    std::vector<Piece> pieces = split(std::move(page), limit, shape_.ordered);
    page = inner_page(height, write(pieces, std::nullopt));
  }
  home_.splice_root(0, home_.root().size(), page);
}

void Pages::fill(std::span<const View> items) {
  size_t bytes = 0;
  for (const View item : items) bytes += item.size() + 3;  // with its entry's header, at most
  // Each leaf is written as soon as it is packed, since only then is it charged for.
  std::deque<Piece> leaves;  // without their pages
  std::vector<Child> children;
  const auto take = [&](Piece leaf, bool is_last) {
    if (is_last && leaves.empty()) return set_root(std::move(leaf.page));
    children.push_back(write({&leaves.emplace_back(std::move(leaf)), 1}, std::nullopt).front());
    Bytes().swap(leaves.back().page);
  };
  pack_leaves(items, bytes < shape_.root_bytes ? SIZE_MAX : shape_.leaf_bytes, shape_.ordered, take);
  std::vector<Piece> level = pack_inner(1, children);
  for (int height = 2; level.size() > 1; ++height) level = pack_inner(height, write(level, std::nullopt));
  if (!level.empty()) set_root(std::move(level.front().page));
}

void Pages::erase(uint64_t first, uint64_t end) {
  set_root(cut(home_.root(), first, end));
  home_.discard(garbage_);
}

// A tree that loses pages at one end is likely a queue, and its next pages have been idle for longest.
void Pages::read_inward(Inner inner, bool from_first, uint32_t reach) {
  for (uint32_t step = 1; step <= reach && step < inner.size(); ++step) {
    const uint32_t child = from_first ? step : inner.size() - 1 - step;
    if (inner.count(child) == 1) continue;  // it may be huge
    if (home_.txn().read_ahead(home_.space(), inner.name(child))) reach = kLongReadAhead;
  }
}

// Returns `page` without its items from `first` up to `end`. Pages at the two edges may be left small.
Bytes Pages::cut(View page, uint64_t first, uint64_t end) {
  if (is_leaf(page)) {
    const size_t offset = skip_entries(page.data() + kHeaderBytes, first) - page.data();
    return LeafEdit::erasing(page, offset, end - first).applied_to(page);
  }
  std::vector<Child> kept;
  uint64_t start = 0;
  for (Child child : children_of(page)) {
    const uint64_t from = std::clamp(first, start, start + child.count) - start;
    const uint64_t to = std::clamp(end, start, start + child.count) - start;
    start += child.count;
    if (to - from == child.count) {
      drop(child, page[0] == 1);
      continue;
    }
    if (cache::Record edge = from < to ? find(child.id) : cache::Record(); from < to && edge.exists()) {
      if (child.pending.empty()) {
        edge.assign(cut(edge.value(), from, to));
      } else {
        const Bytes merged = with_pending(edge.value(), child.pending);
        edge.assign(items_below(merged) == child.count ? cut(merged, from, to) : merged);  // else it is cold
        child.pending = child.filter = {};
      }
      child.count = items_below(edge.value());  // true also if a cold page below was left uncut
    }
    kept.push_back(child);
  }
  Bytes rest = inner_page(page[0], kept);
  if (!kept.empty() && kept.size() < entries(page) && (first == 0 || end == start))
    read_inward(Inner(rest), first == 0, kLongReadAhead);
  return rest;
}

// A few small leaves go at once. The rest is not even read, so that cutting any range takes O(log n).
void Pages::drop(const Child& child, bool is_leaf) {
  if (is_leaf && child.count > 1 && ++leaves_freed_ <= kLeavesFreedAtOnce) {
    find(child.id).erase();
  } else {
    garbage_.append(bytes_of(child.id));
  }
}

// The page that was split keeps its id for the first piece, or for the piece that it already holds: so adding a
// neighbour does not rewrite a huge item.
std::vector<Child> Pages::write(std::span<Piece> pieces, std::optional<PageId> old_id) {
  cache::Record old;
  auto unchanged = pieces.end();
  auto heir = pieces.end();
  if (old_id) {
    old = find(*old_id);
    unchanged = std::ranges::find(pieces, old.value(), &Piece::page);
    // It was copied and compared all the same.
    if (unchanged != pieces.end() && home_.txn().prices().huge_records) home_.txn().charge_pass(2 * old.value().size());
    heir = unchanged != pieces.end() ? unchanged : pieces.begin();
  }
  std::vector<Child> children;
  for (auto piece = pieces.begin(); piece != pieces.end(); ++piece) {
    home_.txn().charge(kUnitsPerPageRewritten);
    const PageId id = piece == heir ? *old_id : home_.new_id();
    if (piece != heir) {
      home_.txn().create(home_.space(), bytes_of(id), piece->page);
    } else if (piece != unchanged) {
      old.assign(piece->page);
    }
    if (is_leaf(piece->page)) piece->filter = filter_for(piece->page);
    children.push_back({id, static_cast<uint32_t>(items_below(piece->page)), piece->separator, piece->filter});
  }
  return children;
}

}  // namespace lockstep::tree
