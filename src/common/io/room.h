#pragma once

#include "common/base/status.h"

namespace lockstep::io {

// How many bytes the files directly in this directory may come to: what they take, and what its file system has free.
Result<uint64_t> room_for(View directory);

}  // namespace lockstep::io
