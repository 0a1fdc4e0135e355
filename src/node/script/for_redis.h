// Redis has no global `server`, and refuses a whole file if a library in it meets that name as it loads.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::script {

// A library's source as it is, unless its code has a variable of that name. That is then renamed to `redis`, if both
// names are surely the globals. Otherwise a definition comes before the code, on the same line.
Bytes source_for_redis(View source);

}  // namespace lockstep::script
