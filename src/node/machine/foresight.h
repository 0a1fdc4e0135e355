// Holds a node that skips an operation to the bounces that others had, should any have got past it.
//
// The log does not say whether one did. So each process *announces* what it skips, and the operation's *horizon* is the
// first position at which every member has. Up to there a request bounces if a fence names it, and otherwise runs.
// That takes reading ahead, and no node goes past the operation before the horizon is in the log.
#pragma once

#include <set>

#include "node/machine/checkpoint.h"
#include "node/machine/precedent.h"

namespace lockstep::machine {

class Foresight final : public Precedent {
 public:
  static Status check(const Checkpoint& state, const std::set<OperationId>& skipped);  // fails if the copy has run one
  static bool is_needed(const Checkpoint& state, const std::set<OperationId>& skipped);
  static Bytes announcement_of(OperationId skipped);  // the detail of a place, which every release ignores

  Foresight(const Checkpoint& state, const std::set<OperationId>& skipped);  // `state` is the applier's

  // Ignores an entry that it has had. `own` is this process.
  void read(const feed::Entry& entry, feed::Incarnation own);
  bool is_reading() const { return reading_; }
  bool admits(Position position) const { return !reading_ || position < first_held_; }
  std::vector<Bytes> awaited() const;  // the peer addresses of the members that have yet to announce

 private:
  struct Skip {
    Position horizon = 0;  // not found yet
    std::set<feed::Incarnation> announcers;
  };

  Fate fate_of(OperationId operation_id, const Attempt& attempt, uint32_t behaviour) const override;
  void on_entry_applied(Position position, keyspace::Skips& skips) override;
  static bool awaits(const Skip& skip, const feed::Member& member);

  const Checkpoint& state_;
  feed::Roster roster_;
  Position read_to_;
  Position first_held_ = UINT64_MAX;
  bool reading_ = true;
  std::map<OperationId, Skip> skips_;
  std::set<Attempt> fenced_;
};

}  // namespace lockstep::machine
