// In Redis a push serves the waiters before anything else runs. Here their claims take a round of the log, so a command
// that would see or take the element meanwhile waits a little. Behind a push of its own connection, it first waits for
// that push's reply.
//
// What a script or a transaction adds, and what a script takes, is only a *guess*. A producer's pipeline must not take
// rounds of the log for each of those. So of all the commands that have arrived together only one waits for a guess,
// and none waits if both the push and the taking are guesses.
#pragma once

#include "node/server/routes.h"

namespace lockstep::server {

std::optional<Wait> wait_for_hand_over(Call& call);
// Whether that would let any read of the session go on, and note nothing.
bool lets_reads_pass(const Clients& clients, const Session& session);

}  // namespace lockstep::server
