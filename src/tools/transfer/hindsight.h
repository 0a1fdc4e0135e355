// Holds a restore that leaves out operations to the bounces that the cluster had, which the fences in its log name.
#pragma once

#include <set>

#include "tools/transfer/archive.h"

namespace lockstep::transfer {

class Hindsight final : public machine::Precedent {
 public:
  // Reads the backup's whole log, and throws unless that has each of the operations.
  Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped);

  Status verdict() const;  // after the replay: a failure if a write may have fared otherwise than in the cluster

 private:
  Fate fate_of(machine::OperationId operation_id, const Attempt& attempt, uint32_t behaviour) const override;
  void on_outcome(machine::OperationId operation_id, Fate fate, const machine::Outcome& outcome) override;

  std::set<machine::OperationId> skipped_;
  machine::OperationId first_skipped_;
  std::set<Attempt> fenced_;
  uint64_t doubts_ = 0;
  Bytes first_doubt_;
};

}  // namespace lockstep::transfer
