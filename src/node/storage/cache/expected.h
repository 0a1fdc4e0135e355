#pragma once

#include "node/storage/store/store.h"

namespace lockstep::cache {

// A record that a logged operation will use: see Cache::warm.
struct Expected {
  enum class Use : uint8_t {
    kLookup,  // only to learn whether it is in memory
    kWrite,   // in a moment
  };

  uint64_t hash = 0;
  store::Space space = 0;
  bool is_cached = false;  // as `warm` found it, judging by the hash alone
};

}  // namespace lockstep::cache
