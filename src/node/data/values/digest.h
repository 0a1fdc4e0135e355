#pragma once

#include "node/data/keyspace/catalog.h"
#include "node/storage/store/store.h"

namespace lockstep::values {

// Of all keys, values and deadlines alive at `now`, however they are laid out. Blocks.
Result<Bytes> digest(const store::Snapshot& snapshot, const keyspace::Catalog& catalog, UnixMs now);

}  // namespace lockstep::values
