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
  encode_sequence(values, out);
  Decoder in(bytes);
  RC_ASSERT(decode_sequence(in) == values);
  RC_ASSERT(in.finished());
}

}  // namespace
}  // namespace lockstep::store
