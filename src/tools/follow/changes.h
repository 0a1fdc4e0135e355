// The effect of each write as a line of JSON.
#pragma once

#include "tools/follow/follower.h"

namespace lockstep::follow {

// Prints those past `from`, or past the present, until a signal.
void run_changes(transfer::Origin origin, const Options& options, std::optional<Position> from);

}  // namespace lockstep::follow
