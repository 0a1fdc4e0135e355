#include "node/storage/cache/snapshot.h"

#include "node/storage/cache/fetcher.h"

namespace lockstep::cache {
namespace {

const SpaceState& or_empty(const SpaceState* state) {
  static const SpaceState kEmpty;
  return state != nullptr ? *state : kEmpty;
}

}  // namespace

void Snapshot::end(ReadSet& /*opened*/, uint64_t lookups) {
  cache_.counters_.lookups += lookups;
  cache_.check_growth();
  cache_.shrink();
}

const Item* Snapshot::peek(const store::Key& key) {
  Item* cached = table_of(key.space).find(key.hash, key.name, HashIndex::kUsualBytes, number_);
  if (cached != nullptr) cached->note_use();
  return cached;
}

// The cache is laid over a window of the store, one part of the table at a time.
std::optional<Snapshot::Reach> Snapshot::list(const Wanted& wanted, const ReadSet& opened, Fetcher& fetcher,
                                              std::vector<Listed>& records) {
  static const Window kNothingMore;
  const Space space = wanted.space;
  const uint64_t from = wanted.from;
  SpaceState* cached_state = cached_space(space, fetcher);
  const bool whole = or_empty(cached_state).is_all_cached() && !fetcher.cold();
  if (!whole && !may_load()) fetcher.give_up();
  const Window* window = whole ? &kNothingMore : cache_.windows_.showing(space, from);
  while (window == nullptr) {
    if (!fetcher.wait_for_listing(space, from, wanted.records_from_disk)) return std::nullopt;
    cached_state = cached_space(space, fetcher);
    window = cache_.windows_.showing(space, from);
  }
  const SpaceState* state = &or_empty(cached_state);
  const uint64_t last = std::min({state->table.part_end(from), window->last, wanted.last});

  const auto seen = [&](const store::Key& key, const Item* cached) {
    const Slot* slot = opened.find(key);
    return slot != nullptr ? slot->item : cached;
  };
  bool is_lost = false;
  const auto add = [&](const Item& cached) {
    const Item* item = seen(cached.key(), &cached);
    // Only the window can tell of a record that was changed unread, and only until the store has the change.
    if (item == &cached && item->unread != 0 && item->loading != 0 &&
        (whole || cache_.loadable_version(cached) == nullptr))
      is_lost = true;
    if (item->present != 0) records.push_back({item->hash, item->name(), Window::head_of(*item)});
  };
  records.clear();
  const auto is_idle = [&](const Item& item) { return !cache_.is_open(item) && !cache_.pins_.holds(item.hash); };
  if (cached_state != nullptr) cached_state->table.visit_for_scan(from, last, add, number_, is_idle);
  if (is_lost) fail(fetcher);
  for (auto at = window->heads.lower_bound({from, {}}); at != window->heads.end() && at->first.first <= last; ++at) {
    const auto& [hash, name] = at->first;
    const Item* cached = state->table.find(hash, name, 0, number_);
    const Item* item = seen({space, hash, name}, cached);
    const std::optional<Bytes>& head = at->second;
    if (!head) continue;
    if (item == nullptr || item->loading != 0) {
      records.push_back({hash, name, *head});
    } else if (cached == nullptr) {
      add(*item);  // the transaction has shed its original, which has since left the cache
    }
  }
  const auto order = [](const Listed& record) { return std::pair(record.hash, record.name); };
  std::ranges::sort(records, {}, order);
  return Reach{last, window->last};
}

SpaceSize Snapshot::size(Space space) const { return or_empty(cache_.spaces_.find(space)).size; }

SpaceSize Snapshot::total() const { return cache_.total(); }

bool Snapshot::is_cached(Space space) const { return cache_.has_space(space); }

const HashIndex& Snapshot::table_of(Space space) const { return or_empty(state_of(space)).table; }

const SpaceState* Snapshot::state_of(Space space) const { return cache_.spaces_.find(space); }

bool Snapshot::make_room(size_t bytes) {
  cache_.expect_growth(bytes);
  cache_.check_growth();
  return true;
}

SpaceState* Snapshot::cached_space(Space space, Fetcher& /*fetcher*/) { return cache_.spaces_.find(space); }

void Snapshot::fail(Fetcher& fetcher) { fetcher.give_up(); }

void LiveSnapshot::begin(const ReadSet& opened) { cache().live_read_set_ = &opened; }

void LiveSnapshot::end(ReadSet& opened, uint64_t lookups) {
  cache().live_read_set_ = nullptr;
  cache().locks_.unlock();
  Snapshot::end(opened, lookups);
}

Snapshot::Found LiveSnapshot::open(const store::Key& key, Lookup lookup, Fetcher& fetcher) {
  SpaceState& state = cache().spaces_.find_or_make(key.space);
  Item* item = nullptr;
  do {
    item = cache().find_or_admit(state, key, lookup);
  } while (item->loading != 0 && fetcher.wait_for(key, lookup.expect));
  state.table.note_opened(*item);
  cache().versions_.wake_for(key.hash);
  if (state.has_keys && cache().locks_.is_open()) cache().locks_.note_opened(key.hash);
  return {.item = item, .known_absent = lookup.expect == Lookup::Expect::kAbsent};
}

}  // namespace lockstep::cache
