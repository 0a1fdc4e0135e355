// Whole keys of a copy, as the plain commands that build them.
#pragma once

#include "tools/follow/follower.h"

namespace lockstep::follow {

// A small key comes in one part. A large one gets its deadline in the last, so that it cannot expire half way.
using TakePart = Visitor<void(std::vector<Effects::Command> part, bool goes_on)>;

uint64_t spell_all(const Copy& copy, TakePart take);  // for an empty server; with libraries. Returns the number of keys
void spell_libraries(const Copy& copy, TakePart take);
void spell_key(const Copy& copy, int database, View key, TakePart take);  // replaces or deletes what is there
// Puts back the keys and fields whose deadlines are up to that time.
void spell_expiring(const Copy& copy, UnixMs until, TakePart take);

bool has_key(const Copy& copy, int database, View key);
void scan(const Copy& copy, store::Space space, Visitor<void(View name, View record)> visit);

}  // namespace lockstep::follow
