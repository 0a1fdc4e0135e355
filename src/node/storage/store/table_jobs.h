// The two ways in which an open store makes tables. Both block.
#pragma once

#include "node/storage/store/cursor.h"
#include "node/storage/store/read_ahead.h"
#include "node/storage/store/table_writer.h"

namespace lockstep::store {

uint64_t plain_bytes(const Batch& batch);  // a bound on what it takes on disk

// `older` is what the batch will lie on top of.
Result<Tables> write_batch(TableFactory& factory, const Batch& batch, const Runs& older, uint64_t table_bytes);

// The stretch of a merge that makes one table, in steps so that it can be paced.
class MergeLeg {
 public:
  // `output_bytes` is about what the merge has yet to write. `ahead` is the last leg's, or null.
  MergeLeg(TableFactory& factory, Runs inputs, Depth depth, uint64_t table_bytes, uint64_t output_bytes,
           std::unique_ptr<ReadAhead> ahead);

  // Reads about this much. With `older`, which is what lies below the inputs now, an erasure that hides nothing there
  // is left out. DataLoss: an input is damaged. Any other failure is the output's.
  Status step(uint64_t bytes, std::optional<RunSpan> older);

  uint64_t bytes_read() const { return cursor_.bytes_read(); }
  bool finished() const { return finished_; }
  const std::shared_ptr<Table>& table() const { return table_; }         // null if no record was left
  std::optional<Point> rest() const { return rest_; }                    // where the next leg starts, if there is one
  std::unique_ptr<ReadAhead> take_ahead() { return std::move(ahead_); }  // which ends it

 private:
  Status finish(std::optional<Point> rest);

  Runs inputs_;
  uint64_t table_bytes_;
  std::unique_ptr<ReadAhead> ahead_;
  MergedCursor cursor_;
  TableWriter writer_;
  std::optional<Point> previous_;
  bool finished_ = false;
  std::shared_ptr<Table> table_;
  std::optional<Point> rest_;
};

}  // namespace lockstep::store
