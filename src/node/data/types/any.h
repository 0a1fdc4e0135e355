// Jobs on a whole hash, set, sorted set or list, whichever it is.
#pragma once

#include "common/base/status.h"
#include "node/data/keyspace/database.h"

namespace lockstep::types {

// Replaces `to_key`, which is another key, with a deep copy that has no deadline.
keyspace::Object copy(const keyspace::Database& from_db, keyspace::Object from, keyspace::Database to_db, View to_key);

// Visits a list's elements in order, and the others' in an order that depends on their history. `detail` is a field's
// value or the 8 bytes of a member's score. Blocks.
Status walk(const store::Snapshot& snapshot, store::Space pages, keyspace::Type type, View body,
            Visitor<void(View element, View detail)> visit);

// The same for a hash whose fields have deadlines, expired ones too.
Status walk_timed(const store::Snapshot& snapshot, store::Space pages, View body,
                  Visitor<void(View field, View value, UnixMs deadline)> visit);

// For OBJECT ENCODING: the name of Redis's nearest layout.
View encoding(keyspace::Type type, View body);

}  // namespace lockstep::types
