// Values out of the keyspace and into it.
#pragma once

#include "node/data/keyspace/database.h"
#include "node/rdb/writer.h"

namespace lockstep::rdb {

void send_value(keyspace::Database db, View key, Writer& sink);  // of a key that exists
void send_entry(const streams::Entry& entry, ValueSink& sink);

// Adds a payload's contents to a key, which is absent or of the same type. Throws CommandError.
void add_value(keyspace::Database db, View key, View contents);

}  // namespace lockstep::rdb
