// What a directory is used for, so that one which was named by mistake is not taken for empty.
#pragma once

#include "common/io/disk.h"

namespace lockstep::cli {

enum class Use : uint8_t { kNode, kReplica, kBackup };

// Refuses a directory that has another use, and not this one.
Status check_use(io::Disk& disk, View directory, Use wanted);

}  // namespace lockstep::cli
