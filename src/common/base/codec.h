// The byte encoding of every disk and wire format: little-endian fixed widths, varints and length-prefixed strings.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "common/base/bytes.h"

namespace lockstep {

static_assert(std::endian::native == std::endian::little);

template <typename T>
T load(const char* from) {
  static_assert(std::is_trivially_copyable_v<T>);
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

// The view lasts as long as `value` does.
template <typename T>
View bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

class Encoder {
 public:
  explicit Encoder(Bytes& out) : out_(out) {}

  template <typename T>
  Encoder& fixed(T value) {
    return raw(bytes_of(value));
  }
  Encoder& varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<char>(value | 0x80));
    out_.push_back(static_cast<char>(value));
    return *this;
  }
  Encoder& string(View bytes) { return varint(bytes.size()).raw(bytes); }
  Encoder& raw(View bytes) {
    out_.append(bytes);
    return *this;
  }

 private:
  Bytes& out_;
};

// Safe on any input. Once it runs out, every read gives zero or nothing and `ok` is false, so callers check once.
class Decoder {
 public:
  explicit Decoder(View input) : rest_(input) {}

  template <typename T>
  T fixed() {
    const View bytes = raw(sizeof(T));
    return ok_ ? load<T>(bytes.data()) : T{};
  }
  [[gnu::always_inline]] uint64_t varint() {  // a call would keep the decoder out of registers
    uint64_t value = 0;
#pragma nounroll
    for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }
  // The number of items that follow, each of at least one byte, so it is safe to reserve that many.
  size_t count() {
    const uint64_t items = varint();
    if (items > rest_.size()) fail();
    return ok_ ? items : 0;
  }
  View string() { return raw(varint()); }
  View raw(size_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const View bytes(rest_.data(), size);
    rest_.remove_prefix(size);
    return bytes;
  }

  void fail() {
    ok_ = false;
    rest_ = {};
  }
  bool ok() const { return ok_; }
  bool empty() const { return rest_.empty(); }
  bool finished() const { return ok_ && rest_.empty(); }
  View rest() const { return rest_; }

 private:
  View rest_;
  bool ok_ = true;
};

}  // namespace lockstep
