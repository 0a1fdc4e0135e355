#include "node/storage/store/run.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace lockstep::store {

namespace {

__uint128_t number_of(Point point) { return (static_cast<__uint128_t>(point.space) << 64) | point.hash; }

}  // namespace

Run::Run(Contents contents) : contents_{.id = contents.id, .floor = contents.floor, .interval = contents.interval} {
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

void prefetch(RunSpan runs, Point point) {
  for (const auto& run : std::views::reverse(runs)) {
    if (const Run::Part* part = run->part_at(point)) part->segment->prefetch(point.hash);
  }
}

bool may_hold(RunSpan runs, Point point) {
  // Oldest first, since that is where most keys are.
  return std::any_of(runs.rbegin(), runs.rend(), [&](const auto& run) {
    const Run::Part* part = run->part_at(point);
    return part != nullptr && part->segment->may_hold(point.hash);
  });
}

void pass_filters(RunSpan runs, std::span<Lookup> lookups) {
  constexpr size_t kRunsTogether = 32;
  CHECK(lookups.size() <= Lookup::kTogetherMax);
  const RunSpan newest = runs.first(std::min(runs.size(), kRunsTogether));
  // Null where the point is not in the run. Each loop uses what the one before began to load.
  std::array<const Segment*, kRunsTogether * Lookup::kTogetherMax> all;  // NOLINT(*-member-init)
  const auto segment_of = [&](size_t run, size_t lookup) -> const Segment*& {
    return all[run * lookups.size() + lookup];
  };
  for (const auto& run : newest) run->prefetch();
  for (const auto& run : newest) run->prefetch_parts();
  for (size_t run = 0; run < newest.size(); ++run) {
    for (size_t lookup = 0; lookup < lookups.size(); ++lookup) {
      const Point point = lookups[lookup].point;
      const std::span<const Run::Part> rest = newest[run]->parts_from(point);
      segment_of(run, lookup) = rest.empty() || point < newest[run]->floor() ? nullptr : rest.front().segment;
      __builtin_prefetch(segment_of(run, lookup));
    }
  }
  for (size_t run = 0; run < newest.size(); ++run) {
    for (size_t lookup = 0; lookup < lookups.size(); ++lookup) {
      const Segment*& segment = segment_of(run, lookup);
      if (segment != nullptr && lookups[lookup].point < segment->first()) segment = nullptr;
      if (segment != nullptr) segment->prefetch_filter(lookups[lookup].point.hash);
    }
  }
  for (size_t lookup = 0; lookup < lookups.size(); ++lookup) {
    const auto passes = [&](const Segment* segment) {
      return segment != nullptr && segment->passes_filter(lookups[lookup].point.hash);
    };
    size_t run = 0;
    while (run < newest.size() && !passes(segment_of(run, lookup))) ++run;
    lookups[lookup].runs = runs.subspan(run);
    if (run < newest.size()) segment_of(run, lookup)->prefetch_self();
  }
  for (size_t lookup = 0; lookup < lookups.size(); ++lookup) {
    const size_t run = runs.size() - lookups[lookup].runs.size();
    if (run < newest.size()) segment_of(run, lookup)->prefetch_lists(lookups[lookup].point.hash);
  }
}

std::optional<Location> locate(RunSpan& runs, Point point) {
  while (!runs.empty()) {
    const Run::Part* part = runs.front()->part_at(point);
    runs = runs.subspan(1);
    if (part == nullptr) continue;
    if (const std::optional<Extent> blocks = part->segment->locate(point.hash)) return Location{part->table, *blocks};
  }
  return std::nullopt;
}

}  // namespace lockstep::store
