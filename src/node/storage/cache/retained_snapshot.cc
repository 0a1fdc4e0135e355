#include "node/storage/cache/retained_snapshot.h"

#include "node/storage/cache/fetcher.h"

namespace lockstep::cache {
namespace {

constexpr Duration kSpared = 250ms;  // for a client thread to get its core, and for a few reads of a slow disk

}  // namespace

RetainedSnapshot::RetainedSnapshot(Cache& cache, Task on_revoked)
    : Snapshot(cache), total_(cache.total()), on_revoked_(std::move(on_revoked)) {
  for (const auto& [id, state] : cache.spaces_.ordered()) {
    if (state->size.records > 0) spaces_.push_back({id, state->size, state});
  }
  cache.versions_.add(*this);
}

RetainedSnapshot::RetainedSnapshot(Cache& cache, Visitor<bool(Space)> has_keys, KeyLocks& locks)
    : Snapshot(cache), total_(cache.total()), generation_(locks.generation()), detached_(true) {
  for (const auto& [id, state] : cache.spaces_.ordered())
    spaces_.push_back({id, state->size, state, state->has_keys = state->has_keys || has_keys(id)});
  locks.open();
}

void RetainedSnapshot::detach() {
  revoked_.store(true, std::memory_order_relaxed);
  if (!std::exchange(detached_, true)) cache().versions_.remove(*this);
}

void RetainedSnapshot::rest(std::span<const uint64_t> hashes) { cache().versions_.rest(*this, hashes); }

void RetainedSnapshot::hold_back_removals() { spared_until_ = cache().loop_.now() + kSpared; }

bool RetainedSnapshot::is_spared() const { return spared_until_ && !revoked() && cache().loop_.now() < *spared_until_; }

void RetainedSnapshot::lose_space(Space space) {
  if (const SeenSpace* seen = find_space(space)) std::atomic_ref(seen->state_until_lost).store(nullptr);
}

void RetainedSnapshot::supersede() { cache().versions_.remove(*this); }

// A paused reader has views into the old versions, and touches them even as it unwinds.
void RetainedSnapshot::revoke() {
  if (revoked_.exchange(true)) return;
  cache().epochs_.await_readers();  // on other threads, which have not seen that yet
  if (readers_ == 0) detach();
  if (on_revoked_) on_revoked_();
}

void RetainedSnapshot::fail(Fetcher& fetcher) {
  revoke();
  fetcher.give_up();
}

Snapshot::Found RetainedSnapshot::open(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  Found found = locate(key, lookup, fetcher);
  // The cache's placeholder may be gone after the next pause.
  if (found.item == nullptr || found.item->loading != 0) found.item = fetcher.make_placeholder(key);
  // Nobody knows how large the cold ones are, so a hold decides later which to keep. The first guarantees progress.
  if (found.item->loading == 0 || found.known_absent || fetcher.misses() == 0) {
    found.pinned_bytes = static_cast<uint32_t>(found.item->allocation());
    cache().pins_.add(key.hash);
    cache().holds_.add_bytes(found.pinned_bytes, true);
  }
  return found;
}

Snapshot::Found RetainedSnapshot::locate(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  const bool known_absent = lookup.expect == Lookup::Expect::kAbsent;
  Item* item = nullptr;
  do {
    SpaceState* state = cached_space(key.space, fetcher);
    if (state == nullptr) return {.known_absent = true};
    item = state->table.find(key.hash, key.name, lookup.bytes, number());
    if (item == nullptr && fetcher.explores() && !known_absent && cache().loads_.may_be_stored(key)) return {};
    // The store's filters pass some absent keys, and one miss would make a long operation run twice.
    if (item == nullptr) item = cache().admit(*state, key, known_absent || state->is_all_cached());
    if (item->unread != 0 && !cache().load_erased(*item)) fail(fetcher);
    state->table.note_opened(*item);
  } while (item->loading != 0 && fetcher.wait_for(key, lookup.expect));
  return {.item = item, .known_absent = known_absent};
}

void RetainedSnapshot::release(Slot& slot) {
  if (slot.pinned_bytes == 0) return;
  cache().pins_.remove(slot.hash);
  cache().holds_.remove_bytes(std::exchange(slot.pinned_bytes, 0), true);
}

void RetainedSnapshot::end(ReadSet& opened, uint64_t lookups) {
  constexpr size_t kSlotsAhead = 16;
  for (size_t place = 0; Slot & slot : opened.slots()) {
    cache().pins_.prefetch(opened.hash_near(place++ + kSlotsAhead));
    release(slot);
  }
  if (--readers_ == 0 && revoked()) detach();
  Snapshot::end(opened, lookups);
}

SpaceSize RetainedSnapshot::size(Space space) const {
  const SeenSpace* seen = find_space(space);
  return seen != nullptr ? seen->size : SpaceSize{};
}

SpaceState* RetainedSnapshot::cached_space(Space space, Fetcher& fetcher) {
  if (detached_) fetcher.give_up();
  const SeenSpace* seen = find_space(space);
  if (seen != nullptr && seen->state() == nullptr) fail(fetcher);
  if (SpaceState* state = cache().spaces_.find(space)) return state;
  if (seen != nullptr) fail(fetcher);  // one that rests is not told
  // It was empty, and may have been dropped since, which nothing must undo. Only apply knows that it has not.
  return fetcher.in_apply() ? &cache().spaces_.find_or_make(space) : nullptr;
}

}  // namespace lockstep::cache
