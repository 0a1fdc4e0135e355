// How far `changes` has printed in each epoch of the log.
//
// A log that an operator has rebuilt or recovered uses positions again, so a position alone does not say which writes a
// consumer has had. These marks do. Each is the name of an empty file in the follower's directory.
#pragma once

#include "log/raft/types.h"
#include "tools/transfer/errand.h"

namespace lockstep::follow {

class Printed {
 public:
  Printed(io::Disk& disk, Bytes directory) : disk_(disk), directory_(std::move(directory)) {}

  // The position of the first of the `rebuilds` that a consumer at `from` may not know of. The directory has a copy of
  // the log's present history as of `copied`.
  std::optional<Position> unknown_rebuild(Position from, Position copied, std::span<const raft::Stamp> rebuilds) const;
  // Whether only another cluster's feed has got so far in this directory. A restored cluster uses positions again too.
  bool is_of_another_cluster(Position from) const;
  void reach(raft::Stamp stamp);  // before its lines are printed

 private:
  using Mark = std::pair<uint32_t, Position>;  // an epoch, and how far

  std::vector<Mark> marks() const;
  Bytes path_of(Mark mark) const;

  io::Disk& disk_;
  Bytes directory_;
  std::optional<Mark> own_;
};

}  // namespace lockstep::follow
