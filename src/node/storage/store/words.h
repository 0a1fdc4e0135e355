// Arrays of 64-bit words in files.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/base/codec.h"

namespace lockstep::store {

inline View view_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint64_t)};
}

inline std::vector<uint64_t> decode_words(Decoder& in, size_t count) {
  const View bytes = in.raw(count * sizeof(uint64_t));
  std::vector<uint64_t> words(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(words.data()));
  return words;
}

}  // namespace lockstep::store
