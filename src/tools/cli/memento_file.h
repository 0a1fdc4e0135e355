// Keeps mementos in /dev/shm, in a file of a few bytes for each replica's address and each data node's directory.
#pragma once

#include "log/feed/promise.h"
#include "log/replica/memento.h"

namespace lockstep::cli {

// For one call in a process, which it outlasts. Null if there can be no such file. Removes the expired ones of this
// user.
log::Memento* map_memento(View address);

// It lasts until the machine restarts. If there can be no such file, it is blank at every start, as after a restart.
feed::Promise::Memento& map_node_memento(uint64_t directory_id);

}  // namespace lockstep::cli
