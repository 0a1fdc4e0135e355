#include "common/base/size.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(Size, ReadsRedisUnits) {
  EXPECT_EQ(*parse_size("17"), 17);
  EXPECT_EQ(*parse_size("1k"), 1000);
  EXPECT_EQ(*parse_size("256MB"), 256 * kMiB);
  EXPECT_EQ(*parse_size("10gb"), 10 * kGiB);
  for (const View bad : {"", "mb", "-1", "1.5gb", "1 gb", "1xb", "99999999999tb", "99999999999999999999"}) {
    EXPECT_FALSE(parse_size(bad).ok()) << bad;
  }
}

TEST(Size, PrintsWhatItReads) {
  for (const View text : {"0", "1000", "1025", "3kb", "1536mb", "2tb"}) EXPECT_EQ(format_size(*parse_size(text)), text);
}

TEST(Size, RoundsForPeople) {
  EXPECT_EQ(rough_size(1023), "1023 bytes");
  EXPECT_EQ(rough_size(1536 * kMiB), "1.5 GB");
  EXPECT_EQ(rough_size(UINT64_MAX), "16.0 EB");
}

}  // namespace
}  // namespace lockstep
