// The part of a purge that walks all ordered trees, and rids them of what they still say of erased items (tree.h).
//
// Sweeps list the keys, and put those with such trees on their database's *queue*, a tree that notes how far each has
// come. No key counts as changed by it.
#pragma once

#include "node/data/keyspace/database.h"

namespace lockstep::values {

// One bounded step. Returns whether all trees are done.
bool scrub_trees(keyspace::Context& context, keyspace::Purge& state);

// A value that is renamed or copied meanwhile would escape the listing, so it takes its place in the queue along. The
// first gives nothing if it needs none.
std::optional<Bytes> scrub_progress_of(const keyspace::Database& db, const keyspace::Object& object);
void scrub_too(const keyspace::Database& db, View key, View progress);

}  // namespace lockstep::values
