// Changing items. Most edits are a splice in one leaf and a count in each page above; the rest rewrite pages whole.
#include <algorithm>

#include "tree/page.h"
#include "tree/tree.h"

namespace lockstep::tree {
namespace {

constexpr uint64_t kLeavesFreedAtOnce = 32;
// Looking costs a lookup for each page, so most looks are short.
constexpr uint32_t kShortReadAhead = 4;
constexpr uint32_t kLongReadAhead = 64;
constexpr uint32_t kPagesPerLongReadAhead = 16;
constexpr uint64_t kUnitsPerPageRewritten = 2;

class Pages {
 public:
  Pages(Home& home, Shape shape) : home_(home), shape_(shape) {}

  size_t bytes_max(View page) const { return is_leaf(page) ? shape_.leaf_bytes : kInnerBytes; }
  bool oversized(View page) const { return page.size() > bytes_max(page) && entries(page) > 1; }
  bool undersized(View page) const { return page.size() < bytes_max(page) / 4; }

  // Returns `parent` with `page` in place of its child at `index`: dropped, joined to a neighbour or split as needed.
  Bytes place(View parent, uint32_t index, Bytes page, bool shrank) {
    const Inner inner(parent);
    uint32_t first = index;
    uint32_t end = index + 1;
    if (shrank && (first == 0 || end == inner.size())) read_inward(inner, first == 0);
    if (entries(page) == 0) {
      find(inner.child(index).id).erase();
      return replace_children(parent, first, end, {});
    }
    const uint32_t other = index > 0 ? index - 1 : index + 1;
    // A neighbour with one item may be huge.
    if (shrank && undersized(page) && other < inner.size() && inner.count(other) > 1) {
      if (const View neighbour = find(inner.child(other).id).value(); !neighbour.empty()) {
        const Child right = inner.child(std::max(index, other));
        page = other > index ? join(page, right.separator, neighbour, shape_.ordered)
                             : join(neighbour, right.separator, page, shape_.ordered);
        find(right.id).erase();
        first = std::min(index, other);
        end = first + 2;
      }
    }
    const size_t limit = bytes_max(page);
    const std::vector<Piece> pieces = split(std::move(page), limit, shape_.ordered);
    std::vector<Child> written = write(pieces, inner.child(first).id);
    written.front().separator = inner.separator(first);
    return replace_children(parent, first, end, written);
  }

  void set_root(Bytes page) {
    // A last item that may be huge stays out of the root, which every command reads.
    while (!is_leaf(page) && entries(page) == 1 && items_below(page) > 1) {
      cache::Record only = home_.txn().find(home_.space(), Inner(page).name(0));
      if (!only.exists()) break;
      page = only.value();
      only.erase();
    }
    if (entries(page) == 0) page.clear();
    while (page.size() > (is_leaf(page) ? shape_.root_bytes : kInnerBytes)) {
      const int height = page[0] + 1;
      const size_t limit = bytes_max(page);
      const std::vector<Piece> pieces = split(std::move(page), limit, shape_.ordered);
      page = inner_page(height, write(pieces, std::nullopt));
    }
    home_.splice_root(0, home_.root().size(), page);
  }

  void fill(std::span<const View> items) {
    size_t bytes = 0;
    for (const View item : items) bytes += item.size() + 3;  // with its entry's header, at most
    std::vector<Piece> level =
        pack_leaves(items, bytes < shape_.root_bytes ? SIZE_MAX : shape_.leaf_bytes, shape_.ordered);
    for (int height = 1; level.size() > 1; ++height) level = pack_inner(height, write(level, std::nullopt));
    if (!level.empty()) set_root(std::move(level.front().page));
  }

  void erase(uint64_t first, uint64_t end) {
    set_root(cut(home_.root(), first, end));
    home_.discard(remains_);
  }

 private:
  cache::Record find(PageId id) { return home_.txn().find(home_.space(), bytes_of(id)); }

