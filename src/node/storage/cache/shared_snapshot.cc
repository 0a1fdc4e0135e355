#include "node/storage/cache/shared_snapshot.h"

#include "common/base/planted.h"
#include "node/storage/cache/fetcher.h"

namespace lockstep::cache {
namespace {

constexpr int kProbesMax = 4;  // the writer may have lost its core in the middle of an erasure

}  // namespace

SharedSnapshot::SharedSnapshot(Cache& cache) : Snapshot(cache), locks_(cache.locks()) {}

void SharedSnapshot::expect(Space space, std::span<const uint64_t> hashes) const {
  const HashIndex& table = table_of(space);
  for (const uint64_t hash : hashes) table.fetch_cell(hash);
  for (const uint64_t hash : hashes) {
    if (takes_locks_) cache().locks().fetch(hash);
    cache().recent_changes().fetch_place_to_ask(hash);
  }
  for (const uint64_t hash : hashes) table.fetch_item(hash, 2 * HashIndex::kUsualBytes);
}

Snapshot::Found SharedSnapshot::open(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  if (!takes_locks_) return {.item = find(key, lookup, fetcher)};
  const RetainedSnapshot::SeenSpace* seen = retained_->find_space(key.space);
  if (!was_overtaken_ && seen != nullptr && seen->has_keys) {
    seen->state()->table.fetch_cell(key.hash);
    was_overtaken_ = !locks_.lock(key.hash);
  }
  Item* item = was_overtaken_ ? nullptr : find(key, lookup, fetcher);
  was_overtaken_ = was_overtaken_ || !locks_.is_current();
  io::interleave();
  if (!was_overtaken_) return {.item = item};
  fetcher.make_cold();  // which ends the run sooner than an exception would
  return {};
}

// Only pages are peeked at, so their key is locked. With none, the caller opens the record, and so goes cold.
const Item* SharedSnapshot::peek(const store::Key& key) {
  const Item* item = Snapshot::peek(key);
  if (!takes_locks_) return item;
  was_overtaken_ = was_overtaken_ || !locks_.is_current();
  return was_overtaken_ ? nullptr : item;
}

// A change since the snapshot would have left an old version. So after a miss the snapshot sees the latest version,
// and the store has that. The second probe shows that this still held while the store was asked.
Item* SharedSnapshot::find(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  if (Item* item = probe(key, lookup, fetcher)) return item;
  if (is_empty(key.space)) return nullptr;
  const bool may_ask = cold_records_ != nullptr && !cache().overflow().store_is_stale();
  const uint64_t store_writes = cache().store_writes();
  io::interleave();
  Item* stored = may_ask ? cold_records_->find(key, lookup, store_writes) : nullptr;
  if (stored == nullptr) {
    fetcher.make_cold();
    return nullptr;
  }
  io::interleave();
  Item* item = strikes(cache().planted_.probes_once) ? nullptr : probe(key, lookup, fetcher);
  return item != nullptr ? item : stored;
}

Item* SharedSnapshot::probe(const store::Key& key, Lookup lookup, Fetcher& fetcher) const {
  const SpaceState* state = state_of(key.space);
  if (state == nullptr && is_empty(key.space)) return nullptr;
  for (int probes = 0; state != nullptr && probes < kProbesMax; ++probes) {
    const std::optional<Item*> item = state->table.find_surely(key.hash, key.name, lookup.bytes, number());
    io::interleave();
    if (!item) continue;
    if (*item == nullptr || (*item)->loading == 0) return *item;
    if ((*item)->unread == 0) return nullptr;
  }
  fetcher.give_up();
}

const SpaceState* SharedSnapshot::state_of(Space space) const {
  if (retained_ == nullptr) return cache().spaces_.find(space);
  const RetainedSnapshot::SeenSpace* seen = retained_->find_space(space);
  return seen != nullptr ? seen->state() : nullptr;
}

// Only the writer's thread can tell whether a scan needs the disk.
SpaceState* SharedSnapshot::cached_space(Space space, Fetcher& fetcher) {
  if (retained_ != nullptr) fetcher.give_up();
  return cache().spaces_.find(space);
}

}  // namespace lockstep::cache
