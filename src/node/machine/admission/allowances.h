// The replicated half of admission: it bounds the work that can pile up in the log, however many nodes send it.
//
// Every request gets a small allowance of units, for the processor and again for the disk. It gets the larger one that
// it asks for only if little such work was done between its sending and its run, so the bound follows the speed of the
// nodes and needs no clock. A request that runs out *bounces*: it is undone, and the later requests of its connection
// are void, until its node has logged a *fence* behind them. So does one that meets many more records than its node
// foresaw, since they may be cold, and a script that leaves its cache::FootprintLimit. That node then sends them again
// (admission.h).
#pragma once

#include "common/base/serial.h"
#include "log/feed/roster.h"
#include "node/data/keyspace/header.h"
#include "node/machine/request.h"

namespace lockstep::machine {

class Allowances {
 public:
  static constexpr uint64_t kOrdinaryUnits = uint64_t{1} << Terms::kOrdinaryScale;
  static constexpr uint64_t kSmallUnits = 64;
  static constexpr uint64_t kOrdinaryRecords = 4096;      // read side by side, they hold up the log only briefly
  using Bounces = std::map<uint32_t, keyspace::Version>;  // by connection

  // A node has a few megabytes in the log at most, which bounds what all its small requests cost together.
  static uint64_t small_units(size_t request_bytes) { return kSmallUnits + request_bytes / 32; }

  // For terms that hold while no more than `units` of other work comes first.
  uint16_t mark(uint64_t units = 0) const { return static_cast<uint16_t>((spent_ + units) / kUnitsPerMark); }

  bool holds(const Terms& terms) const;  // else it has come too late for more than a small allowance
  uint64_t grant(const Terms& terms, size_t request_bytes) const;  // units
  cache::WorkLimit grant(const Request& request, size_t request_bytes,
                         uint32_t behaviour) const;                                // for one that has terms
  cache::WorkLimit grant_plain(const Terms& terms, size_t request_bytes) const;    // the same, for a plain write
  static uint64_t unforeseen_records(const Request& request, uint32_t behaviour);  // see cache::Txn::records_met
  void spend(const Terms& terms, size_t request_bytes, uint64_t units);

  void bounce(feed::Incarnation origin, uint32_t connection, keyspace::Version version);
  void fence(feed::Incarnation origin, uint32_t connection, keyspace::Version bounced);  // ends only that bounce
  const Bounces& bounces_of(feed::Incarnation origin) const;
  bool voids(feed::Incarnation origin, uint32_t connection) const {
    return !bounces_.empty() && bounces_of(origin).contains(connection);
  }
  void keep_members(const feed::Roster& roster);

  FIELDS(spent_, bounces_)

 private:
  static constexpr uint64_t kUnitsPerMark = 4096;

  uint64_t spent_ = 0;  // ever, beyond small allowances. Heavy requests have slots, and do not count
  std::map<feed::Incarnation, Bounces> bounces_;
};

}  // namespace lockstep::machine
