// Values out of the keyspace and into it.
#pragma once

#include "node/data/keyspace/database.h"
#include "node/rdb/sink.h"

namespace lockstep::rdb {

void send_value(keyspace::Database db, View key, ValueSink& sink);  // of a key that exists

// Adds a payload's contents to a key, which is absent or of the same type. Throws CommandError.
void add_value(keyspace::Database db, View key, View contents);

// Every key that is alive at `now`, and every library. Blocks, and stops early once `go_on` gives a failure.
Status send_snapshot(const store::Snapshot& snapshot, const keyspace::Catalog& catalog, UnixMs now, FileSink& sink,
                     Visitor<Status()> go_on);

}  // namespace lockstep::rdb
