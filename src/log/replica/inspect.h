// Describes and checks a stopped replica's directory.
#pragma once

#include "common/io/disk.h"

namespace lockstep::log {

struct Description {
  Bytes text;
  Bytes damage;  // empty if there is none
};

// `each_entry` gets a line for every entry on disk, also those that a later leader replaced. NotFound if the directory
// is not a replica's.
Result<Description> inspect(io::Disk& disk, View directory, bool each_file, Visitor<void(View)> each_entry);

}  // namespace lockstep::log
