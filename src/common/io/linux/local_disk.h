// The real disk.
#pragma once

#include "common/io/disk.h"

namespace lockstep::io {

std::unique_ptr<Disk> make_local_disk(bool io_uring);  // see SystemOptions

}  // namespace lockstep::io
