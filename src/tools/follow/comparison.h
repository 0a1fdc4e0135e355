// Compares a target with a copy whose position it has, in ways that take far less than sending the data.
#pragma once

#include "tools/follow/follower.h"
#include "tools/follow/stale_keys.h"
#include "tools/follow/target.h"

namespace lockstep::follow {

constexpr UnixMs kExpirySlackMs = 1000;  // a standby's nodes expire keys by the log's clock, and not by their own

StaleKeys::Keys keys_of_other_types(Target& target, const Copy& copy, const StaleKeys::Keys& keys);

// How many keys it lacks for certain. It may have expired some by itself, and only a scan of the copy tells how many.
// So in a database of more than `scanned_keys_max`, a lack of keys with deadlines alone is passed over.
int64_t count_missing_keys(Target& target, const Copy& copy, int64_t scanned_keys_max = INT64_MAX);

}  // namespace lockstep::follow
