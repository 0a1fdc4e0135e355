// What the commands that every port has say on the Sentinel port.
#pragma once

#include "node/server/routes.h"

namespace lockstep::server {

Bytes sentinel_info(const Call& call);  // the lines of that section of INFO

}  // namespace lockstep::server
