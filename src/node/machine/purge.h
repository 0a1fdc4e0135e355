// The part of `lockstep purge` that all nodes do alike: ridding the records that are in force of all that was deleted.
//
// One logged operation begins it, and each sweep then takes a step. ONCE's replies go, keys that had expired are
// awaited, trees are scrubbed (values/scrub.h), and last the pages of deleted collections are awaited.
#pragma once

#include "node/data/keyspace/context.h"
#include "node/machine/checkpoint.h"

namespace lockstep::machine {

// The detail of a Kind::kPlace that begins a purge, unless one has begun since that position.
Bytes order_to_purge(Position after);
void begin_purge_if_ordered(Checkpoint& state, View place_detail);  // outside any transaction
void advance_purge(keyspace::Context& context);                     // a sweep's step

}  // namespace lockstep::machine
