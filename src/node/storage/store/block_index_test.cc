#include "node/storage/store/block_index.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "common/base/random.h"

namespace lockstep::store {
namespace {

using Numbers = std::vector<uint64_t>;

// The prefixes are spread evenly, or crowd together and leave groups empty, as chosen names can make them.
RC_GTEST_PROP(BlockIndex, AgreesWithASearchOfItsSequences, (uint64_t seed)) {
  Rng rng(seed);
  Numbers prefixes(1 + rng.below(uint64_t{2} << rng.below(11)));
  const uint64_t range = prefixes.size() << BlockIndex::kPrefixBitsPerRecord;
  const double crowded = rng.chance(0.5) ? 0 : rng.fraction();
  const uint64_t crowd = rng.below(range);
  for (uint64_t& prefix : prefixes) prefix = rng.chance(crowded) ? crowd + rng.below(3) : rng.below(range);
  std::ranges::sort(prefixes);
  Numbers starts;
  Numbers offsets{0};
  const double blocks_per_record = 1.0 / static_cast<double>(uint64_t{1} << rng.below(9));
  for (uint64_t record = 0; record < prefixes.size(); ++record) {
    if (record > 0 && !rng.chance(blocks_per_record)) continue;
    starts.push_back(record);
    offsets.push_back(offsets.back() + 1 + rng.below(rng.chance(0.9) ? 4096 : uint64_t{1} << 26));
  }
  const BlockIndex index = BlockIndex::of({prefixes, starts, offsets}).value();

  const auto block_of = [&](auto record) {
    return std::ranges::upper_bound(starts, static_cast<uint64_t>(record - prefixes.begin())) - starts.begin() - 1;
  };
  for (const uint64_t near : prefixes) {
    for (const uint64_t prefix : {near - (near > 0 ? 1 : 0), near, near + 1, rng.below(2 * range)}) {
      const auto [first, end] = std::ranges::equal_range(prefixes, prefix);
      const std::optional<Extent> blocks = index.locate(prefix);
      RC_ASSERT(blocks.has_value() == (first != end));
      if (blocks) {
        RC_ASSERT(blocks->offset == offsets[block_of(first)]);
        RC_ASSERT(blocks->end() == offsets[block_of(end - 1) + 1]);
      }
      RC_ASSERT(index.seek(prefix) == (first != prefixes.end() ? offsets[block_of(first)] : offsets.back()));
      const uint64_t last = prefix + rng.below(300);
      RC_ASSERT(index.holds_any(prefix, last) == (first != prefixes.end() && *first <= last));
    }
  }
  for (size_t block = 0; block < starts.size(); ++block) {
    RC_ASSERT(index.end_of_block_at(offsets[block]) == offsets[block + 1]);
    RC_ASSERT(index.end_of_block_at(offsets[block + 1] - 1) == offsets[block + 1]);
  }
}

TEST(BlockIndex, RefusesSequencesThatDoNotFitEachOther) {
  const auto fits = [](const Numbers& prefixes, const Numbers& starts, const Numbers& offsets) {
    return BlockIndex::of({prefixes, starts, offsets}).has_value();
  };
  EXPECT_TRUE(fits({0, 255}, {0, 1}, {0, 10, 20}));
  EXPECT_FALSE(fits({}, {0}, {0, 10}));
  EXPECT_FALSE(fits({0, 255}, {}, {0}));
  EXPECT_FALSE(fits({0, 255}, {1}, {0, 10}));
  EXPECT_FALSE(fits({0, 255}, {0, 2}, {0, 10, 20}));
  EXPECT_FALSE(fits({0, 255}, {0, 1}, {0, 10}));
  EXPECT_FALSE(fits({0, 255}, {0}, {0, uint64_t{1} << 40}));
  EXPECT_FALSE(fits({0, uint64_t{1} << 40}, {0}, {0, 10})) << "its stream would take gigabytes";
}

}  // namespace
}  // namespace lockstep::store
