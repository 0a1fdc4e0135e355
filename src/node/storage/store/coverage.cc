#include "node/storage/store/coverage.h"

#include <utility>

namespace lockstep::store {

Since Coverage::at(Point point) const {
  const auto after = later_.upper_bound(point);
  return after == later_.begin() ? first_ : std::prev(after)->second;
}

std::vector<Coverage::Stretch> Coverage::within(const Range& range) const {
  std::vector<Stretch> stretches{{range, at(range.from)}};
  for (auto next = later_.upper_bound(range.from); next != later_.end() && range.holds(next->first); ++next) {
    stretches.back().range.until = next->first;
    stretches.push_back({{next->first, range.until}, next->second});
  }
  return stretches;
}

void Coverage::set(const Range& range, Since since) {
  if (range.until) later_.emplace(*range.until, at(*range.until));
  std::erase_if(later_, [&](const auto& start) { return range.holds(start.first); });
  (range.from == Point() ? first_ : later_[range.from]) = since;
  Since before = first_;
  std::erase_if(later_, [&](const auto& start) { return std::exchange(before, start.second) == start.second; });
}

}  // namespace lockstep::store
