#include "node/commands/string_value.h"

#include <algorithm>

namespace lockstep::commands {

Extent clamp_extent(int64_t first, int64_t last, uint64_t size) {
  const auto end = static_cast<int64_t>(size);
  const auto from_start = [&](int64_t index) { return std::max<int64_t>(index < 0 ? end + index : index, 0); };
  first = from_start(first);
  last = std::min(from_start(last), end - 1);
  if (first > last) return {};
  return {static_cast<uint64_t>(first), static_cast<uint64_t>(last - first + 1)};
}

}  // namespace lockstep::commands
