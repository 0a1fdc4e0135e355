#pragma once

#include "node/storage/store/store.h"

namespace lockstep::cache {

// A record that a logged operation will use: see Cache::look_up and Cache::warm.
struct Expected {
  enum class Role : uint8_t { kKey, kChangedPage, kReadPage };
  // What is brought into the processor's cache. Each step reads what the one before has asked for.
  enum class Step : uint8_t { kCell, kHeader, kRest };

  uint64_t hash = 0;
  store::Space space = 0;
  Role role = Role::kKey;
  bool is_cached = false;     // as `look_up` found it, judging by the hash alone
  uint16_t unread_bytes = 0;  // at the start of its value
};

}  // namespace lockstep::cache
