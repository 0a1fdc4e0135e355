// Shows that a copy which is behind the log lacks nothing that another has, as when one operation holds up every node.
//
// A node that falls behind says, through the log, how far it has applied and which entry it has last received. So until
// that entry was committed, it had acknowledged and shown nothing beyond. Others read that as they receive it, long
// before its turn to be applied.
//
// Only the node that logged a write acknowledges it, so those with nothing in the queue need not speak, and may be
// dead. Nor need those that have pledged to acknowledge nothing (member/pledge.h). But a node whose disk hangs should
// not vouch for itself while the others show its write. So a majority must speak, unless the node has asked whether any
// is ahead (member/inquiry.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "log/feed/roster.h"
#include "node/machine/strain.h"

namespace lockstep::machine {

class Vouchers {
 public:
  explicit Vouchers(Voucher own) : own_(own) {}

  void count(feed::Incarnation member) { others_.try_emplace(member); }  // each other one
  void note(feed::Incarnation origin, View operation);  // each of the others' that is received and not applied
  void note_own(View operation);
  // While the log was committed no further than this, no member had acknowledged anything that this copy lacks.
  Position vouched_by_any() const;
  Position vouched() const;  // and a majority had shown nothing
  Position vouched_by(feed::Incarnation member) const;
  std::optional<keyspace::Version> own_release() const { return own_release_; }  // the last that has been received
  // Grows while some other member says that it is still running the same operation. 0 if none does, or one has passed
  // it.
  Position sign_of_unfinished() const;
  bool is_unfinished_by_large_share() const;                   // of the members: see stragglers.h
  uint64_t units_of_write() const { return units_of_write_; }  // 0 until some member has finished it

 private:
  struct Other {
    Position vouched = 0;
    bool needed = false;
    bool has_finished = false;
    bool is_pledged = false;
  };

  Voucher own_;
  std::optional<keyspace::Version> own_release_;
  bool is_passed_ = false;
  uint64_t units_of_write_ = 0;
  absl::flat_hash_map<feed::Incarnation, Other> others_;
};

}  // namespace lockstep::machine
