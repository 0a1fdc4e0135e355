// Keeps the effects of large writes in files until they have been passed on.
#pragma once

#include "common/io/disk.h"
#include "node/data/keyspace/effects.h"

namespace lockstep::follow {

// The result fails the errand if the commands could not be written or read. Their file goes with its last copy.
keyspace::Effects::Load shelve(io::Disk& disk, const Bytes& directory, uint64_t number,
                               std::span<const keyspace::Effects::Command> commands);

}  // namespace lockstep::follow
