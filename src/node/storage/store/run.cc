#include "node/storage/store/run.h"

#include <algorithm>

namespace lockstep::store {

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
        last_hashes_.push_back(segment.last().hash);
        filters_.push_back({std::max(segment.first(), contents.floor).hash, segment.filter()});
        if (spaces_.empty() || spaces_.back() != space) {
          spaces_.push_back(space);
          space_starts_.emplace_back();
        }
        space_starts_.back() = parts_.size();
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
  const size_t index = count_less(spaces_, point.space);
  const size_t first = space_starts_[index];
  if (index == spaces_.size() || spaces_[index] != point.space) return parts().subspan(first);
  return parts().subspan(first + count_less(last_hashes().first(space_starts_[index + 1]).subspan(first), point.hash));
}

std::span<const Run::Part> Run::parts_of(Space space) const {
  const size_t index = count_less(spaces_, space);
  if (index == spaces_.size() || spaces_[index] != space) return {};
  return parts().first(space_starts_[index + 1]).subspan(space_starts_[index]);
}

const Run::Part* Run::part_at(Point point) const {
  if (point < floor()) return nullptr;
  const std::span<const Part> rest = parts_from(point);
  return rest.empty() || point < rest.front().segment->first() ? nullptr : rest.data();
}

bool may_hold(RunSpan runs, Point point) {
  // Oldest first, since that is where most keys are.
  return std::any_of(runs.rbegin(), runs.rend(), [&](const auto& run) {
    const Run::Part* part = run->part_at(point);
    return part != nullptr && part->segment->may_hold(point.hash);
  });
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
