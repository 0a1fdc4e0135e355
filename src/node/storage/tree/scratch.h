// Building and reading the short strings that an edit consists of, with no allocation and no checks.
#pragma once

#include <fmt/format.h>

#include <span>

#include "common/base/codec.h"

namespace lockstep::tree {

// Writes what Encoder does, on the stack unless it grows large.
class Scratch {
 public:
  Scratch& byte(uint8_t value) {
    bytes_.push_back(static_cast<char>(value));
    return *this;
  }
  Scratch& varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) byte(value | 0x80);
    return byte(value);
  }
  Scratch& raw(View bytes) {
    const size_t size = bytes_.size();
    bytes_.resize(size + bytes.size());
    bytes.copy(bytes_.data() + size, bytes.size());
    return *this;
  }
  Scratch& string(View bytes) { return varint(bytes.size()).raw(bytes); }

  void clear() { bytes_.clear(); }
  std::span<char> span() { return {bytes_.data(), bytes_.size()}; }
  View view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  fmt::basic_memory_buffer<char, 256> bytes_;
};

// A length-prefixed string in bytes that we wrote ourselves.
inline View load_string(const char* from) {
  size_t size = static_cast<uint8_t>(*from++);
  if (size >= 0x80) [[unlikely]] {
    size &= 0x7f;
    for (int shift = 7; (from[-1] & 0x80) != 0; shift += 7) size |= static_cast<size_t>(*from++ & 0x7f) << shift;
  }
  return {from, size};
}

}  // namespace lockstep::tree
