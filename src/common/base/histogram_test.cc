#include "common/base/histogram.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

size_t bucket_of(Duration duration) {
  Histogram histogram;
  histogram.add(duration, 3);
  return std::ranges::find(histogram.buckets, 3) - histogram.buckets.begin();
}

TEST(Histogram, ABucketHoldsAllUpToItsBound) {
  for (size_t bucket = 0; bucket + 1 < Histogram::kBuckets; ++bucket) {
    const Duration bound(Histogram::bound_us(bucket));
    EXPECT_EQ(bucket_of(bound), bucket);
    EXPECT_EQ(bucket_of(bound + 1us), bucket + 1);
  }
  EXPECT_EQ(bucket_of(-5us), 0);
  EXPECT_EQ(bucket_of(0us), 0);
  EXPECT_EQ(bucket_of(24h), Histogram::kBuckets - 1);
}

}  // namespace
}  // namespace lockstep