  // A tree that loses pages at one end is likely a queue, and its next pages have been idle for longest.
  void read_inward(Inner inner, bool from_first) {
    uint32_t reach = inner.size() % kPagesPerLongReadAhead == 0 ? kLongReadAhead : kShortReadAhead;
    for (uint32_t step = 1; step <= reach && step < inner.size(); ++step) {
      const uint32_t child = from_first ? step : inner.size() - 1 - step;
      if (inner.count(child) == 1) continue;  // it may be huge
      if (home_.txn().read_ahead(home_.space(), inner.name(child))) reach = kLongReadAhead;
    }
  }

  // Returns `page` without its items from `first` up to `end`. Pages at the two edges may be left small.
  Bytes cut(View page, uint64_t first, uint64_t end) {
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
        edge.assign(cut(edge.value(), from, to));
        child.count = items_below(edge.value());  // true also if a cold page below was left uncut
      }
      kept.push_back(child);
    }
    return inner_page(page[0], kept);
  }

  // A few small leaves go at once. The rest is not even read, so that cutting any range takes O(log n).
  void drop(const Child& child, bool is_leaf) {
    if (is_leaf && child.count > 1 && ++leaves_freed_ <= kLeavesFreedAtOnce) {
      find(child.id).erase();
    } else {
      remains_.append(bytes_of(child.id));
    }
  }

  // The page that was split keeps its id for the first piece, or for the piece that it already holds: so adding a
  // neighbour does not rewrite a huge item.
  std::vector<Child> write(const std::vector<Piece>& pieces, std::optional<PageId> old_id) {
    cache::Record old;
    auto unchanged = pieces.end();
    auto heir = pieces.end();
    if (old_id) {
      old = find(*old_id);
      unchanged = std::ranges::find(pieces, old.value(), &Piece::page);
      heir = unchanged != pieces.end() ? unchanged : pieces.begin();
    }
    std::vector<Child> children;
    for (auto piece = pieces.begin(); piece != pieces.end(); ++piece) {
      home_.txn().charge(kUnitsPerPageRewritten);
      const PageId id = piece == heir ? *old_id : home_.new_id();
      if (piece != unchanged)
        (piece == heir ? old : home_.txn().fresh(home_.space(), bytes_of(id))).assign(piece->page);
      children.push_back({id, static_cast<uint32_t>(items_below(piece->page)), piece->separator});
    }
    return children;
  }

  Home& home_;
  Shape shape_;
  uint64_t leaves_freed_ = 0;
  Bytes remains_;
};

}  // namespace

void Tree::insert(const Spot& spot, View rest) {
  if (!spot.reached_) return;
  // Counts have 32 bits, and a tree that fills them has a root far above its leaves.
  if (spot.path_.size() > 2 && size() == kItemsMax) throw cache::OverWorkLimit{};
  const View leaf = spot.path_.back().page;
  const size_t shared = std::min(spot.shared_before_, kSharedBytesMax);
  LeafEdit edit;
  edit.offset = spot.offset_;
  edit.items_added = 1;
  edit.start_entry(shared, spot.key_.size() - shared + rest.size()).raw(spot.key_.substr(shared)).raw(rest);
  if (spot.offset_ < leaf.size()) {
    const char* start = leaf.data() + spot.offset_;
    const Entry next = Entry::at(start);
    if (const size_t now_shared = std::min(spot.shared_after_, kSharedBytesMax); now_shared > next.shared) {
      const View suffix = next.suffix.substr(now_shared - next.shared);
      edit.start_entry(now_shared, suffix.size());
      edit.removed = suffix.data() - start;
    }
  }
  edit_leaf(spot, edit);
}

void Tree::replace(const Spot& spot, View rest) {
  if (!spot.rest_ || *spot.rest_ == rest) return;
  const View leaf = spot.path_.back().page;
  const size_t depth = spot.path_.size() - 1;
  const size_t rest_offset = spot.rest_->data() - leaf.data();
  if (rest.size() == spot.rest_->size()) {
    splice(spot, depth, rest_offset, rest.size(), rest);
    return;
  }
  const Entry entry = Entry::at(leaf.data() + spot.offset_);
  const View key_end = entry.suffix.substr(0, entry.suffix.size() - spot.rest_->size());
  LeafEdit edit;
  edit.offset = spot.offset_;
  edit.start_entry(entry.shared, key_end.size() + rest.size());
  if (depth > 0 && entries(leaf) == 1) {  // the key may be huge, and the leaf needs no splitting
    splice(spot, depth, rest_offset, spot.rest_->size(), rest);
    splice(spot, depth, spot.offset_, rest_offset - key_end.size() - spot.offset_, edit.inserted.view());
    return;
  }
  edit.removed = entry.end() - leaf.data() - spot.offset_;
  edit.inserted.raw(key_end).raw(rest);
  edit_leaf(spot, edit);
}

