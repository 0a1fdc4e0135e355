// A key's value as a number that does not depend on how a server encodes it.
#pragma once

#include "tools/follow/follower.h"

namespace lockstep::follow {

// Both leave out the fields that expire by `until`, and what readers change or an export does not send: the encoding of
// a HyperLogLog, and a stream's times and counts. An absent key's is 0.
uint64_t digest_of_record(const Copy& copy, int database, View record, UnixMs until);
std::optional<uint64_t> digest_of_dump(View payload, UnixMs until);  // none if it cannot be read

}  // namespace lockstep::follow
