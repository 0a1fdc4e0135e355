#pragma once

#include "common/base/status.h"

namespace lockstep::cli {

// What `user` logs in with, from a file like a node's: that user's first password, or one that stands alone on its
// line. None if the path is empty.
Result<Bytes> read_password(View path, View user);

}  // namespace lockstep::cli
