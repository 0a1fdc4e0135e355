// Changing items in their leaves. Most edits are a splice in one leaf and a count in each page above.
#include <algorithm>

#include "common/base/check.h"
#include "node/storage/tree/page.h"
#include "node/storage/tree/restructure.h"

namespace lockstep::tree {

LeafEdit Tree::inserting(const Location& location, View rest) {
  const View leaf = location.path_.back().page;
  const size_t shared = std::min(location.shared_before_, kSharedBytesMax);
  LeafEdit edit;
  edit.offset = location.offset_;
  edit.items_added = 1;
  edit.start_entry(shared, location.key_.size() - shared + rest.size()).raw(location.key_.substr(shared)).raw(rest);
  const size_t shared_after = std::min(location.shared_after_, kSharedBytesMax);
  if (location.offset_ < leaf.size() && shared_after > Entry::at(leaf.data() + location.offset_).shared)
    edit.reshare_next(leaf, shared_after, {});
  return edit;
}

void Tree::insert(const Location& location, View rest) {
  if (!location.reached_) return;
  // Counts have 32 bits, and a tree that fills them has a root far above its leaves.
  if (location.path_.size() > 2 && size() == kItemsMax) throw cache::OverWorkLimit{};
  edit_leaf(location, inserting(location, rest));
}

void Tree::replace(const Location& location, View rest) {
  if (!location.rest_ || *location.rest_ == rest) return;
  const View leaf = location.path_.back().page;
  const size_t depth = location.path_.size() - 1;
  const size_t rest_offset = location.rest_->data() - leaf.data();
  if (rest.size() == location.rest_->size()) {
    splice(location, depth, rest_offset, rest.size(), rest);
    return home_.note_change();
  }
  const Entry entry = Entry::at(leaf.data() + location.offset_);
  const View key_end = entry.suffix.substr(0, entry.suffix.size() - location.rest_->size());
  LeafEdit edit;
  edit.offset = location.offset_;
  edit.start_entry(entry.shared, key_end.size() + rest.size());
  if (depth > 0 && entries(leaf) == 1) {  // the key may be huge, and the leaf needs no splitting
    splice(location, depth, rest_offset, location.rest_->size(), rest);
    splice(location, depth, location.offset_, rest_offset - key_end.size() - location.offset_, edit.inserted.view());
    return home_.note_change();
  }
  edit.removed = entry.end() - leaf.data() - location.offset_;
  edit.inserted.raw(key_end).raw(rest);
  edit_leaf(location, std::move(edit));
}

void Tree::erase(const Location& location) {
  const View leaf = location.path_.back().page;
  if (location.reached_ && location.offset_ < leaf.size())
    edit_leaf(location, LeafEdit::erasing(leaf, location.offset_, 1));
}

void Tree::erase(Range range) {
  const uint64_t items = size();
  if (range.first >= items || range.count == 0) return;
  const uint64_t count = std::min(range.count, items - range.first);
  const Location location = at(range.first);
  if (const Location::Step& leaf = location.path_.back();
      location.reached_ && !location.has_pending() && leaf.index + count <= entries(leaf.page)) {
    edit_leaf(location, LeafEdit::erasing(leaf.page, location.offset_, count));
    return;
  }
  Pages(home_, shape_).erase(range.first, range.first + count);
  home_.note_change();
}

void Tree::fill(std::span<const View> items) {
  home_.txn().charge(items.size() / 2);
  Pages(home_, shape_).fill(items);
  home_.note_change();
}

void Tree::splice(const Location& location, size_t depth, size_t offset, size_t removed, View inserted) {
  if (depth == 0) {
    home_.splice_root(offset, removed, inserted);
  } else {
    cache::Record(location.path_[depth].record).splice(offset, removed, inserted);
  }
}

bool Tree::stays_in_bounds(const Location& location, const LeafEdit& edit) const {
  const bool is_root = location.path_.size() == 1;
  const View leaf = location.path_.back().page;
  const size_t bytes = leaf.size() + edit.inserted.view().size() - edit.removed;
  const uint16_t count = entries(leaf) + edit.items_added;
  const bool too_large = is_root ? bytes > shape_.root_bytes : count > 1 && bytes > shape_.leaf_bytes;
  const bool too_small = !is_root && edit.items_added < 0 && bytes < shape_.leaf_bytes / 4;
  return !leaf.empty() && count > 0 && !too_large && !too_small;
}

void Tree::edit_leaf(const Location& location, LeafEdit&& edit) {
  if (location.has_pending()) {
    CHECK(home_.txn().cold());
    return;
  }
  if (edit.items_added != 0) recount(location, 0, edit.items_added);
  if (stays_in_bounds(location, edit)) {
    splice_leaf(location, edit);
  } else {
    const bool shrank = edit.items_added < 0;
    // This frees the edit's copy of what may be a huge item.
    Bytes page = LeafEdit(std::move(edit)).applied_to(location.path_.back().page);
    restructure(location, std::move(page), shrank);
  }
  home_.note_change();
}

void Tree::recount(const Location& location, size_t first_depth, int items_added) {
  for (size_t depth = first_depth; depth + 1 < location.path_.size(); ++depth) {
    const Location::Step& step = location.path_[depth];
    const uint32_t count = Inner(depth == 0 ? home_.root() : step.record.value()).count(step.index) + items_added;
    splice(location, depth, Inner::count_offset(step.index), sizeof count, bytes_of(count));
  }
}

void Tree::splice_leaf(const Location& location, const LeafEdit& edit) {
  const size_t depth = location.path_.size() - 1;
  const uint16_t count = entries(location.path_.back().page) + edit.items_added;
  splice(location, depth, edit.offset, edit.removed, edit.inserted.view());
  if (edit.items_added != 0) splice(location, depth, kEntriesOffset, sizeof count, bytes_of(count));
}

// Puts `page` in place of the location's leaf, and goes up as far as pages are out of bounds.
void Tree::restructure(const Location& location, Bytes page, bool shrank) {
  Pages pages(home_, shape_);
  for (size_t depth = location.path_.size() - 1; depth-- > 0;) {
    cache::Record parent = location.path_[depth].record;
    // A copy, since taking a page's id may write to the home.
    const Bytes before(depth == 0 ? home_.root() : parent.value());
    page = pages.place(before, location.path_[depth].index, std::move(page), shrank);
    shrank = entries(page) < entries(before);
    if (depth > 0 && !pages.oversized(page) && !(shrank && pages.undersized(page))) {
      parent.assign(page);
      return;
    }
  }
  pages.set_root(std::move(page));
}

}  // namespace lockstep::tree
