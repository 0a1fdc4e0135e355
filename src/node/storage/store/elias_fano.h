// A sorted sequence of n integers up to u in about 2 + log2(u / n) bits each. The low bits of each are stored as they
// are; the rest is a bit string with a one for each integer and a zero each time that the high part goes up.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/codec.h"

namespace lockstep::store {

class EliasFano {
 public:
  // The positions of the integers that equal some value. If there are none, `begin` counts the smaller ones.
  struct Range {
    size_t begin = 0;
    size_t end = 0;

    bool empty() const { return begin == end; }
  };

  EliasFano() = default;
  explicit EliasFano(std::span<const uint64_t> sorted);

  void encode(Encoder& out) const;
  static EliasFano decode(Decoder& in);  // safe on any input, though the result may then be out of order

  size_t size() const { return size_; }
  uint64_t at(size_t position) const;
  Range equal_range(uint64_t value) const;
  // Start loading what those two will need, if the integers are evenly spread.
  void prefetch_at(size_t position) const;
  void prefetch_range(uint64_t value) const;
  size_t memory_bytes() const;

 private:
  void prefetch_near(size_t position, size_t zeros_before) const;
  uint64_t low_part(size_t position) const;
  template <bool kBit>
  size_t select(const std::vector<uint32_t>& marks, size_t nth) const;
  template <bool kBit>
  std::vector<uint32_t> make_marks() const;

  uint32_t size_ = 0;
  uint32_t zeros_ = 0;
  uint32_t low_bits_ = 0;
  std::vector<uint64_t> low_;
  std::vector<uint64_t> high_;
  std::vector<uint32_t> zero_marks_;  // where in `high_` every 256th zero is
  std::vector<uint32_t> one_marks_;
};

}  // namespace lockstep::store
