// The pages of deleted collections wait on a stack of records, so deleting is quick and sweeps do the rest.
#pragma once

#include "node/data/keyspace/database.h"

namespace lockstep::keyspace {

void leave_garbage(const Database& db, Type type, View body);
void leave_pages(const Database& db, View garbage);          // as `tree::reclaim` takes them
void reclaim_garbage(const Database& db, SweepWidth width);  // one bounded step

}  // namespace lockstep::keyspace
