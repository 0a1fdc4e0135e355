// A score as bytes that sort as the numbers do, and of which none is the start of another. The scores of games are
// mostly small integers, whose doubles end in zeros; those are left out, so such a score takes 3 to 5 bytes.
#pragma once

#include <array>

#include "common/base/codec.h"

namespace lockstep::types {

constexpr uint64_t kScoreSign = uint64_t{1} << 63;

// Seven bits to a byte from the top, each with a low bit that says whether another follows. -0 becomes 0.
class ScoreBytes {
 public:
  static constexpr size_t kBytesMax = 10;

  explicit ScoreBytes(double score) {
    const auto bits = std::bit_cast<uint64_t>(score);
    uint64_t rest = bits < kScoreSign ? kScoreSign + bits : kScoreSign - (bits - kScoreSign);
    while (rest != 0) {
      bytes_[size_++] = static_cast<char>((rest >> 57 << 1) | (rest << 7 != 0 ? 1 : 0));
      rest <<= 7;
    }
  }

  View view() const { return {bytes_.data(), size_}; }
  // The least string that is greater than all which start with this score.
  ScoreBytes& past() {
    bytes_[size_ - 1] |= 1;
    return *this;
  }

 private:
  std::array<char, kBytesMax> bytes_;
  size_t size_ = 0;
};

struct Scored {
  double score;
  View member;

  // Of a score's bytes and whatever follows them.
  static Scored unpack(View item) {
    uint64_t ordered = 0;
    size_t size = 0;
    for (bool more = true; more; ++size) {
      const uint64_t byte = static_cast<uint8_t>(item[size]);
      ordered |= byte >> 1 << 57 >> (7 * size);
      more = (byte & 1) != 0;
    }
    const uint64_t bits = ordered >= kScoreSign ? ordered - kScoreSign : kScoreSign + (kScoreSign - ordered);
    return {std::bit_cast<double>(bits), item.substr(size)};
  }
};

}  // namespace lockstep::types
