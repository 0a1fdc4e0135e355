// How far `changes` has printed in each history.
//
// A log that an operator has rebuilt, recovered or restored uses positions again, and a skip changes what the writes
// behind it do. So a position alone does not say which writes a consumer has had. These marks do. Each is the name of
// an empty file in the follower's directory.
#pragma once

#include "log/raft/types.h"
#include "node/machine/skip/first_run.h"
#include "tools/transfer/errand.h"

namespace lockstep::follow {

class Printed {
 public:
  Printed(io::Disk& disk, Bytes directory) : disk_(disk), directory_(std::move(directory)) {}

  // The position of the first of the `rebuilds` that a consumer at `from` may not know of. The directory has a copy of
  // the log's present history as of `copied`.
  std::optional<Position> unknown_rebuild(Position from, Position copied, std::span<const raft::Stamp> rebuilds) const;
  // The first of the operations that are now `skipped` whose effect a consumer at `from` may have had.
  std::optional<machine::OperationId> unknown_skip(Position from, const std::set<machine::OperationId>& skipped) const;
  // The directory of another cluster for which `from` may have been printed: one that has got so far while this one
  // has not, or that is of the same `ancestry`.
  std::optional<Bytes> other_cluster(Position from, uint32_t ancestry) const;

  struct Mark {
    uint32_t epoch = 0;
    Position reached = 0;
    machine::OperationId last_skip;  // up to there
    uint32_t ancestry = 0;           // see Follower
    bool operator==(const Mark&) const = default;
  };
  void reach(const Mark& mark);  // before its lines are printed

 private:
  std::vector<Mark> marks() const;
  Bytes path_of(const Mark& mark) const;

  io::Disk& disk_;
  Bytes directory_;
  std::optional<Mark> own_;
};

}  // namespace lockstep::follow
