#pragma once

#include "node/server/routes.h"

namespace lockstep::server {

// Starts the connection's first request, or says that it has to wait. A request is judged each time, until it has sent
// a write to the log. Its handler is then given that write's answer, whatever has changed meanwhile.
Flow dispatch(Connection& connection, const commands::Command* command, resp::Args args);

// Replies with an error. Inside MULTI, that also makes EXEC abort.
Flow reject(Connection& connection, View error);

Bytes discarded_for(View error);  // what EXEC says of it
Flow queue_in_transaction(Call& call, const Handler& handler);

}  // namespace lockstep::server
