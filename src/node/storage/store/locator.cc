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
  for (const Probe& probe : passed) probe.part->segment->prefetch_records(lookups[probe.lookup].hash);

  struct Match {
    const Probe* probe = nullptr;
    EliasFano::Range records;
  };
  std::array<Match, kTogetherMax> matches;
  for (const Probe& probe : passed) {
    if (matches[probe.lookup].probe != nullptr) continue;
    const EliasFano::Range records = probe.part->segment->records_like(lookups[probe.lookup].hash);
    if (records.empty()) continue;
    matches[probe.lookup] = {&probe, records};
    probe.part->segment->prefetch_blocks(records.begin);
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    const auto [probe, records] = matches[index];
    lookups[index].location.reset();
    lookups[index].older_runs = RunSpan(*runs).subspan(probe != nullptr ? probe->run + 1 : runs->size());
    if (probe != nullptr) lookups[index].location = {probe->part->table, probe->part->segment->blocks_of(records)};
  }
}

bool Locator::may_hold(const std::shared_ptr<const Runs>& runs, Point point) {
  Lookup lookup{.hash = point.hash};
  locate(runs, point.space, {&lookup, 1});
  return lookup.location.has_value();
}

}  // namespace lockstep::store
