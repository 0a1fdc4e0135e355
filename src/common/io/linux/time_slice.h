#pragma once

#include "common/base/bytes.h"

namespace lockstep::io {

// Asks the kernel to run this thread for so long at a time, or for the usual time if that is 0. Its share of the core
// stays the same, but on waking it goes ahead of threads with longer slices. Linux heeds this from version 6.12 on.
void ask_for_time_slice(Duration length);

}  // namespace lockstep::io
