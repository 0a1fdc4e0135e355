// Holds a restore that leaves out operations to the fates that requests had, which the log's fences and notices name.
#pragma once

#include <set>

#include "tools/transfer/archive.h"

namespace lockstep::transfer {

class Hindsight final : public machine::Precedent {
 public:
  // Reads the backup's whole log, and throws unless that has each of the operations.
  Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped);

  // Older releases log no notices, and a fence of 0.3.0 may name a request that ran. To tell, the log must first be
  // replayed as the cluster applied it.
  struct Rehearsal {
    Position to = 0;
    std::set<machine::OperationId> skipped;  // those that no node is known to have run
  };
  const std::optional<Rehearsal>& rehearsal() const { return rehearsal_; }  // while it is due, a replay is taken for it
  void end_rehearsal() { rehearsal_.reset(); }

  Status verdict() const;  // after the replay: a failure if a write may have fared otherwise than in the cluster

 private:
  Fate fate_of(machine::OperationId operation_id, const Attempt& attempt) const override;
  bool follows_script_flush(machine::OperationId operation_id) const override;
  void on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) override;
  void doubt(machine::OperationId operation_id, View reason);

  machine::OperationId first_skipped_;
  std::optional<machine::OperationId> first_script_flush_;  // of those skipped
  std::set<Attempt> fenced_;
  std::set<Attempt> vague_;  // of those
  std::set<keyspace::Version> turned_down_;
  std::set<feed::Incarnation> vague_origins_;
  std::optional<Rehearsal> rehearsal_;
  uint64_t doubts_ = 0;
  Bytes first_doubt_;
};

}  // namespace lockstep::transfer
