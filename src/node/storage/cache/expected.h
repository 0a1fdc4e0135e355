#pragma once

#include "node/storage/store/store.h"

namespace lockstep::cache {

// A record that is about to be used: see Cache::warm.
struct Expected {
  enum class Use : uint8_t {
    kLookup,  // by a scout. A record that it finds is then likely to stay until its write
    kWrite,   // in a moment
  };
  enum class State : uint8_t { kCold, kLoading, kCached };

  uint64_t hash = 0;
  store::Space space = 0;
  Use use = Use::kWrite;
  State state = State::kCold;  // as `warm` found it, judging by the hash alone
};

}  // namespace lockstep::cache
