// How a table's index stores a sorted sequence of n integers up to u, in about 2 + log2(u / n) bits each. The low bits
// of each are stored as they are; the rest is a bit string with a one for each integer and a zero each time that the
// high part goes up.
#pragma once

#include <span>
#include <vector>

#include "common/base/codec.h"

namespace lockstep::store {

void encode_sequence(std::span<const uint64_t> sorted, Encoder& out);
std::vector<uint64_t> decode_sequence(Decoder& in);  // safe on any input. It is sorted, or else `in` has failed

}  // namespace lockstep::store
