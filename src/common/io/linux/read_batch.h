// Blocking reads in one system call, through io_uring. In a virtual machine most of a read's cost is ringing the disk's
// doorbell, sleeping and waking, and a batch pays for those once.
#pragma once

#include "common/io/disk.h"

namespace lockstep::io {

// Returns false, having read nothing, if the calling thread cannot have a ring. The files are SystemFiles.
bool read_in_batch(std::span<Disk::Read> reads);

}  // namespace lockstep::io
