#pragma once

#include "node/storage/store/store.h"

namespace lockstep::cache {

// A record that is about to be used: see Cache::warm.
struct Expected {
  enum class Use : uint8_t { kLookup, kRead, kWrite };
  enum class State : uint8_t { kCold, kLoading, kCached };

  uint64_t hash = 0;
  store::Space space = 0;
  Use use = Use::kRead;
  State state = State::kCold;  // as `warm` found it, judging by the hash alone
};

}  // namespace lockstep::cache
