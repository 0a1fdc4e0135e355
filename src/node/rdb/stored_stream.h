// A stream out of a snapshot, in little memory however many entries its groups have pending.
#pragma once

#include "node/rdb/writer.h"
#include "node/storage/store/store.h"

namespace lockstep::rdb {

// Between the writer's `begin` and `end`. Blocks, and gives the failure of `go_on`, which it asks often.
Status write_stored_stream(const store::Snapshot& snapshot, store::Space pages, View body, Writer& writer,
                           Visitor<Status()> go_on);

}  // namespace lockstep::rdb
