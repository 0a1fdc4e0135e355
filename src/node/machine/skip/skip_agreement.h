// Reads the log ahead of an operation that the nodes are told to skip, to learn whether they have agreed to.
//
// A process *reports* that an operation has crashed it, and *announces* it once every member has reported. The
// operation's *horizon* is the first position at which every member has announced. From behaviour 5 that includes those
// who were dropped meanwhile, since one of them may have survived it. No node goes past the operation before the
// horizon is in the log, so no request between the two has been answered. Each node that finds the horizon logs a
// *confirmation*, which stops any copy that has run the operation.
//
// Any start of a node may have got past the operation, and answered all that was logged while it was a member, even if
// a later start crashes on it. So a process announces only if each start since the operation has been reported, by
// itself or from the record of its crash, or if the operator has given up the positions of those that have not. That
// delays a horizon, and changes none that a log has.
//
// Nodes of 0.4.0 announce any operation, and so may have answered those requests. That is why all are held to what
// the log shows of their fates (first_run.h).
#pragma once

#include <set>

#include "node/machine/checkpoint.h"
#include "node/machine/skip/first_run.h"

namespace lockstep::machine {

// Positions of the log, from the first to the last.
using Span = std::pair<Position, Position>;

class SkipAgreement final : public FirstRun {
 public:
  static Status check(const Checkpoint& state, const std::set<OperationId>& skipped);  // fails if the copy has run one
  // Whether the copy is past it, and not by way of its horizon. An older release may have skipped it.
  static bool has_passed(const Checkpoint& state, OperationId skipped);
  // The details of places, which every release ignores.
  static Bytes report_of(OperationId skipped);
  static Bytes report_of(OperationId skipped, feed::Incarnation earlier);  // for a start that did not get past it
  static Bytes announcement_of(OperationId skipped);                       // which also counts as a report
  static Bytes confirmation_of(OperationId skipped);
  static Bytes survival_of(OperationId skipped);  // says that it did not crash a node that tried it
  static std::vector<OperationId> confirmed_in(const feed::Entry& entry);

  SkipAgreement(const Checkpoint& state, const std::set<OperationId>& skipped);

  // Ignores an entry that it has had. `own` is this process.
  void read(const feed::Entry& entry, feed::Incarnation own);
  bool is_needed() const { return !skips_.empty(); }
  bool skips(OperationId operation_id) const { return skips_.contains(operation_id); }
  std::set<OperationId> skipped() const;
  bool is_reading() const { return reading_; }
  bool admits(Position position) const { return position < first_held_; }
  std::vector<Bytes> awaited() const;  // the peer addresses of the members that have yet to report, or else to announce

  // These are for when it has read up to this process's joining. They leave out what a node has skipped already.
  Status obstacle() const;  // a failure if the log shows that a node got past an operation
  Status check_given_up(const std::set<Span>& given_up) const;  // a failure if one may have, unless that is named
  bool may_announce(OperationId skipped) const;                 // if neither fails
  // Gives up skipping those that have no horizon and have not `crashed` this process. Returns the first of them.
  std::optional<OperationId> drop_untried(const std::set<OperationId>& crashed);

  void go_on() { first_held_ = UINT64_MAX; }  // after reading: it admits all from then on
  bool has_gone_on() const { return first_held_ == UINT64_MAX; }

 private:
  struct Start {
    Bytes address;
    Position last = 0;  // at which it was a member
  };
  struct Skip {
    Position horizon = 0;           // not found yet
    keyspace::Version version = 0;  // not read yet
    bool was_survived = false;      // by some node, as the log shows before the horizon
    bool is_confirmed = false;      // a node has skipped it
    ScriptCalls calls;
    std::set<feed::Incarnation> reporters;
    std::set<feed::Incarnation> announcers;
    std::map<feed::Incarnation, Start> unreported;  // of all that have been members since the operation
    std::set<Bytes> absent;  // the peer addresses of members that were dropped before they had announced it

    void note_report(feed::Incarnation start);
    bool awaits(feed::Incarnation member) const { return horizon == 0 && !announcers.contains(member); }
  };

  void follow_absences(const feed::Entry& entry);  // before the roster has it
  void follow_reports(Skip& skip) const;           // after it
  std::set<Bytes> awaited_reports(const Skip& skip) const;
  bool awaits_horizon() const;
  Fate fate_of(OperationId operation_id, const Attempt& attempt) const override;
  void visit_calls(OperationId operation_id, Visitor<void(const ScriptCalls&)> visit) const override;
  void on_entry_applied(Position position, keyspace::Skips& skips) override;

  feed::Roster roster_;
  Position read_to_;
  keyspace::Version version_;  // of the last operation read
  uint32_t behaviour_;         // in force by then
  Position first_held_ = UINT64_MAX;
  bool reading_ = true;
  std::map<OperationId, Skip> skips_;
};

}  // namespace lockstep::machine
