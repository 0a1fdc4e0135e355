// For a store that is not open. These calls block.
#pragma once

#include "node/storage/store/store.h"

namespace lockstep::store {

struct Inspection {
  struct TableFacts {
    Bytes path;
    uint64_t file_bytes = 0;
    uint64_t index_bytes = 0;
    uint64_t values = 0;
    uint64_t erasures = 0;
    Status damage;
  };

  Bytes checkpoint;
  std::vector<std::vector<TableFacts>> runs;  // newest first
};

// Reads every byte, and changes nothing. Fails only if the manifest cannot be read.
Result<Inspection> inspect(io::Disk& disk, View directory);
// Likewise, but it fails unless the store is finished, and all of it is intact.
Status check_whole(io::Disk& disk, View directory);

// Leaves out the damaged tables, which makes the store an unfinished copy that lacks just what they held. With a
// `suspect`, only that table and the oldest other are read, unless both are damaged. Nothing is kept of a damaged
// checkpoint that `is_wrong`, or that has no mark. One in which no damage is found stays as it is.
Status salvage(io::Disk& disk, View directory, std::optional<uint64_t> suspect, bool is_wrong);

}  // namespace lockstep::store
