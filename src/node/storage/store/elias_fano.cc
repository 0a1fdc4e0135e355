#include "node/storage/store/elias_fano.h"

#include <algorithm>
#include <bit>

#include "node/storage/store/words.h"

namespace lockstep::store {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kLineWords = 8;
constexpr size_t kMarkSpacing = 256;
constexpr uint64_t kCountMax = uint64_t{1} << 30;
constexpr uint32_t kLowBitsMax = 56;  // so that one unaligned load holds a low part

size_t words_for(size_t bits) { return (bits + kWordBits - 1) / kWordBits; }
size_t low_words_for(size_t bits) { return (bits / kWordBits) + 2; }  // room for that load at the end

size_t nth_one(uint64_t word, size_t nth) {
  size_t skipped = 0;
  for (const unsigned width : {32U, 16U, 8U}) {
    const size_t ones = std::popcount(word & ((uint64_t{1} << width) - 1));
    const bool beyond = nth >= ones;
    nth -= beyond ? ones : 0;
    word >>= beyond ? width : 0;
    skipped += beyond ? width : 0;
  }
  for (; nth > 0; --nth) word &= word - 1;
  return skipped + std::countr_zero(word);
}

}  // namespace

EliasFano::EliasFano(std::span<const uint64_t> sorted) : size_(sorted.size()) {
  const uint64_t greatest = sorted.empty() ? 0 : sorted.back();
  // Rounded so that there are between 0.75 and 1.5 zeros for each integer.
  const uint64_t mean_gap = greatest / std::max<size_t>(size_, 1);
  low_bits_ = std::min<uint32_t>(std::bit_width(mean_gap / 3 * 2), kLowBitsMax);
  zeros_ = (greatest >> low_bits_) + 1;
  low_.resize(low_words_for(size_t{size_} * low_bits_));
  high_.resize(words_for(size_t{size_} + zeros_));

  const uint64_t mask = (uint64_t{1} << low_bits_) - 1;
  for (size_t position = 0; position < size_; ++position) {
    const uint64_t low = sorted[position] & mask;
    const size_t at = position * low_bits_;
    low_[at / kWordBits] |= low << (at % kWordBits);
    low_[(at / kWordBits) + 1] |= (low >> 1) >> (kWordBits - 1 - (at % kWordBits));
    const size_t one = (sorted[position] >> low_bits_) + position;
    high_[one / kWordBits] |= uint64_t{1} << (one % kWordBits);
  }
  zero_marks_ = make_marks<false>();
  one_marks_ = make_marks<true>();
}

void EliasFano::encode(Encoder& out) const {
  out.varint(size_).varint(zeros_).varint(low_bits_).raw(view_of(low_)).raw(view_of(high_));
}

EliasFano EliasFano::decode(Decoder& in) {
  const uint64_t size = in.varint();
  const uint64_t zeros = in.varint();
  const uint64_t low_bits = in.varint();
  if (size > kCountMax || zeros > kCountMax || zeros == 0 || low_bits > kLowBitsMax) in.fail();
  if (!in.ok()) return {};

  EliasFano sequence;
  sequence.size_ = size;
  sequence.zeros_ = zeros;
  sequence.low_bits_ = low_bits;
  sequence.low_ = decode_words(in, low_words_for(size * low_bits));
  sequence.high_ = decode_words(in, words_for(size + zeros));
  if (!in.ok()) return {};

  size_t ones = 0;
  for (const uint64_t word : sequence.high_) ones += std::popcount(word);
  const bool ends_with_zero = (sequence.high_.back() >> ((size + zeros - 1) % kWordBits)) == 0;
  if (ones != size || !ends_with_zero) {
    in.fail();
    return {};
  }
  sequence.zero_marks_ = sequence.make_marks<false>();
  sequence.one_marks_ = sequence.make_marks<true>();
  return sequence;
}

uint64_t EliasFano::at(size_t position) const {
  return ((select<true>(one_marks_, position) - position) << low_bits_) | low_part(position);
}

EliasFano::Range EliasFano::equal_range(uint64_t value) const {
  const uint64_t high = value >> low_bits_;
  if (high >= zeros_) return {size_, size_};
  const uint64_t low = value - (high << low_bits_);
  const size_t start = high == 0 ? 0 : select<false>(zero_marks_, high - 1) + 1;

  Range range{start - high, start - high};
  for (size_t bit = start; ((high_[bit / kWordBits] >> (bit % kWordBits)) & 1) != 0; ++bit) {
    const uint64_t found = low_part(range.end);
    if (found > low) break;
    ++range.end;
    if (found < low) range.begin = range.end;
  }
  return range;
}

void EliasFano::prefetch_at(size_t position) const {
  if (position >= size_) return;
  __builtin_prefetch(&one_marks_[position / kMarkSpacing]);
  prefetch_near(position, position * zeros_ / size_);
}

void EliasFano::prefetch_range(uint64_t value) const {
  const uint64_t high = value >> low_bits_;
  if (high >= zeros_) return;
  __builtin_prefetch(&zero_marks_[high / kMarkSpacing]);
  prefetch_near(high * size_ / zeros_, high);
}

// One of the two is a guess, which is off by some dozens. The high bits are read from the last mark on.
void EliasFano::prefetch_near(size_t position, size_t zeros_before) const {
  const auto prefetch_around = [](const std::vector<uint64_t>& words, size_t word) {
    __builtin_prefetch(words.data() + (word - std::min(word, kLineWords)));
    __builtin_prefetch(words.data() + std::min(word, words.size()));
    __builtin_prefetch(words.data() + std::min(word + kLineWords, words.size()));
  };
  prefetch_around(high_, (position + zeros_before - std::min(position, kMarkSpacing)) / kWordBits);
  prefetch_around(low_, position * low_bits_ / kWordBits);
}

size_t EliasFano::memory_bytes() const {
  return ((low_.capacity() + high_.capacity()) * sizeof(uint64_t)) +
         ((zero_marks_.capacity() + one_marks_.capacity()) * sizeof(uint32_t));
}

uint64_t EliasFano::low_part(size_t position) const {
  const size_t at = position * low_bits_;
  return (load<uint64_t>(view_of(low_).data() + (at / 8)) >> (at % 8)) & ((uint64_t{1} << low_bits_) - 1);
}

template <bool kBit>
size_t EliasFano::select(const std::vector<uint32_t>& marks, size_t nth) const {
  const size_t mark = marks[nth / kMarkSpacing];
  size_t left = nth % kMarkSpacing;
  size_t index = mark / kWordBits;
  uint64_t word = (kBit ? high_[index] : ~high_[index]) & (~uint64_t{0} << (mark % kWordBits));
  for (size_t count = std::popcount(word); left >= count; count = std::popcount(word)) {
    left -= count;
    ++index;
    word = kBit ? high_[index] : ~high_[index];
  }
  return (index * kWordBits) + nth_one(word, left);
}

template <bool kBit>
std::vector<uint32_t> EliasFano::make_marks() const {
  const size_t wanted = ((kBit ? size_ : zeros_) + kMarkSpacing - 1) / kMarkSpacing;
  std::vector<uint32_t> marks;
  marks.reserve(wanted);
  size_t seen = 0;
  for (size_t index = 0; marks.size() < wanted; ++index) {
    const uint64_t word = kBit ? high_[index] : ~high_[index];
    const size_t count = std::popcount(word);
    const size_t next = marks.size() * kMarkSpacing;
    if (next < seen + count) marks.push_back((index * kWordBits) + nth_one(word, next - seen));
    seen += count;
  }
  return marks;
}

}  // namespace lockstep::store
