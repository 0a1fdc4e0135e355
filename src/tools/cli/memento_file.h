// Keeps a replica's memento in /dev/shm, in a file of a few bytes for each address.
#pragma once

#include "log/replica/memento.h"

namespace lockstep::cli {

// It lasts as long as the process. Null if there can be no such file. Removes the expired ones of this user.
log::Memento* map_memento(View address, UnixMs now);

}  // namespace lockstep::cli
