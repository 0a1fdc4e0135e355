// Holds a node that skips an operation to the fates that requests had on others, should any have got past it.
//
// The log does not say whether one did. So each process whose copy is before the operation *announces* that it skips
// it, and the operation's *horizon* is the first position at which every member has. Up to there a request bounces if a
// fence names it, has no effect if a notice does, and otherwise runs, however full the cluster is. That takes reading
// ahead, and no node goes past the operation before the horizon is in the log. Each that finds it logs a
// *confirmation*, which stops any copy that has run the operation.
#pragma once

#include <set>

#include "node/machine/checkpoint.h"
#include "node/machine/precedent.h"
#include "node/machine/scarcity.h"

namespace lockstep::machine {

class Foresight final : public Precedent {
 public:
  static Status check(const Checkpoint& state, const std::set<OperationId>& skipped);  // fails if the copy has run one
  // Whether the copy is past it, and not by way of its horizon. An older release may have skipped it.
  static bool has_passed(const Checkpoint& state, OperationId skipped);
  // The details of places, which every release ignores.
  static Bytes announcement_of(OperationId skipped);
  static Bytes confirmation_of(OperationId skipped);
  static std::vector<OperationId> confirmed_in(const feed::Entry& entry);

  Foresight(const Checkpoint& state, const std::set<OperationId>& skipped);

  // Ignores an entry that it has had. `own` is this process.
  void read(const feed::Entry& entry, feed::Incarnation own);
  bool is_needed() const { return !skips_.empty(); }
  bool skips(OperationId operation_id) const { return skips_.contains(operation_id); }
  bool is_reading() const { return reading_; }
  bool admits(Position position) const { return position < first_held_; }
  std::vector<Bytes> awaited() const;  // the peer addresses of the members that have yet to announce
  Status obstacle() const;             // a failure if there will be no horizon, whoever announces
  // After reading, with the copy just before the first operation to skip. It admits all from then on, unless that
  // fails.
  Status go_on(const keyspace::Catalog& catalog, const cache::Cache& cache);
  bool has_gone_on() const { return first_held_ == UINT64_MAX; }

 private:
  struct Skip {
    Position horizon = 0;           // not found yet
    keyspace::Version version = 0;  // not read yet
    bool obscured = false;          // by a fence that may name a request which ran
    bool is_confirmed = false;      // a node has gone past it
    Scarcity scarcity;
    ScriptCalls calls;
    std::set<feed::Incarnation> announcers;

    bool awaits(feed::Incarnation member) const { return horizon == 0 && !announcers.contains(member); }
  };

  Fate fate_of(OperationId operation_id, const Attempt& attempt) const override;
  void visit_calls(OperationId operation_id, Visitor<void(const ScriptCalls&)> visit) const override;
  void on_entry_applied(Position position, keyspace::Skips& skips) override;

  feed::Roster roster_;
  Position read_to_;
  keyspace::Version version_;  // of the last operation read
  Position first_held_ = UINT64_MAX;
  bool reading_ = true;
  std::map<OperationId, Skip> skips_;
};

}  // namespace lockstep::machine
