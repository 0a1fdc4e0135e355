#pragma once

#include "common/base/status.h"

namespace lockstep::io {

// A number that stays the same for a directory on one machine, whatever it holds, and that a copy of it does not have.
Result<uint64_t> directory_id(View directory);

}  // namespace lockstep::io
