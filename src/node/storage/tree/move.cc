// Erasing one item and inserting another in one step, as a new score or deadline does. The counts above the last page
// on both paths stay as they are, and within one leaf it is a single splice.
#include "node/storage/tree/page.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {
namespace {

bool is_found(const Location& location) { return location.rest() == View(); }

}  // namespace

void Tree::move(View from_key, View to_key) {
  // A leaf says exactly how much its items share with one that is so short.
  if (!shape_.moves_in_two_steps && std::max(from_key.size(), to_key.size()) < kSharedBytesMax) {
    Location from;
    Location to;
    const size_t shared_pages = seek_both(from_key, to_key, from, to);
    if (is_found(from) && to.reached_) {
      if (shared_pages == from.path_.size()) return edit_leaf(from, moving_in_leaf(from, to));
      if (move_between_leaves(from, to, shared_pages)) return;
    }
  }
  if (const Location from = seek(from_key); is_found(from)) erase(from);
  insert(seek(to_key));
}

void Tree::load_for_move(View from_key, View to_key) {
  Location from;
  Location to;
  seek_both(from_key, to_key, from, to);
  if (!is_found(from) || from.path_.size() == 1 || from.has_pending()) return;
  // Only to join its leaf with a neighbour does it need more.
  const View leaf = from.path_.back().page;
  const char* entry = leaf.data() + from.offset_;
  if (leaf.size() - (Entry::at(entry).end() - entry) < shape_.leaf_bytes / 4) erase(from);
}

LeafEdit Tree::moving_in_leaf(const Location& from, const Location& to) {
  const View leaf = from.path_.back().page;
  const Entry old = Entry::at(leaf.data() + from.offset_);
  const size_t old_end = old.end() - leaf.data();
  if (to.offset_ != from.offset_ && to.offset_ != old_end) {
    const bool rises = to.offset_ > from.offset_;
    const auto edit_for = [&](bool erases) {
      return erases ? LeafEdit::erasing(leaf, from.offset_, 1) : inserting(to, {});
    };
    LeafEdit edit = edit_for(rises);
    edit.extend(leaf, edit_for(!rises));
    return edit;
  }
  // It takes the old item's place. Of three items in order, the outer two share what both share with the middle one.
  const bool rises = to.offset_ == old_end;
  const size_t shared = rises ? std::min(old.shared, to.shared_before_) : to.shared_before_;
  LeafEdit edit;
  edit.offset = from.offset_;
  edit.removed = old_end - from.offset_;
  edit.start_entry(shared, to.key_.size() - shared).raw(to.key_.substr(shared));
  if (old_end < leaf.size())
    edit.reshare_next(leaf, rises ? to.shared_after_ : std::min(to.shared_after_, Entry::at(old.end()).shared),
                      from.key_);
  return edit;
}

// Does nothing, and returns false, if a leaf would have to be split or joined.
bool Tree::move_between_leaves(const Location& from, const Location& to, size_t shared_pages) {
  const LeafEdit erasure = LeafEdit::erasing(from.path_.back().page, from.offset_, 1);
  const LeafEdit insertion = inserting(to, {});
  if (!stays_in_bounds(from, erasure) || !stays_in_bounds(to, insertion)) return false;
  recount(from, shared_pages - 1, -1);
  recount(to, shared_pages - 1, 1);
  splice_leaf(from, erasure);
  splice_leaf(to, insertion);
  home_.note_change();
  return true;
}

}  // namespace lockstep::tree
