#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace lockstep::streams {

struct Id {
  uint64_t ms = 0;
  uint64_t sequence = 0;

  auto operator<=>(const Id&) const = default;
  // None past either end.
  std::optional<Id> next() const {
    if (sequence != UINT64_MAX) return Id{ms, sequence + 1};
    return ms == UINT64_MAX ? std::nullopt : std::optional(Id{ms + 1, 0});
  }
  std::optional<Id> previous() const {
    if (sequence != 0) return Id{ms, sequence - 1};
    return ms == 0 ? std::nullopt : std::optional(Id{ms - 1, UINT64_MAX});
  }
};

constexpr Id kLeastId{};
constexpr Id kGreatestId{UINT64_MAX, UINT64_MAX};

// Both ends included.
struct Interval {
  Id first = kLeastId;
  Id last = kGreatestId;
};

}  // namespace lockstep::streams
