#include "node/storage/cache/space_table.h"

namespace lockstep::cache {
namespace {

constexpr size_t kSpacesKept = 256;

}  // namespace

SpaceTable::SpaceTable(Epochs& epochs, KeyLocks& locks, const SpaceSizes& sizes) : epochs_(epochs), locks_(locks) {
  for (const auto& [id, size] : sizes) total_.add(find_or_make(id).size = size);
}

SpaceState* SpaceTable::look_up(Space id) const {
  if (const auto found = live_.find(id); found != live_.end()) return found->second.get();
  const auto found = dropped_.find(id);
  return found == dropped_.end() ? nullptr : found->second.get();
}

SpaceState& SpaceTable::make(Space id) {
  ordered_ = std::vector<Entry>();
  locks_.begin_generation();
  return *(live_[id] = std::make_unique<SpaceState>(epochs_, index_bytes_));
}

void SpaceTable::drop(Space id) {
  locks_.begin_generation();
  total_.subtract(find_or_make(id).size);
  if (auto node = live_.extract(id)) dropped_.insert(std::move(node));
  ordered_ = std::vector<Entry>();
  if (live_.capacity() > kSpacesKept + (8 * live_.size())) live_.rehash(0);
}

void SpaceTable::forget(Space id) {
  auto node = dropped_.extract(id);
  recent_ = {};
  epochs_.retire(node.mapped().release());
}

std::span<const SpaceTable::Entry> SpaceTable::ordered() {
  if (!ordered_.empty()) return ordered_;
  for (const auto& [id, state] : live_) ordered_.push_back({id, state.get()});
  std::ranges::sort(ordered_, {}, &Entry::id);
  return ordered_;
}

SpaceSizes SpaceTable::sizes() const {
  SpaceSizes sizes;
  for (const auto& [id, state] : live_) {
    if (state->size.records > 0) sizes[id] = state->size;
  }
  return sizes;
}

uint64_t SpaceTable::cold_records() const {
  uint64_t records = 0;
  for (const auto& [id, state] : live_) records += state->size.records - state->cached_records;
  return records;
}

}  // namespace lockstep::cache
