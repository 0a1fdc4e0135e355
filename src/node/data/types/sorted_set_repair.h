// Behaviour 2 could split a leaf of a sorted set's index between a member's old item and its new one. The separator
// then reaches into the score, searches miss the member whenever it lies to the right, and writes list it a second
// time.
//
// So after the switch from that behaviour, sweeps list all sorted sets, and compare the two trees of each, a few
// hundred members at a step. A set's members are those that it lists by score. Of one that is listed twice, the score
// that ZSCORE gives stays, or else the highest. Every node logs each member that it changes.
#pragma once

#include "node/data/keyspace/database.h"
#include "node/data/types/strings.h"

namespace lockstep::types {

void begin_repair(keyspace::Catalog& catalog, const cache::SpaceSizes& sizes);  // outside any transaction
void repair_sorted_sets(keyspace::Context& context);                            // a sweep's step

// A set that is renamed, copied or built from another meanwhile would escape the listing.
bool awaits_repair(const keyspace::Database& db, const keyspace::Object& object);
void repair_too(keyspace::Database db, View key);
void drop_repeated_members(Strings& scored);  // each is a score's bytes and a member; the first stays

}  // namespace lockstep::types
