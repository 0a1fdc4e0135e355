// Jobs on a key's whole value, whatever its type.
#pragma once

#include "node/data/keyspace/database.h"

namespace lockstep::values {

using keyspace::Database;
using keyspace::Object;
using keyspace::Type;

void rename(Database db, Object& object, View key);  // see Database::rename
// Replaces `key`, which is another key or in another database, with a deep copy that has the same deadline.
void copy(const Database& source_db, Object source, Database destination, View key);

// Visits the parts of the value in a key's record; a string is one, unless it is longer than cache::kValueBytesMax.
// Only those of a string or list come in an order that has a meaning. Blocks.
Status walk(const store::Snapshot& snapshot, store::Space pages, View record,
            Visitor<void(View part, View detail)> visit);

// Before compression. A paged value's is taken from a few of its elements.
uint64_t estimated_bytes(const Database& db, View key, const Object& object);

View encoding_of(const Object& object);  // the name of Redis's nearest layout

}  // namespace lockstep::values
