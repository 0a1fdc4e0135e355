// Transactions that leave the cache's items alone: those on a version, and those that share the cache among threads.
#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "node/storage/cache/txn.h"

namespace lockstep::cache {

void Record::let_go() {
  if (txn_->streams_ && txn_->kind_ == Txn::Kind::kAside) txn_->let_go(*slot_);
}

Record Txn::open_shared(const store::Key& key, size_t expected_bytes) {
  const SpaceState* state = cache_.find_space(key.space);
  Item* item = state != nullptr ? state->table.find(key.hash, key.name, expected_bytes) : nullptr;
  if (item == nullptr || item->loading != 0) {
    cold_ = cold_ || (state != nullptr && state->size.records > 0);
    item = &nothing_;
  }
  Slot& slot = add_slot(item, nullptr);
  count_bytes(kBytesPerRecordTouched + key.name.size() + item->value_bytes);
  return {this, &slot};
}

Record Txn::open_aside(const store::Key& key, bool known_absent) {
  if (const auto found = own_slots_.find(key); found != own_slots_.end()) {
    ++found->second->handles;
    return {this, found->second};
  }
  Item* item = nullptr;
  for (;; suspend()) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): writes here go to copies
    item = const_cast<Item*>(cache_.history_.find(key, *version_));
    if (item != nullptr && item->loading != 0) lose_version();
    if (item != nullptr) break;
    SpaceState& state = cached_space(key.space);
    if (&state != cache_.find_space(key.space)) {
      known_absent = true;
      break;
    }
    item = state.table.find(key.hash, key.name);
    if (item == nullptr) item = cache_.admit(state, key, known_absent);
    if (item->loading == 0 || !await_load(key, known_absent)) break;
  }
  if (item == nullptr || item->loading != 0) {  // the cache's placeholder may be gone after the next pause
    item = placeholders_.emplace_back(cache_.heap_.make(key, 0));
    item->loading = 1;
  }

  Slot& slot = add_slot(item, &counted_space(key.space));
  own_slots_.emplace(item->key(), &slot);
  // Nobody knows how large the cold ones are, so a hold decides later which to keep. The first guarantees progress.
  if (item->loading == 0 || known_absent || missed_.empty()) pin(slot);
  return note_opened(slot, known_absent);
}

std::optional<View> Txn::peek(const store::Key& key) {
  if (kind_ == Kind::kShared || footprint_ != nullptr) return std::nullopt;  // a footprint must list it
  const Item* item = kind_ == Kind::kAside ? seen_aside(key) : nullptr;
  if (item == nullptr) {
    Item* cached = cache_.find(key);
    if (cached == nullptr) return std::nullopt;
    cached->note_use();
    item = kind_ == Kind::kMain && cached->slot != 0 ? slots_[cached->slot - 1].item : cached;
  }
  return item->loading == 0 ? std::optional(item->value()) : std::nullopt;
}

// Only a run whose charges do not count may open the record: a dry one, or one that is cold by it.
View Txn::glance(Space space, View name) {
  const store::Key key = store::Key::of(space, name);
  for (;; suspend()) {
    if (const std::optional<View> value = peek(key)) return *value;
    SpaceState* state = cache_.find_space(space);
    if (kind_ == Kind::kShared || footprint_ != nullptr || state == nullptr) return find(space, name).value();
    const Item* item = cache_.find(key);
    if (item == nullptr) item = cache_.admit(*state, key, false);
    if (item->loading == 0 || !may_suspend() || !await_load(key, false)) break;
  }
  // The charge may pause, and the record arrive meanwhile. This run has still paid what a hot one does not.
  const absl::Cleanup is_cold = [this] { cold_ = true; };
  return find(space, name).value();
}

void Txn::pin(Slot& slot) {
  slot.pinned = true;
  cache_.pin(slot.cached->hash);
  cache_.held_apart_bytes_ += slot.cached->allocation();
}

void Txn::unpin(Slot& slot) {
  if (!std::exchange(slot.pinned, false)) return;
  cache_.unpin(slot.cached->hash);
  cache_.held_apart_bytes_ -= slot.cached->allocation();
}

void Txn::let_go(Slot& slot) {
  if (--slot.handles > 0 || slot.cached->loading != 0) return;
  bytes_ -= std::min(bytes_, kBytesPerRecordTouched + slot.item->name_bytes + slot.item->value_bytes);
  own_slots_.erase(slot.cached->key());
  unpin(slot);
  slot.item = slot.cached = &nothing_;
  free_slots_.push_back(&slot);
}

void Txn::let_go_of_all() {
  if (!streams_ || kind_ != Kind::kAside) return;
  for (Slot& slot : slots()) unpin(slot);
  own_slots_.clear();
  free_slots_.clear();
  slot_count_ = 0;
  bytes_ = 0;
  if (hold_ != nullptr && hold_->windows_.size() > 1)
    hold_->windows_.erase(hold_->windows_.begin(), hold_->windows_.end() - 1);
}

SpaceState& Txn::cached_space(Space space) {
  if (SpaceState* state = cache_.find_space(space)) return *state;
  if (version_ != nullptr && version_->size(space).records > 0) lose_version();
  // It was empty, and may have been dropped since, which nothing must undo. Only apply knows that it has not.
  return version_ != nullptr && fingerprint_ == nullptr ? counted_space(space) : cache_.space(space);
}

void Txn::lose_version() {
  version_->lose();
  give_up();
}

const Item* Txn::seen_aside(const store::Key& key) const {
  const auto found = own_slots_.find(key);
  return found != own_slots_.end() ? found->second->item : cache_.history_.find(key, *version_);
}

void Txn::end_aside(bool committed) {
  const bool writes = committed && (!undo_.empty() || !dropped_.empty() || !unread_.empty());
  for (Slot& slot : slots()) unpin(slot);
  if (writes) {
    cache_.history_.remove(*version_);
    for (const Slot& slot : slots()) cache_.history_.wake_for(slot.cached->hash);
  }
  for (Slot& slot : slots()) {
    if (committed) slot.cached->note_use();
    if (slot.item == slot.cached) continue;
    if (!committed || slot.writes == 0) {
      Item::destroy(slot.item);
      continue;
    }
    CHECK(writes);
    SpaceState& state = cache_.space(slot.item->space);
    Item* cached = state.table.find(slot.item->hash, slot.item->name());
    if (cached == nullptr) cached = cache_.admit(state, slot.item->key(), true);
    CHECK(cached == slot.cached || slot.cached->loading != 0);  // nobody else has committed since the version
    state.cached_records = state.cached_records + slot.item->present - cached->present;
    install(slot, state, cached);
    if (!cache_.changed_.holds(slot.item)) cache_.changed_.staying.add(slot.item);
  }
  if (writes) {
    for (const auto& [id, space] : own_spaces_) cache_.space(id).size = space->size;
    cache_.total_ = own_total_;
  }
  std::ranges::for_each(std::exchange(placeholders_, {}), Item::destroy);
  own_slots_ = {};
  own_spaces_.clear();
  free_slots_.clear();
}

}  // namespace lockstep::cache
