#include "node/storage/store/locator.h"

#include <algorithm>
#include <array>

namespace lockstep::store {

std::span<const Locator::Stretch> Locator::stretches_of(const std::shared_ptr<const Runs>& runs, Space space) {
  if (runs_.owner_before(runs) || runs.owner_before(runs_)) {
    runs_ = runs;
    spaces_.clear();
  }
  for (const auto& [known, stretches] : spaces_) {
    if (known == space) return stretches;
  }
  std::vector<Stretch> stretches;
  for (uint32_t index = 0; index < runs->size(); ++index) {
    const Run& run = *(*runs)[index];
    const std::span<const Run::Part> parts = run.parts_of(space);
    if (parts.empty()) continue;
    const size_t first = parts.data() - run.parts().data();
    stretches.push_back(
        {&run.last_hashes()[first], &run.filters()[first], parts.data(), static_cast<uint32_t>(parts.size()), index});
  }
  if (stretches.empty()) return {};  // a script can make new spaces by the hundred thousand
  return spaces_.emplace_back(space, std::move(stretches)).second;
}

// Each lookup's are newest first.
std::span<const Locator::Probe> Locator::pass_filters(std::span<const Stretch> stretches,
                                                      std::span<const Lookup> lookups) {
  if (probes_.size() < stretches.size() * lookups.size()) probes_.resize(stretches.size() * lookups.size());
  Probe* end = probes_.data();
  for (const Stretch& stretch : stretches) {
    for (uint32_t lookup = 0; lookup < lookups.size(); ++lookup) {
      const uint64_t hash = lookups[lookup].hash;
      const size_t part = count_less({stretch.last_hashes, stretch.count}, hash);
      if (part == stretch.count || hash < stretch.filters[part].first_hash) continue;
      *end = {stretch.filters[part].bloom.word_of(hash), stretch.parts + part, stretch.run, lookup};
      __builtin_prefetch(end++->word);
    }
  }
  std::array<uint64_t, kTogetherMax> bits{};
  std::ranges::transform(lookups, bits.begin(), Bloom::bits_of, &Lookup::hash);
  Probe* passed = probes_.data();
  for (const Probe& probe : std::span(probes_.data(), end)) {  // without a branch, which would be mispredicted
    const bool passes = (bits[probe.lookup] & ~*probe.word) == 0;
    *passed = probe;
    passed += passes ? 1 : 0;
  }
  return {probes_.data(), passed};
}

void Locator::locate(const std::shared_ptr<const Runs>& runs, Space space, std::span<Lookup> lookups) {
  CHECK(lookups.size() <= kTogetherMax);
  const std::span<const Probe> passed = pass_filters(stretches_of(runs, space), lookups);
  for (const Probe& probe : passed) probe.part->segment->prefetch_self();
  for (const Probe& probe : passed) probe.part->segment->prefetch_group(lookups[probe.lookup].hash);
  for (const Probe& probe : passed) probe.part->segment->prefetch_records(lookups[probe.lookup].hash);

  for (Lookup& lookup : lookups) lookup = {.hash = lookup.hash};
  for (const Probe& probe : passed) {
    Lookup& lookup = lookups[probe.lookup];
    const std::optional<Extent> blocks = lookup.location ? std::nullopt : probe.part->segment->blocks_of(lookup.hash);
    if (!blocks) continue;
    prefetch_bytes(probe.part->table, sizeof(Table));
    lookup.location = {probe.part->table, *blocks};
    lookup.older_runs = RunSpan(*runs).subspan(probe.run + 1);
  }
}

bool Locator::may_hold(const std::shared_ptr<const Runs>& runs, Point point) {
  Lookup lookup{.hash = point.hash};
  locate(runs, point.space, {&lookup, 1});
  return lookup.location.has_value();
}

}  // namespace lockstep::store
