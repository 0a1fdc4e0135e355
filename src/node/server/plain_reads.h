// Reads with which `dispatch` would do nothing but run them. Client threads answer those without it.
#pragma once

#include "node/commands/command.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;

// None of these changes anything but the session, so client threads may call them.
bool has_plain_reads(const Clients& clients, const Session& session);  // for now
bool is_plain_read(const Clients& clients, const commands::Command* command);

// For a plain read that is next on such a connection: whether the user's rules and the cluster map let it run.
bool has_leave_to_read(const Clients& clients, Session& session, const commands::Command& command, resp::Args args);

}  // namespace lockstep::server
