#pragma once

#include "common/base/codec.h"

namespace lockstep::testing {

// All of these have one `hash64` under that seed, since their first word cancels a constant of the hash.
inline Bytes name_with_common_hash(uint64_t number, uint64_t seed = 0) {
  Bytes name;
  Encoder(name).fixed(0xBE4BA423396CFEB8 + seed).fixed(number).raw(":0123456789abcde");
  return name;
}

}  // namespace lockstep::testing
