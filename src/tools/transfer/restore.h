// From a backup to the directory of a data node, on which a new cluster is then formed. Or to some of its keys, or to
// a list of the writes that changed them.
#pragma once

#include "node/machine/apply/applier.h"
#include "tools/transfer/errand.h"

namespace lockstep::transfer {

struct RestoreOptions {
  Bytes backup;
  // Each is optional. Without a directory, the data is kept beside the file meanwhile, or else in `scratch_directory`.
  Bytes directory;
  Bytes rdb_path;
  Bytes scratch_directory;
  std::vector<Bytes> matched;  // patterns of the keys for the file
  std::vector<Bytes> sought;   // and of those whose writes are listed
  uint64_t memory_bytes = 256 * kMiB;
  std::set<machine::OperationId> skipped;
  // At most one; with none, all of the backup.
  std::optional<Position> position;
  std::optional<UnixMs> time;
  std::optional<machine::OperationId> before;
};

// To learn what became of later writes, a restore first runs what it is to skip. Unless the log shows that a node
// survived that, it may crash or hang.
class Guard {
 public:
  virtual ~Guard() = default;
  virtual void set_at_risk(
      std::optional<machine::OperationId> cause) = 0;  // meanwhile the directory holds only `store`
  virtual void set_timed(bool timed) = 0;              // for the entry of such an operation
};

// With no guard it runs no such operation.
// Returns a failure if the directory is finished, but what was skipped has cost other writes their effect, or may have.
Status run_restore(Errand& errand, const RestoreOptions& options, Guard* guard);

// What a restored directory says of the log that has to be formed above it.
struct Restored {
  static Result<Restored> read(io::Disk& disk, View directory);

  ClusterId cluster = 0;  // from which that log's id is made (log/feed/lineage.h)
  Position position = 0;
  UnixMs time = 0;
  FIELDS(cluster, position, time)
};

}  // namespace lockstep::transfer
