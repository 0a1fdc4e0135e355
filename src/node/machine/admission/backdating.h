// The time at which an operation runs, where that is not its entry's. A script may run at the time of its preflight, so
// that it chooses the keys that its plan names.
#pragma once

#include "node/machine/request.h"

namespace lockstep::machine {

// Each script that asks for TIME takes a microsecond, so a thousand use up a millisecond of log time. What follows them
// runs in the next one. Returns that time, or else `log_time`.
UnixMs time_after_told(UnixMs log_time, const keyspace::Catalog& catalog);
// Whether the running operation is the first to be told a TIME past that at which it may run. It has to come again.
bool has_outrun_log_time(const keyspace::Context& context);
// Returns the time of the request's preflight, if all held still for that, and nothing has run at a later time.
std::optional<UnixMs> backdate_of(const Request* request, UnixMs now, const keyspace::Catalog& catalog);
// No later operation may be backdated to before this one, nor be told an earlier TIME.
void bar_earlier_times(keyspace::Context& context);
// Only behaviour 3 gave the time of a preflight to TIME and to new stream ids alone.
void keep_time_of_preflight(const Terms& terms, keyspace::Context& context);

}  // namespace lockstep::machine
