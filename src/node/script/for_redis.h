// Redis has no global `server`, and refuses a whole file if a library in it meets that name as it loads.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::script {

// A library's source, with `redis` for each use of the global `server`. Where it could look that name up as it runs,
// through `_G`, `load` or `loadstring`, it gets stand-ins for those which know it. Its lines keep their numbers, and it
// needs no more locals or upvalues than before.
Bytes source_for_redis(View source);

}  // namespace lockstep::script
