// Finds the servers to work on, as a client library would.
#pragma once

#include "tools/bench/connection.h"

namespace lockstep::bench {

// If the target's endpoints are sentinels, the servers that they name for `masters`. If they are in cluster mode, the
// master of the first slot. Otherwise the endpoints themselves.
Result<std::vector<Bytes>> discover_servers(Target target, const std::vector<Bytes>& masters);

}  // namespace lockstep::bench
