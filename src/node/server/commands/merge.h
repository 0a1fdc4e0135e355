// The slow way for a transaction: the backend runs its data commands, and the node then runs its own and merges the
// replies.
#pragma once

#include "node/server/routes.h"

namespace lockstep::server {

// Once it has gone this way, it stays on it.
bool needs_merging(const Call& call, std::span<const machine::Step> steps);
// `request` has all the steps of the session's transaction.
Flow run_and_merge(Call& call, machine::Request request, Intent intent);

}  // namespace lockstep::server
