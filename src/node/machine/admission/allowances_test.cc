#include "node/machine/admission/allowances.h"

#include <gtest/gtest.h>

namespace lockstep::machine {
namespace {

constexpr uint64_t kOrdinary = Allowances::kOrdinaryUnits;

TEST(Allowances, RequestsThatWereSentTogetherShareOneWindowHoweverLongTheClusterHasRun) {
  Allowances allowances;
  for (int round = 0; round < 5000; ++round) {  // the marks wrap
    const Terms terms{1, Terms::kOrdinaryScale, allowances.mark(kOrdinary)};
    int granted = 0;
    for (; allowances.grant(terms, 0) == kOrdinary; ++granted) allowances.spend(terms, 0, kOrdinary / 4 * 3);
    ASSERT_EQ(granted, 2);
    ASSERT_EQ(allowances.grant(terms, 0), Allowances::kSmallUnits);
  }
}

TEST(Allowances, SmallAndHeavyRequestsUseUpNoWindow) {
  Allowances allowances;
  const Terms terms{1, Terms::kOrdinaryScale, allowances.mark()};
  for (int count = 0; count < 100'000; ++count) allowances.spend(terms, 0, Allowances::kSmallUnits);
  allowances.spend({1, Terms::kUnlimitedScale}, 0, 100 * kOrdinary);
  EXPECT_EQ(allowances.grant(terms, 0), kOrdinary);
}

TEST(Allowances, ABounceVoidsOneConnectionUntilItsOwnFence) {
  Allowances allowances;
  allowances.bounce(7, 1, 100);
  EXPECT_FALSE(allowances.voids(7, 2));
  EXPECT_FALSE(allowances.voids(8, 1));
  allowances.fence(7, 1, 99);
  allowances.fence(8, 1, 100);
  EXPECT_TRUE(deserialize<Allowances>(serialize(allowances))->voids(7, 1));
  allowances.fence(7, 1, 100);
  EXPECT_EQ(serialize(allowances), serialize(Allowances()));
}

}  // namespace
}  // namespace lockstep::machine
