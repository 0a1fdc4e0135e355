#include "sim/chaos.h"

#include <array>

#include "common/base/hash.h"

namespace lockstep::sim {

Chaos::Path& Chaos::find(View path) {
  constexpr std::array kChances{0.0, 0.0, 0.0, 0.01, 0.05, 0.25};
  const auto known = paths_.find(path);
  if (known != paths_.end()) return known->second;
  return paths_[Bytes(path)] = {.drawn = kChances.at(hash64(path, seed_) % kChances.size())};
}

bool Chaos::sometimes(View path) {
  const Path& found = find(path);
  return rng_.chance(found.forced.value_or(enabled_ ? found.drawn : 0));
}

}  // namespace lockstep::sim
