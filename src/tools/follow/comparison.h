// Compares a target with a copy whose position it has.
#pragma once

#include "tools/follow/follower.h"
#include "tools/follow/stale_keys.h"
#include "tools/follow/target.h"

namespace lockstep::follow {

StaleKeys::Keys keys_of_other_types(Target& target, const Copy& copy, const StaleKeys::Keys& keys);

// How many keys it lacks for certain. It may have expired some by itself, and only a scan of the copy tells how many.
// So in a database of more than `scanned_keys_max`, a lack of keys with deadlines alone is passed over.
int64_t count_missing_keys(Target& target, const Copy& copy, int64_t scanned_keys_max = INT64_MAX);

struct Differences {
  uint64_t changed = 0;
  uint64_t unread = 0;  // the target did not give them
  Bytes first;          // of those changed, or else of the others
};
// Reads each of the copy's keys from the target. Those that are about to expire are passed over.
Differences compare_values(transfer::Errand& errand, Target& target, const Copy& copy);

}  // namespace lockstep::follow
