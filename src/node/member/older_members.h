// Members that run an older release. A rebuild must not let the cluster upgrade past one.
#pragma once

#include "log/feed/log_client.h"
#include "node/machine/checkpoint.h"

namespace lockstep::node {

// Those that a rebuild has unseated, and that still hold back an upgrade.
std::vector<feed::Member> unseated_older_members(const machine::Checkpoint& state);

// Has the log seat those again. Call now and then, with a state that is current.
void mind_older_members(const machine::Checkpoint& state, feed::LogClient& log);

}  // namespace lockstep::node
