#pragma once

#include "common/base/status.h"

namespace lockstep::io {

// How many bytes the files directly in this directory may come to: what they take, and what its file system has free.
Result<uint64_t> room_for(View directory);

// The size of the directory's file system, less the blocks that it keeps for root.
Result<uint64_t> file_system_bytes(View directory);

// The least memory limit of this process's cgroups. The kernel rounds a limit down to pages, so this rounds it up.
uint64_t memory_limit_bytes();

}  // namespace lockstep::io
