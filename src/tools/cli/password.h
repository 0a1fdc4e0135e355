#pragma once

#include "common/base/status.h"
#include "common/io/disk.h"

namespace lockstep::cli {

// What `user` logs in with, from a file like a node's: that user's first password, or one that stands alone on its
// line. None if the path is empty.
Result<Bytes> read_password(View path, View user);
Result<Bytes> read_password(io::Disk& disk, View path, View user);

}  // namespace lockstep::cli
