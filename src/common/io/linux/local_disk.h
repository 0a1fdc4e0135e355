// The real disk.
#pragma once

#include "common/io/disk.h"
#include "common/io/linux/async_reader.h"

namespace lockstep::io {

std::unique_ptr<Disk> make_local_disk(AsyncReader& reader);

}  // namespace lockstep::io
