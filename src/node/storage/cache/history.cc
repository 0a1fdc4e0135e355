#include "node/storage/cache/history.h"

#include "node/storage/cache/fetcher.h"

namespace lockstep::cache {
namespace {

constexpr size_t kPlacesKept = 4096;

size_t bytes_of(const Item& item) {
  constexpr size_t kEntryBytes = 80;
  return item.allocation() + kEntryBytes;
}

}  // namespace

RetainedSnapshot::RetainedSnapshot(Cache& cache, Task on_revoked)
    : Snapshot(cache), on_revoked_(std::move(on_revoked)), total_(cache.total()) {
  for (const auto& [id, state] : cache.spaces_) {
    if (state->size.records > 0) sizes_[id] = state->size;
  }
  cache.history_.add(*this);
}

RetainedSnapshot::~RetainedSnapshot() { detach(); }

void RetainedSnapshot::detach() {
  revoked_ = true;
  if (!std::exchange(detached_, true)) cache().history_.remove(*this);
}

void RetainedSnapshot::rest(std::span<const uint64_t> hashes) { cache().history_.rest(*this, hashes); }

void RetainedSnapshot::supersede() { cache().history_.remove(*this); }

void RetainedSnapshot::revoke() {
  if (!std::exchange(revoked_, true) && on_revoked_) on_revoked_();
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
    cache().pin(key.hash);
    cache().held_apart_bytes_ += found.pinned_bytes;
  }
  return found;
}

Snapshot::Found RetainedSnapshot::locate(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  Item* item = nullptr;
  do {
    item = cache().history_.find(key, *this);
    if (item != nullptr && item->loading != 0) fail(fetcher);
    if (item != nullptr) break;
    SpaceState* state = cached_space(key.space, fetcher);
    if (state == nullptr) return {.known_absent = true};
    item = cache().find_or_admit(*state, key, lookup);
  } while (item->loading != 0 && fetcher.wait_for(key, lookup.expect));
  return {.item = item, .known_absent = lookup.expect == Lookup::Expect::kAbsent};
}

void RetainedSnapshot::release(Slot& slot) {
  if (slot.pinned_bytes == 0) return;
  cache().unpin(slot.hash);
  cache().held_apart_bytes_ -= std::exchange(slot.pinned_bytes, 0);
}

void RetainedSnapshot::end(ReadSet& opened, uint64_t lookups) {
  for (Slot& slot : opened.slots()) release(slot);
  Snapshot::end(opened, lookups);
}

SpaceSize RetainedSnapshot::size(Space space) const {
  const auto found = sizes_.find(space);
  return found == sizes_.end() ? SpaceSize{} : found->second;
}

const Item* RetainedSnapshot::older(const store::Key& key) const { return cache().history_.find(key, *this); }

void RetainedSnapshot::visit_older(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) {
  cache().history_.visit(space, from, last, visit);
}

SpaceState* RetainedSnapshot::cached_space(Space space, Fetcher& fetcher) {
  if (SpaceState* state = cache().find_space(space)) return state;
  if (size(space).records > 0) fail(fetcher);
  // It was empty, and may have been dropped since, which nothing must undo. Only apply knows that it has not.
  return fetcher.in_turn() ? &cache().space(space) : nullptr;
}

void History::add(RetainedSnapshot& snapshot) {
  snapshot.number_ = ++last_number_;
  snapshots_.push_back(&snapshot);
}

void History::rest(RetainedSnapshot& snapshot, std::span<const uint64_t> hashes) {
  remove(snapshot);
  snapshot.number_ = UINT64_MAX;  // it sees every record as it is now
  snapshot.resting_on_.assign(hashes.begin(), hashes.end());
  for (const uint64_t hash : hashes) resting_[hash].push_back(&snapshot);
}

// What it wants has not changed since it was made, so it may as well be made now.
void History::wake(uint64_t hash) {
  for (auto found = resting_.find(hash); found != resting_.end(); found = resting_.find(hash)) {
    RetainedSnapshot& snapshot = *found->second.front();
    remove(snapshot);
    add(snapshot);
  }
}

void History::remove(RetainedSnapshot& snapshot) {
  for (const uint64_t hash : std::exchange(snapshot.resting_on_, {})) {
    auto& snapshots = resting_.at(hash);
    snapshots.erase(std::ranges::find(snapshots, &snapshot));
    if (snapshots.empty()) resting_.erase(hash);
  }
  const auto place = std::ranges::find(snapshots_, &snapshot);
  if (place == snapshots_.end()) return;
  RetainedSnapshot* older = place == snapshots_.begin() ? nullptr : *std::prev(place);
  snapshots_.erase(place);
  for (Item* item : std::exchange(snapshot.kept_, {})) {
    older != nullptr&& find(item->key(), *older) == item ? older->kept_.push_back(item) : erase(item);
  }
  if (snapshots_.empty()) ordered_.reset();
  if (items_.capacity() > kPlacesKept + (8 * items_.size())) items_.rehash(0);
}

void History::erase(Item* item) {
  const auto found = items_.find(item->hash);
  auto& kept = found->second;
  kept.size() == 1 ? items_.erase(found) : void(kept.erase(std::ranges::find(kept, item, &Kept::item)));
  if (ordered_) ordered_->erase(place_of(item));
  bytes_ -= bytes_of(*item);
  Item::destroy(item);
}

void History::keep(Item* item) {
  RetainedSnapshot& newest = *snapshots_.back();
  items_[item->hash].push_back({item, newest.number_});
  if (ordered_) ordered_->insert(place_of(item));
  newest.kept_.push_back(item);
  bytes_ += bytes_of(*item);
}

void History::limit_to(size_t bytes) {
  if (bytes_ > bytes) snapshots_.front()->revoke();
}

Item* History::find(const store::Key& key, const RetainedSnapshot& snapshot) const {
  const auto found = items_.find(key.hash);
  if (found == items_.end()) return nullptr;
  for (const auto& [item, last_snapshot] : found->second) {
    if (last_snapshot >= snapshot.number_ && item->key() == key) return item;
  }
  return nullptr;
}

void History::visit(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) {
  if (!ordered_) {
    ordered_.emplace();
    for (const auto& [hash, kept] : items_) {
      for (const Kept& each : kept) ordered_->insert(place_of(each.item));
    }
  }
  for (auto at = ordered_->lower_bound({space, from, nullptr}); at != ordered_->end(); ++at) {
    const auto [its_space, hash, item] = *at;
    if (its_space != space || hash > last) return;
    visit(*item);
  }
}

}  // namespace lockstep::cache
