#include "node/storage/store/elias_fano.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "common/base/random.h"

namespace lockstep::store {
namespace {

RC_GTEST_PROP(EliasFano, AgreesWithASortedVectorAfterARoundTrip, (uint64_t seed)) {
  Rng rng(seed);
  std::vector<uint64_t> values(rng.below(uint64_t{2} << rng.below(12)));
  const uint64_t mask = ~uint64_t{0} >> rng.below(64);
  for (uint64_t& value : values) value = rng() & (rng.chance(0.9) ? mask >> rng.below(8) : mask);
  std::ranges::sort(values);

  Bytes bytes;
  Encoder out(bytes);
  EliasFano(values).encode(out);
  Decoder in(bytes);
  const EliasFano sequence = EliasFano::decode(in);
  RC_ASSERT(in.finished());
  RC_ASSERT(sequence.size() == values.size());

  for (size_t position = 0; position < values.size(); ++position) {
    RC_ASSERT(sequence.at(position) == values[position]);
    for (const uint64_t value : {values[position] - 1, values[position], values[position] + 1, rng() & mask}) {
      const auto expected = std::ranges::equal_range(values, value);
      const EliasFano::Range range = sequence.equal_range(value);
      RC_ASSERT(values.begin() + range.begin == expected.begin() && values.begin() + range.end == expected.end());
    }
  }
}

}  // namespace
}  // namespace lockstep::store
