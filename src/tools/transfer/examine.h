// Looks into a backup without restoring it. It is only read, and may still be following.
#pragma once

#include "tools/transfer/errand.h"

namespace lockstep::transfer {

void check_backup(Errand& errand, const Bytes& backup);  // every checksum

// Prints what a backup can restore, and where in its log a command of this name was sent, if one is given.
void search_backup(Errand& errand, const Bytes& backup, View command);

}  // namespace lockstep::transfer
