#pragma once

#include <cstddef>
#include <cstdint>

namespace lockstep {

uint64_t hash64_with_avx2(const char* data, size_t size);  // equal to `hash64`, on an x86 processor that has AVX2

}  // namespace lockstep
