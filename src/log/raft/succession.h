// Whether a set of replicas is still the cluster's. Removed replicas that run again on old or empty disks can make up a
// whole former set, in which none knows of its successor. The data nodes do: most of them checkpoint past each change
// of the set before the next one is made.
#pragma once

#include "log/raft/state.h"

namespace lockstep::raft {

// As `Opinion::lost`: it has lost nothing that it knows of, but its disk may be older than its command line.
constexpr Stamp kPerhapsOld{};

// `HardState::lost`; or else `kPerhapsOld`, if its command line lists a replica that its log has never named.
std::optional<Stamp> admitted_loss(const State& state);

// Those that were replicas and are none now. From before the base, it can name only those on its command line.
std::vector<Address> former_replicas(const State& state);

// No recovery can go on without the entries up to here: the log says so, or a data node has them.
Position known_to_last(const State& state);

// A data node in touch, joined or not, has an entry that this log lacks.
bool a_node_is_ahead(const State& state);

// The members of which more must get in touch before it is certain that none is ahead. Nothing, once it is.
std::optional<std::vector<Address>> nodes_to_hear(const State& state);

}  // namespace lockstep::raft
