// The file that says which tables make up the last checkpoint. Replacing it is the store's only atomic step.
// These calls block.
#pragma once

#include <set>

#include "node/storage/store/coverage.h"
#include "node/storage/store/run.h"

namespace lockstep::store {

// False for the checkpoint bytes of a new store too.
inline bool is_whole(View checkpoint) { return !checkpoint.empty() && checkpoint != kUnfinished; }

struct Manifest {
  struct RunEntry {
    Point floor;
    std::vector<Space> dropped;
    std::vector<TableId> tables;
    Interval interval;
  };

  std::vector<RunEntry> runs;  // newest first
  Bytes checkpoint;
  // Without a mark none of the following is saved, and the manifest has format 1.
  History history;
  std::set<Space> spaces;            // at least those that have records in force
  std::optional<Coverage> coverage;  // of an unfinished copy

  static Manifest of(RunSpan runs, View checkpoint, const History& history);
  std::set<uint64_t> table_numbers() const;
  void make_unfinished();
  Bytes encode() const;
  static Result<Manifest> decode(View bytes);
};

Result<Manifest> load_manifest(io::Disk& disk, View directory);  // NotFound only if there is no store at all
Result<Manifest> load_or_create_manifest(io::Disk& disk, View directory);
Status save_manifest(io::Disk& disk, View directory, const Manifest& manifest);  // its tables are synced already
Result<Runs> open_runs(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open = {});

// Removes the tables that the manifest on disk, which this must be, does not name, except those that are open.
Status remove_strays(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open = {});

}  // namespace lockstep::store
