#include "common/base/numbers.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lockstep {
namespace {

TEST(Numbers, AnIntegerHasOneSpelling) {
  EXPECT_EQ(parse_integer("0"), 0);
  EXPECT_EQ(parse_integer("-9223372036854775808"), INT64_MIN);
  for (const View text : {"", "-", "-0", "01", "+1", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(parse_integer(text), std::nullopt) << text;
  }
}

TEST(Numbers, ADoubleIsFiniteOrSpelledAsInfinity) {
  EXPECT_EQ(parse_double("+1.5e2"), 150);
  EXPECT_EQ(parse_double("0x10"), 16);
  EXPECT_EQ(parse_double("5e-324"), 5e-324);
  EXPECT_EQ(parse_double("-INF"), -INFINITY);
  for (const View text : {"", " 1", "1 ", "nan", "1e400", "1e-400", "1,5"})
    EXPECT_EQ(parse_double(text), std::nullopt) << text;
}

TEST(Numbers, ALongDoubleIsPrintedWithoutAnExponent) {
  EXPECT_EQ(format_long_double(10.5L + 0.1L), "10.6");
  EXPECT_EQ(format_long_double(5e18L), "5000000000000000000");
  EXPECT_EQ(format_long_double(-1e-30L), "0");
  EXPECT_EQ(format_long_double(1e4932L).size(), 4933);
}

}  // namespace
}  // namespace lockstep
