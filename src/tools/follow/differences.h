// Compares every value of a copy with that in a target which has the same position.
#pragma once

#include "tools/follow/follower.h"
#include "tools/follow/target.h"

namespace lockstep::follow {

struct Differences {
  uint64_t changed = 0;
  uint64_t unread = 0;  // the target did not give them
  Bytes first;          // of those changed, or else of the others
};

// Keys and fields that are about to expire are passed over.
Differences compare_values(transfer::Errand& errand, Target& target, const Copy& copy);

}  // namespace lockstep::follow
