// How much one operation may do and change, and the errors that it gets past that.
#pragma once

#include "node/data/keyspace/context.h"

namespace lockstep::machine {

// The limit is the same on every node, and every node has room for an operation that keeps to it.
cache::WorkLimit work_limit_of(const keyspace::Context& context);
// What the settings come to for a command, without regard to whether it reads or writes. `total` is the data's size.
cache::WorkLimit usual_work_limit(const keyspace::Catalog& catalog, cache::SpaceSize total);
// Says how a transaction that has just begun counts a request's bytes. One that may give up does so in a quicker way.
void choose_accounting(const keyspace::Context& context, bool may_give_up);
Bytes over_limit_error(const keyspace::Context& context);

// Returns the error of an operation that has added or changed more than the cluster has room for, given the size of the
// data before it. It goes by what the operation has done, so no command can add to the data unnoticed.
std::optional<Bytes> lack_of_room(cache::SpaceSize before, keyspace::Context& context);

}  // namespace lockstep::machine
