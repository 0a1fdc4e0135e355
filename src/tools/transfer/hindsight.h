// Holds a restore that leaves out operations to the fates that requests had.
//
// It learns them in a *rehearsal*, which applies the log as the cluster did. Behind an operation that the rehearsal
// cannot run, or that old nodes may have skipped without a word, it goes by the log's fences and notices instead.
#pragma once

#include <set>

#include "node/machine/skip/skip_agreement.h"
#include "tools/transfer/archive.h"
#include "tools/transfer/fates.h"

namespace lockstep::transfer {

class Hindsight final : public machine::FirstRun {
 public:
  // Reads the backup's whole log, and throws unless that has each of the operations. `dares`: the rehearsal also runs
  // those that no node is known to have survived.
  Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped, bool dares);

  struct Rehearsal {
    Position to = UINT64_MAX;
    std::set<machine::OperationId> skipped;
    std::set<Position> dared;  // the entries of those that it runs unproven
  };
  const std::optional<Rehearsal>& rehearsal() const { return rehearsal_; }  // while it is due, a replay is taken for it
  void begin_rehearsal(io::Disk& disk, View directory) {
    fates_.open(disk, directory);
    times_.open(disk, directory);
  }
  void end_rehearsal();

  void check() const {
    must(fates_.status());
    must(times_.status());
  }
  Status verdict() const;  // after the replay: a failure if a write may have fared otherwise than in the cluster

 private:
  struct Evidence;

  Evidence examine(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped);
  Fate fate_of(machine::OperationId operation_id, const Attempt& attempt) const override;
  machine::Rerun rerun_of(machine::OperationId operation_id, keyspace::Version version,
                          const machine::Request& request) const override;
  void visit_calls(machine::OperationId /*operation_id*/,
                   Visitor<void(const machine::ScriptCalls&)> visit) const override {
    visit(calls_);
  }
  bool wants_no_effects(machine::OperationId operation_id) const override { return is_known(operation_id); }
  void on_left_out(machine::OperationId operation_id, const Attempt& attempt, Fate fate) override {
    if (rehearsal_ && is_known(operation_id)) fates_.add({attempt.version, fate});
  }
  void on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) override;
  void before_apply(machine::OperationId operation_id, keyspace::Version version, keyspace::ToldTime& told) override;
  bool is_known(machine::OperationId id) const { return first_skipped_ <= id && id < first_unsure_; }
  const FirstRun& nodes() const { return *nodes_; }
  void check_effect(machine::OperationId operation_id, const machine::Outcome& outcome);

  machine::OperationId first_skipped_;
  machine::OperationId first_unsure_{UINT64_MAX};  // that the rehearsal skips, though the nodes may have run it
  std::optional<machine::SkipAgreement> nodes_;    // what they went by, where they skipped
  mutable Fates fates_;
  Fates times_;  // what TIME had last told before each operation, where that is not as before the last
  keyspace::ToldTime told_;
  keyspace::Version turn_ = 0;
  machine::ScriptCalls calls_;
  std::set<Attempt> vague_;  // named by fences
  std::set<feed::Incarnation> vague_origins_;
  std::optional<Rehearsal> rehearsal_;
  std::set<machine::OperationId> skipped_;
  uint64_t undone_ = 0;  // requests with a write that does something else on the other data
  std::vector<machine::OperationId> first_undone_;
  uint64_t guessed_ = 0;  // requests behind `first_unsure_`
};

}  // namespace lockstep::transfer
