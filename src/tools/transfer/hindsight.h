// Holds a restore that leaves out operations to the fates that requests had, which the log's fences and notices name.
#pragma once

#include <set>

#include "node/machine/scarcity.h"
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
  // With the rehearsal's copy just before the entry of the first operation that it skips.
  void weigh(const keyspace::Catalog& catalog, const cache::Cache& cache);
  void end_rehearsal() { rehearsal_.reset(); }

  Status verdict() const;  // after the replay: a failure if a write may have fared otherwise than in the cluster

 private:
  Fate fate_of(machine::OperationId operation_id, const Attempt& attempt) const override;
  void visit_calls(machine::OperationId /*operation_id*/,
                   Visitor<void(const machine::ScriptCalls&)> visit) const override {
    visit(calls_);
  }
  void on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) override;
  void doubt(machine::OperationId operation_id, View reason);

  machine::OperationId first_skipped_;
  machine::ScriptCalls calls_;
  std::map<machine::OperationId, machine::Scarcity> scarcities_;
  std::set<Attempt> vague_;  // named by fences
  std::set<feed::Incarnation> vague_origins_;
  std::optional<Rehearsal> rehearsal_;
  uint64_t doubts_ = 0;
  Bytes first_doubt_;
};

}  // namespace lockstep::transfer
