#pragma once

#include "tools/transfer/origin.h"

namespace lockstep::transfer {

// Makes the backup in `directory` reach the present: with a snapshot if it has none, and then with the log. It never
// loses a position that it could restore before. With `follow` it keeps that up until a signal.
void run_backup(Origin origin, const Bytes& directory, bool follow);

}  // namespace lockstep::transfer
