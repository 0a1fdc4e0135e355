// Reads with which `dispatch` would do nothing but run them. Client threads answer those without it.
#pragma once

#include "node/commands/command.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;

// None of these changes anything, so client threads may call them.
bool has_plain_reads(const Clients& clients, const Session& session);  // for now
bool is_plain_read(const Clients& clients, const commands::Command* command);

}  // namespace lockstep::server
