#include "node/storage/store/elias_fano.h"

#include <algorithm>
#include <bit>

#include "node/storage/store/words.h"

namespace lockstep::store {
namespace {

constexpr size_t kWordBits = 64;
constexpr uint64_t kCountMax = uint64_t{1} << 30;
constexpr uint32_t kLowBitsMax = 56;  // so that one unaligned load holds a low part

size_t words_for(size_t bits) { return (bits + kWordBits - 1) / kWordBits; }
size_t low_words_for(size_t bits) { return (bits / kWordBits) + 2; }  // room for that load at the end

}  // namespace

void encode_sequence(std::span<const uint64_t> sorted, Encoder& out) {
  const uint64_t greatest = sorted.empty() ? 0 : sorted.back();
  // Rounded so that there are between 0.75 and 1.5 zeros for each integer.
  const uint64_t mean_gap = greatest / std::max<size_t>(sorted.size(), 1);
  const uint32_t low_bits = std::min<uint32_t>(std::bit_width(mean_gap / 3 * 2), kLowBitsMax);
  const uint64_t zeros = (greatest >> low_bits) + 1;
  std::vector<uint64_t> lows(low_words_for(sorted.size() * low_bits));
  std::vector<uint64_t> highs(words_for(sorted.size() + zeros));

  const uint64_t mask = (uint64_t{1} << low_bits) - 1;
  for (size_t position = 0; position < sorted.size(); ++position) {
    const uint64_t low = sorted[position] & mask;
    const size_t at = position * low_bits;
    lows[at / kWordBits] |= low << (at % kWordBits);
    lows[(at / kWordBits) + 1] |= (low >> 1) >> (kWordBits - 1 - (at % kWordBits));
    const size_t one = (sorted[position] >> low_bits) + position;
    highs[one / kWordBits] |= uint64_t{1} << (one % kWordBits);
  }
  out.varint(sorted.size()).varint(zeros).varint(low_bits).raw(view_of(lows)).raw(view_of(highs));
}

std::vector<uint64_t> decode_sequence(Decoder& in) {
  const uint64_t size = in.varint();
  const uint64_t zeros = in.varint();
  const uint64_t low_bits = in.varint();
  if (size > kCountMax || zeros > kCountMax || zeros == 0 || low_bits > kLowBitsMax) in.fail();
  if (!in.ok()) return {};
  const View lows = in.raw(low_words_for(size * low_bits) * sizeof(uint64_t));
  const std::vector<uint64_t> highs = decode_words(in, words_for(size + zeros));
  size_t ones = 0;
  for (const uint64_t word : highs) ones += std::popcount(word);
  if (!in.ok() || ones != size) {
    in.fail();
    return {};
  }

  std::vector<uint64_t> values(size);
  const uint64_t mask = (uint64_t{1} << low_bits) - 1;
  size_t position = 0;
  for (size_t index = 0; index < highs.size(); ++index) {
    for (uint64_t word = highs[index]; word != 0; word &= word - 1, ++position) {
      const uint64_t high = (index * kWordBits) + std::countr_zero(word) - position;
      const size_t at = position * low_bits;
      values[position] = high << low_bits | ((load<uint64_t>(&lows[at / 8]) >> (at % 8)) & mask);
    }
  }
  if (!std::ranges::is_sorted(values)) in.fail();
  return values;
}

}  // namespace lockstep::store
