#include "common/base/hash.h"

#include "common/base/hash_avx2.h"

namespace lockstep {

uint64_t hash64_of_long(View bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return hash64_with_avx2(bytes.data(), bytes.size());
#endif
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace lockstep
