#include "node/storage/cache/direct_write.h"

namespace lockstep::cache {

SpaceSize DirectWrite::size(Space space) const {
  const SpaceState* state = cache().find_space(space);
  return state != nullptr ? state->size : SpaceSize{};
}

// A load owns its placeholder, the store's threads read what is frozen, and older snapshots and overtaken
// readers read the rest.
bool DirectWrite::may_edit(const Change& change) const {
  const Item& original = *change.slot->original;
  if (original.loading != 0) return false;
  if (!cache().frozen(&original) && !cache().versions_.is_seen(change.space->table, original)) {
    cache().locks_.lock_opened();
    if (cache().locks_.allows_edits()) return true;
  }
  cache().queues_[original.queue].fetch_place_of(&original);  // the commit will put the copy there
  return false;
}

// An abort has undone the changes already. If the original was edited before the value moved, only the copy is right.
void DirectWrite::settle_changes(bool /*committed*/) {
  if (has_effect()) cache().locks_.lock_opened();
  visit_changes([&](Change& change) {
    Slot& slot = *change.slot;
    if (slot.item != slot.original) {
      change.writes > 0 || change.edited_original ? install(change, *change.space, slot.original) : drop_copy(slot);
    }
    if (change.writes > 0) mark_dirty(slot.item);
  });
}

}  // namespace lockstep::cache
