#pragma once

#include "common/io/disk.h"

namespace lockstep::node {

struct Description {
  Bytes text;  // whole lines
  bool damaged = false;
};

// Reads and checks all that a stopped node keeps in its directory, and changes nothing.
Result<Description> inspect(io::Disk& disk, View directory, bool each_file);

}  // namespace lockstep::node
