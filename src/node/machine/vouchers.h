// Shows that a copy which is behind the log lacks no acknowledged write, as when one operation holds up every node.
//
// Only the node that logged a write acknowledges it, and only after applying it. A node that falls behind says, through
// the log, how far it has applied and which entry it has last received. So until that entry was committed, it had
// acknowledged nothing beyond. Others read that as they receive it, long before its turn to be applied.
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

  // Each operation of another node that has been received and not applied, in order.
  void note(Position position, feed::Incarnation origin, View operation);
  // While the log was committed no further than this, no write was acknowledged that this copy lacks.
  Position vouched() const;

 private:
  Voucher own_;
  absl::flat_hash_map<feed::Incarnation, Position> writers_;  // the same, for the writes of each
};

}  // namespace lockstep::machine