void Tree::erase(const Spot& spot) {
  const View leaf = spot.path_.back().page;
  if (spot.reached_ && spot.offset_ < leaf.size()) edit_leaf(spot, LeafEdit::erasing(leaf, spot.offset_, 1));
}

bool Tree::erasing_may_join(const Spot& spot) const {
  const View leaf = spot.path_.back().page;
  if (!spot.reached_ || spot.path_.size() == 1 || spot.offset_ >= leaf.size()) return false;
  const char* entry = leaf.data() + spot.offset_;
  return leaf.size() - (Entry::at(entry).end() - entry) < shape_.leaf_bytes / 4;
}

void Tree::erase(Range range) {
  const uint64_t items = size();
  if (range.first >= items || range.count == 0) return;
  const uint64_t count = std::min(range.count, items - range.first);
  const Spot spot = at(range.first);
  if (const Spot::Step& leaf = spot.path_.back(); spot.reached_ && leaf.index + count <= entries(leaf.page)) {
    edit_leaf(spot, LeafEdit::erasing(leaf.page, spot.offset_, count));
    return;
  }
  Pages(home_, shape_).erase(range.first, range.first + count);
}

void Tree::fill(std::span<const View> items) {
  home_.txn().charge(items.size() / 2);
  Pages(home_, shape_).fill(items);
}

void Tree::splice(const Spot& spot, size_t depth, size_t offset, size_t removed, View inserted) {
  if (depth == 0) {
    home_.splice_root(offset, removed, inserted);
  } else {
    cache::Record(spot.path_[depth].record).splice(offset, removed, inserted);
  }
}

void Tree::edit_leaf(const Spot& spot, const LeafEdit& edit) {
  const size_t depth = spot.path_.size() - 1;
  for (size_t above = 0; above < depth && edit.items_added != 0; ++above) {
    const Spot::Step& step = spot.path_[above];
    const uint32_t count = Inner(step.page).count(step.index) + edit.items_added;
    splice(spot, above, Inner::count_offset(step.index), sizeof count, bytes_of(count));
  }

  const View leaf = spot.path_.back().page;
  const size_t bytes = leaf.size() + edit.inserted.view().size() - edit.removed;
  const uint16_t count = entries(leaf) + edit.items_added;
  const bool too_large = depth == 0 ? bytes > shape_.root_bytes : count > 1 && bytes > shape_.leaf_bytes;
  const bool too_small = depth > 0 && edit.items_added < 0 && bytes < shape_.leaf_bytes / 4;
  if (leaf.empty() || count == 0 || too_large || too_small) {
    restructure(spot, edit.applied_to(leaf), edit.items_added < 0);
    return;
  }
  splice(spot, depth, edit.offset, edit.removed, edit.inserted.view());
  if (edit.items_added != 0) splice(spot, depth, kEntriesOffset, sizeof count, bytes_of(count));
}

// Puts `page` in place of the spot's leaf, and goes up as far as pages are out of bounds.
void Tree::restructure(const Spot& spot, Bytes page, bool shrank) {
  Pages pages(home_, shape_);
  for (size_t depth = spot.path_.size() - 1; depth-- > 0;) {
    cache::Record parent = spot.path_[depth].record;
    // A copy, since taking a page's id may write to the home.
    const Bytes before(depth == 0 ? home_.root() : parent.value());
    page = pages.place(before, spot.path_[depth].index, std::move(page), shrank);
    shrank = entries(page) < entries(before);
    if (depth > 0 && !pages.oversized(page) && !(shrank && pages.undersized(page))) {
      parent.assign(page);
      return;
    }
  }
  pages.set_root(std::move(page));
}

}  // namespace lockstep::tree
