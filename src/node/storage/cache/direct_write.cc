#include "node/storage/cache/direct_write.h"

namespace lockstep::cache {

SpaceSize DirectWrite::size(Space space) const {
  const SpaceState* state = cache().spaces_.find(space);
  return state != nullptr ? state->size : SpaceSize{};
}

bool DirectWrite::may_edit(const Change& change) const {
  return cache().may_edit(*change.space, *change.slot->original);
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
