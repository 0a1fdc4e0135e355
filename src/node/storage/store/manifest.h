// The file that says which tables make up the last checkpoint. Replacing it is the store's only atomic step.
// These calls block.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

struct Manifest {
  struct RunEntry {
    Point floor;
    std::vector<Space> dropped;
    std::vector<TableId> tables;
  };

  std::vector<RunEntry> runs;  // newest first
  Bytes checkpoint;

  static Manifest of(RunSpan runs, View checkpoint);
  Bytes encode() const;
  static Result<Manifest> decode(View bytes);
};

Result<Manifest> load_manifest(io::Disk& disk, View directory);  // NotFound only if there is no store at all
Status save_manifest(io::Disk& disk, View directory, const Manifest& manifest);  // its tables are synced already
Result<Runs> open_runs(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open = {});

// Removes the tables that the manifest on disk, which this must be, does not name, except those that are open.
Status remove_strays(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open = {});

}  // namespace lockstep::store
