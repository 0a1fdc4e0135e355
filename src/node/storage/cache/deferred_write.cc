#include "node/storage/cache/deferred_write.h"

#include "common/base/check.h"
#include "node/storage/cache/stub.h"

namespace lockstep::cache {

void DeferredWrite::begin(Snapshot& snapshot) {
  snapshot_ = &snapshot;
  own_total_ = snapshot.total();
}

// The copies are about to be thrown away, so nothing in them need be undone.
void DeferredWrite::undo_all() {
  forget_undos();
  rollback({});
}

SpaceSize DeferredWrite::size(Space space) const {
  const auto own = own_spaces_.find(space);
  return own != own_spaces_.end() ? own->second->size : snapshot_->size(space);
}

SpaceState& DeferredWrite::counted_space(Space space) {
  std::unique_ptr<SpaceState>& own = own_spaces_[space];
  if (!own) (own = std::make_unique<SpaceState>())->size = snapshot_->size(space);
  return *own;
}

void DeferredWrite::settle_changes(bool committed) {
  const bool installs = committed && has_effect();
  visit_changes([&](Change& change) {
    if (change.slot->item != change.slot->original && (!installs || change.writes == 0)) drop_copy(*change.slot);
  });
  if (installs) install_all();
  own_spaces_.clear();
}

void DeferredWrite::install_all() {
  cache().locks_.close();
  snapshot_->supersede();
  for (const Slot& slot : opened().slots()) cache().versions_.wake_for(slot.hash);
  constexpr size_t kSlotsAhead = 8;
  size_t place = 0;
  visit_changes([&](Change& change) {
    const Slot& slot = *change.slot;
    if (slot.item == slot.original) return;
    SpaceState& state = cache().spaces_.find_or_make(slot.item->space);
    // The node pauses for all of this, so the misses in the processor's cache must overlap.
    while (&opened().slots()[place] != &slot) ++place;
    state.table.fetch_cell_to_write(opened().hash_near(place + 2 * kSlotsAhead));
    state.table.fetch_item(opened().hash_near(place + kSlotsAhead));
    if (Stub::is(*slot.item)) {
      cache().outdate(state, *slot.item);
      return drop_copy(*change.slot);
    }
    const bool is_pinned = !Stub::is(*slot.original);
    if (!is_pinned) cache().keep_unread_version(state, slot.item->key());
    Item* cached = cache().find_or_admit(state, slot.item->key(), {.expect = Lookup::Expect::kAbsent});
    // Nobody else has committed since the snapshot.
    CHECK(!is_pinned || cached == slot.original || slot.original->loading != 0);
    state.cached_records = state.cached_records + slot.item->present - cached->present;
    install(change, state, cached);
    mark_dirty(slot.item);
  });
  for (const auto& [id, space] : own_spaces_) cache().spaces_.find_or_make(id).size = space->size;
  cache().spaces_.total() = own_total_;
}

}  // namespace lockstep::cache
