// How a release changes what a logged operation does, while nodes of the release before still run.
//
// It raises kBehaviourVersion, names each change in keyspace/features.h, and takes the new way only where the catalog
// has that feature. Each node registers with the version that it knows, and once all know a newer one, a kUpgrade
// operation puts it in force. It never falls again. An older program stops at that operation and refuses later
// checkpoints, so it cannot drift.
#pragma once

#include "node/machine/checkpoint.h"

namespace lockstep::machine {

constexpr uint32_t kBehaviourVersion = 6;

// No client is served under an earlier version than that of release 0.6.0. Earlier ones only replay old logs.
constexpr uint32_t kOldestServedBehaviour = 5;

uint32_t known_to_all(const feed::Roster& roster);
bool can_upgrade(const Checkpoint& state);
// Does nothing if an older node has joined since it was proposed. Ends the process if this program is the older one.
void upgrade(Checkpoint& state, const cache::SpaceSizes& sizes = {});

}  // namespace lockstep::machine
