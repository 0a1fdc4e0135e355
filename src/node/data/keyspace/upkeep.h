// What the state machine needs of the keyspace besides running commands.
#pragma once

#include <optional>

#include "node/data/keyspace/database.h"

namespace lockstep::keyspace {

// Keys are deleted at their deadlines, and the pages of deleted collections freed, by logged sweeps, so every node
// holds the same records. A sweep does a step of whatever is due at `context.now`: a millisecond or two, or more if
// writes need that (sweep_pace.h). It bounds its own work, so it is run with no work limit.
void sweep(Context& context);
// On small nodes one transaction holds too little for a flood. So a sweep that has freed all that it may is followed at
// once by another pass, up to as much as a large node frees in one. Returns whether that is so. `pass` counts from 0.
bool sweep_pass(Context& context, uint32_t pass);
// The earliest log time at which a sweep has work; possibly too early, never too late.
std::optional<UnixMs> next_sweep(const Catalog& catalog);

struct Watch {
  // In place of a version from before a restore or a rebuild. Its key counts as changed. Only from behaviour 5.
  static constexpr Version kOfOtherHistory = UINT64_MAX;

  int database = 0;
  View key;
  Version version = 0;  // the last operation applied when WATCH ran
  UnixMs time = 0;      // and log time then
};
// Whether the key was since written, deleted, flushed or swapped, or has expired.
bool changed_since(Context& context, const Watch& watch);

}  // namespace lockstep::keyspace
