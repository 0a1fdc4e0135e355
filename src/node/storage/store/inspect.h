// For a store that is not open. These calls block, and read every byte of it.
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

// Changes nothing. Fails only if the manifest cannot be read.
Result<Inspection> inspect(io::Disk& disk, View directory);

// Makes a damaged store open again by leaving out the damaged tables, and gives it these checkpoint bytes. Records may
// then be missing or old, so it serves only as the start of a repair by difference.
Status salvage(io::Disk& disk, View directory, View checkpoint);

}  // namespace lockstep::store
