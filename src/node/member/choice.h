// After a tied audit an operator chooses a copy, which need not be the one that the log gives. This class keeps what a
// node knows of ties and choices, and tells Recovery what follows from them.
//
// A chosen node logs that before it serves. One that meets such a choice, or a tie, in what was logged before it joined
// copies a peer. It makes no checkpoint past that place, so it meets it again after any restart.
//
// A choice names the position of its tie, and a chosen node meets any later tie like any other node. If it meets only
// another's choice it still logs its own, since the other may have been of a different copy. A node may have missed a
// tie, so the log has that position too, and no disputed copy is given up for a choice from before its tie.
#pragma once

#include "node/machine/machine.h"
#include "node/member/directory.h"
#include "node/member/options.h"
#include "node/member/recovery.h"

namespace lockstep::node {

class Choice {
 public:
  Choice(const Options& options, Recovery& recovery) : options_(options), recovery_(recovery) {}

  static bool is_in(const feed::Entry& entry);

  // After a failure of either, the node must end. `machine` may be null.
  Status on_started(const Directory& directory, io::Disk& disk, const Bytes& store_directory);
  Status on_joined(feed::Incarnation incarnation, machine::Machine* machine);

  // What the open copy finds. The last two are as in Copy::Owner.
  void on_tie(Position audit);
  void on_choice(machine::Machine& machine, bool own, Position tie);
  void on_divergence(machine::Machine& machine, Position position);

  // Call it often while this copy is chosen. `outbox` is null unless the copy is current.
  void settle(const machine::Machine& machine, machine::Outbox* outbox);

  Position disputed_at() const { return disputed_at_; }  // the first tie of its last dispute
  void explain_dispute() const;                          // to the operator

 private:
  void await_chosen_copy(machine::Machine& machine);

  const Options& options_;
  Recovery& recovery_;
  Position tie_ = 0;  // the last that this copy took part in, or was chosen after
  Position disputed_at_ = 0;
  std::optional<Position> logged_at_;  // its own choice. The highest of all while that is on its way
};

}  // namespace lockstep::node
