#include "node/machine/admission/margins.h"

#include <gtest/gtest.h>

namespace lockstep::machine {
namespace {

TEST(Margins, ASlowLogCostsALonePipelineNoTimeAndACrowdSome) {
  constexpr Instant kNow(100s);
  Margins margins;
  margins.on_ordinary(200ms, kNow);
  EXPECT_EQ(margins.of_ordinary(kNow, 1), 0us);
  EXPECT_EQ(margins.of_ordinary(kNow, 100), 700ms);
  EXPECT_EQ(margins.of_ordinary(kNow + 3s, 100), 400ms);
  margins.on_ordinary(1300ms, kNow);
  EXPECT_EQ(margins.of_ordinary(kNow, 1), 1s);
  EXPECT_EQ(margins.of_ordinary(kNow + 3s, 1), 0us);
}

}  // namespace
}  // namespace lockstep::machine
