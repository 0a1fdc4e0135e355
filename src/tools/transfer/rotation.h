// Following backups in the subfolders of one directory, each named by the time at which it began.
#pragma once

#include "tools/transfer/origin.h"

namespace lockstep::transfer {

struct Rotation {
  Bytes directory;
  Duration span{0};  // after which a new backup begins
  size_t kept = 0;   // whole ones, the newest included
};

// Until a signal. Each backup goes on until the next is whole and has been read back, so no moment lies between two.
void run_rotation(Origin origin, const Rotation& rotation);

}  // namespace lockstep::transfer
