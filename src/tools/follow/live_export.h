// Keeps another server equal to the cluster.
#pragma once

#include "tools/follow/follower.h"
#include "tools/transfer/uploader.h"

namespace lockstep::follow {

// Copies the data into an empty server, or goes on where an earlier run stopped, and then repeats each write's effect
// there. At a signal it brings the server up to that moment, and returns.
void run_live_export(transfer::Origin origin, const Options& options, const transfer::Destination& destination);

}  // namespace lockstep::follow
