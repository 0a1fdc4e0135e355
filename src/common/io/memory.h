#pragma once

#include <cstddef>

namespace lockstep::io {

// This process's resident memory, less a little for free places that the allocator can use again, and less any excess
// over `wanted_bytes` that is free already. If it is well over, the allocator first gives back its free pages.
size_t resident_bytes(size_t wanted_bytes);

// True once for each megabyte or so that this thread allocates, whatever for. It costs a few instructions.
bool allocated_much();

}  // namespace lockstep::io
