// Using a record is a chain of processor cache misses, each waiting for the one before: its cell, the
// item's header, and then its value and whatever a write updates. Taking many records through each step in turn lets
// their misses overlap.
#include "node/storage/cache/cache.h"

namespace lockstep::cache {
namespace {

constexpr size_t kTogether = 32;
constexpr size_t kHeadBytes = 96;            // a header and a usual name
constexpr size_t kValueBytesMax = 2 * kKiB;  // further on, the processor sees the pattern by itself

}  // namespace

void Cache::warm(std::span<Expected> records, Expected::Use use) {
  for (; records.size() > kTogether; records = records.subspan(kTogether)) warm(records.first(kTogether), use);
  struct Lookup {
    Expected* record;
    const HashIndex* table;
    Item* item;
  };
  std::array<Lookup, kTogether> all;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const bool copies = use == Expected::Use::kWrite && !versions_.snapshots().empty();
  size_t count = 0;
  const SpaceState* state = nullptr;
  for (Expected& record : records) {
    if (state == nullptr || record.space != all[count - 1].record->space) state = spaces_.find(record.space);
    record.is_cached = false;
    if (state == nullptr) continue;
    copies ? state->table.fetch_cell_to_write(record.hash) : state->table.fetch_cell(record.hash);
    if (use == Expected::Use::kWrite) {
      recent_changes_.fetch_place_of(record.hash);
      if (locks_.is_open()) locks_.fetch(record.hash);
    }
    all[count++] = {&record, &state->table, nullptr};
  }
  const std::span lookups = std::span(all).first(count);
  for (Lookup& lookup : lookups) lookup.item = lookup.table->fetch_item(lookup.record->hash, kHeadBytes);
  for (const auto& [record, table, item] : lookups) {
    if (item == nullptr || item->hash != record->hash) continue;
    record->is_cached = item->loading == 0;
    if (use == Expected::Use::kLookup) {
      item->note_awaited();
      continue;
    }
    item->fetch(sizeof(Item) + item->name_bytes + std::min<size_t>(item->value_bytes, kValueBytesMax));
    changed_.staying.fetch_place_of(item);
    if (copies && item->loading == 0) queues_.fetch_place_of(item);
  }
}

}  // namespace lockstep::cache
