// Using a record is a chain of processor cache misses, each waiting for the one before: its cell, the
// item's header, and then its value and whatever a write updates. Taking many records through each step in turn lets
// their misses overlap.
#include "node/storage/cache/cache.h"

namespace lockstep::cache {
namespace {

constexpr size_t kTogether = 32;
constexpr size_t kHeadBytes = 64;            // a header, a usual name, and the start of the value
constexpr size_t kValueBytesMax = 2 * kKiB;  // further on, the processor sees the pattern by itself

}  // namespace

void Cache::look_up(std::span<Expected> records) {
  for (; records.size() > kTogether; records = records.subspan(kTogether)) look_up(records.first(kTogether));
  struct Lookup {
    Expected* record;
    const HashIndex* table;
    Item* item;
  };
  std::array<Lookup, kTogether> all;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  for (Expected& record : records) {
    record.is_cached = false;
    const SpaceState* state = find_space(record.space);
    if (state == nullptr) continue;
    state->table.fetch_cell(record.hash);
    all[count++] = {&record, &state->table, nullptr};
  }
  const std::span lookups = std::span(all).first(count);
  for (Lookup& lookup : lookups) lookup.item = lookup.table->fetch_item(lookup.record->hash, kHeadBytes);
  for (const auto& [record, table, item] : lookups) {
    if (item == nullptr || item->hash != record->hash) continue;
    record->is_cached = item->loading == 0;
    item->note_awaited();
  }
}

void Cache::warm(std::span<const Expected> records, Expected::Step step) {
  const bool writes_copy = !versions_.snapshots().empty();
  for (const Expected& record : records) {
    const SpaceState* state = find_space(record.space);
    if (state == nullptr) continue;
    const bool changes = record.role != Expected::Role::kReadPage;
    if (step == Expected::Step::kCell) {
      changes && writes_copy ? state->table.fetch_cell_to_write(record.hash) : state->table.fetch_cell(record.hash);
      if (record.role != Expected::Role::kKey) continue;
      recent_changes_.fetch_place_of(record.hash);
      if (locks_.is_open()) locks_.fetch(record.hash);
      continue;
    }
    const Item* item = state->table.fetch_item(record.hash, step == Expected::Step::kHeader ? sizeof(Item) : 0);
    if (step == Expected::Step::kHeader || item == nullptr || item->hash != record.hash) continue;
    const View value = item->value();
    const View wanted = value.substr(std::min<size_t>(record.unread_bytes, value.size()), kValueBytesMax);
    const char* start = record.unread_bytes == 0 ? item->name().data() : wanted.data();
    prefetches_.add(start, wanted.end() - start);
    if (!changes) continue;
    changed_.staying.fetch_place_of(item);
    if (writes_copy && item->loading == 0) queues_[item->queue].fetch_place_of(item);
  }
}

}  // namespace lockstep::cache
