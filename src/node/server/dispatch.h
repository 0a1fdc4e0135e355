#pragma once

#include "node/server/routes.h"

namespace lockstep::server {

// Starts the connection's first request, or says that it has to wait.
Flow dispatch(Connection& connection, resp::Args args);

// Replies with an error. Inside MULTI, that also makes EXEC abort.
Flow reject(Connection& connection, View error);

Flow queue_in_transaction(Call& call, const Handler& handler);

}  // namespace lockstep::server
