// Keeps a replica's memento in /dev/shm, in a file of a few bytes for each address.
#pragma once

#include "log/replica/memento.h"

namespace lockstep::cli {

// For one call in a process, which it outlasts. Null if there can be no such file. Removes the expired ones of this
// user.
log::Memento* map_memento(View address);

}  // namespace lockstep::cli
