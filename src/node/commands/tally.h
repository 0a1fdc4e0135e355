// Tells whether a command, or the calls of a script, came to anything. Only a restore that skips an operation asks.
//
// Most writes promise a state, whatever they found: after DEL the key is gone. But a *try*, such as a pop or SETNX, may
// tell its client that nothing was done.
#pragma once

#include "node/commands/command.h"

namespace lockstep::commands {

bool is_pop(const Command& command);

class Tally {
 public:
  explicit Tally(bool empties_pops) : empties_pops_(empties_pops) {}

  // After each command that has succeeded, with where it began. The reply of a pop must have been written.
  void note(const Command& command, cache::Txn& txn, cache::Txn::Savepoint before, resp::Reply& reply,
            resp::Reply::Mark start);

  bool has_effect() const { return has_effect_; }
  bool popped_in_vain() const { return has_popped_ && !has_taken_; }

 private:
  bool empties_pops_;  // one that finds something is undone, and says that it found nothing
  bool has_effect_ = false;
  bool has_popped_ = false;
  bool has_taken_ = false;
};

}  // namespace lockstep::commands
