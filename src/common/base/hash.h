// The one hash function. It orders keys and checks files, so it is part of the disk and wire formats.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/base/bytes.h"

namespace lockstep {

inline uint64_t hash64(View bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
inline uint64_t hash64(View bytes, uint64_t seed) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed); }

}  // namespace lockstep
