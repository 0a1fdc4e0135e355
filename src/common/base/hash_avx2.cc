// The library chooses its instructions once for each source file, so this choice needs a file of its own.
#include "common/base/hash_avx2.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <cstdlib>
#include <cstring>

#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>
#pragma clang attribute pop

namespace lockstep {

uint64_t hash64_with_avx2(const char* data, size_t size) { return XXH3_64bits(data, size); }

}  // namespace lockstep
#endif
