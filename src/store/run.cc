#include "store/run.h"

#include <algorithm>

namespace lockstep::store {

namespace {

__uint128_t number_of(Point point) { return (static_cast<__uint128_t>(point.space) << 64) | point.hash; }

}  // namespace

Run::Run(Contents contents)
    : contents_{.id = contents.id, .floor = contents.floor, .first_batch = contents.first_batch} {
  std::ranges::sort(contents.dropped);
  for (std::shared_ptr<Table>& table : contents.tables) {
    const size_t parts_before = parts_.size();
    const size_t dropped_before = contents_.dropped.size();
    for (const Segment& segment : table->segments()) {
      const Space space = segment.first().space;
      if (segment.last() < contents.floor) continue;
      if (!std::ranges::binary_search(contents.dropped, space)) {
        parts_.push_back({table.get(), &segment});
        last_points_.push_back(number_of(segment.last()));
      } else if (contents_.dropped.empty() || contents_.dropped.back() != space) {
        contents_.dropped.push_back(space);
      }
    }
    if (parts_.size() == parts_before) {
      contents_.dropped.resize(dropped_before);
      continue;
    }
    data_bytes_ += table->data_bytes();
    index_bytes_ += table->memory_bytes();
    contents_.tables.push_back(std::move(table));
  }
}

std::span<const Run::Part> Run::parts_from(Point point) const {
  // Without branches: hashes are random, so half of them would be mispredicted.
  const __uint128_t wanted = number_of(point);
  size_t first = 0;
  for (size_t count = last_points_.size(); count > 0; count /= 2) {
    first += last_points_[first + (count / 2)] < wanted ? count - (count / 2) : 0;
  }
  return parts().subspan(first);
}

const Run::Part* Run::part_at(Point point) const {
  if (point < floor()) return nullptr;
  const std::span<const Part> rest = parts_from(point);
  return rest.empty() || point < rest.front().segment->first() ? nullptr : rest.data();
}

void Prefetcher::add(Candidates candidates, Point point) {
  for (size_t index = candidates.runs.size(); index-- > 0 && lookups_.size() < lookups_.capacity();) {
    if (!candidates.has(index)) continue;
    const std::span<const Run::Part> parts = candidates.runs[index]->parts_from(point);
    if (parts.empty()) continue;
    const Segment* segment = parts.front().segment;
    index + 1 == candidates.runs.size() ? segment->prefetch_self() : __builtin_prefetch(segment);
    lookups_.push_back({segment, point.hash});
  }
}

void Prefetcher::finish() const {
  for (const auto& [segment, hash] : lookups_) {
    if (hash >= segment->first().hash && hash <= segment->last().hash) segment->prefetch(hash);
  }
}

// Oldest first, since that is where most keys are.
bool may_hold(Candidates candidates, Point point) {
  for (size_t index = candidates.runs.size(); index-- > 0;) {
    const Run::Part* part = candidates.has(index) ? candidates.runs[index]->part_at(point) : nullptr;
    if (part != nullptr && part->segment->may_hold(point.hash)) return true;
  }
  return false;
}

std::optional<Location> locate(Candidates& candidates, Point point) {
  while (!candidates.runs.empty()) {
    const Run::Part* part = candidates.has(0) ? candidates.runs.front()->part_at(point) : nullptr;
    candidates = {candidates.runs.subspan(1), candidates.ruled_out >> 1};
    if (part == nullptr) continue;
    if (const std::optional<Extent> blocks = part->segment->locate(point.hash)) return Location{part->table, *blocks};
  }
  return std::nullopt;
}

}  // namespace lockstep::store
