#pragma once

#include "common/io/aligned_buffer.h"

namespace lockstep::store {

using io::AlignedBuffer;

// `alignment` is a power of two.
inline uint64_t align_down(uint64_t value, uint64_t alignment) { return value & ~(alignment - 1); }
inline uint64_t align_up(uint64_t value, uint64_t alignment) { return align_down(value + alignment - 1, alignment); }

}  // namespace lockstep::store
