// Lets a script run at the time of its preflight, so that it chooses the keys that its plan names.
#pragma once

#include "node/machine/request.h"

namespace lockstep::machine {

// Returns the time of the request's preflight, if all held still for that, and nothing has run at a later time.
std::optional<UnixMs> backdate_of(const Request* request, UnixMs now, const keyspace::Catalog& catalog);
// No later operation may be backdated to before this one, nor be told an earlier TIME.
void bar_earlier_times(keyspace::Context& context);
// Only behaviour 3 gave the time of a preflight to TIME and to new stream ids alone.
void keep_time_of_preflight(const Terms& terms, keyspace::Context& context);

}  // namespace lockstep::machine
