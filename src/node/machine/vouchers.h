// Shows that a copy which is behind the log lacks nothing that another has, as when one operation holds up every node.
//
// A node that falls behind says, through the log, how far it has applied and which entry it has last received. So until
// that entry was committed, it had acknowledged and shown nothing beyond. Others read that as they receive it, long
// before its turn to be applied.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/base/serial.h"
#include "log/feed/roster.h"
#include "node/machine/operation.h"

namespace lockstep::machine {

// The detail of a strain. Releases up to 0.3.0 give none, and ignore it.
struct Voucher {
  keyspace::Version applied = 0;
  Position received = 0;
  FIELDS(applied, received)
};

class Vouchers {
 public:
  explicit Vouchers(Voucher own) : own_(own) {}

  void await(feed::Incarnation member) { others_.try_emplace(member, 0); }  // each other one, before its operations
  void note(feed::Incarnation origin, View operation);                      // each that is received and not applied
  // While the log was committed no further than this, no member had applied anything that this copy lacks.
  Position vouched() const;

 private:
  Voucher own_;
  absl::flat_hash_map<feed::Incarnation, Position> others_;  // the same, for each
};

}  // namespace lockstep::machine
