#include "node/machine/admission/draws.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

class KeptDraws : public ::testing::Test {
 protected:
  Checkpoint state;
  Draws draws{state};
  testing::Parsed ada{{{"EVAL", "return math.random()", "0", "ada"}}};
  testing::Parsed bob{{{"EVAL", "return math.random()", "0", "bob"}}};
  Instant start;
};

TEST_F(KeptDraws, GoToOneEqualWrite) {
  draws.on_refused(&ada.request, 7, start);
  EXPECT_EQ(draws.seed_for(bob.request, start), std::nullopt);
  EXPECT_EQ(draws.seed_for(ada.request, start), 7);
  EXPECT_EQ(draws.seed_for(ada.request, start), std::nullopt);
}

TEST_F(KeptDraws, EndAMinuteAfterTheirFirstRefusal) {
  draws.on_refused(&ada.request, 7, start);
  for (const Request* request : {&ada.request, static_cast<Request*>(nullptr)}) {
    EXPECT_EQ(draws.seed_for(ada.request, start + Draws::kKept), 7);
    draws.on_refused(request, 7, start + Draws::kKept);
  }
  EXPECT_EQ(draws.seed_for(ada.request, start + Draws::kKept + 1ms), std::nullopt);
}

TEST_F(KeptDraws, FollowFromTheIdAndNumberUnderOnce) {
  const auto seed_of = [&](View client, uint64_t number) {
    ada.request.once = {client, number};
    return Draws(state).seed_for(ada.request, start);
  };
  EXPECT_EQ(seed_of("shop", 1), std::nullopt) << "without a secret, anybody could foresee it";
  state.draw_secret = 5;
  const std::optional<uint64_t> seed = seed_of("shop", 1);
  EXPECT_TRUE(seed);
  EXPECT_EQ(seed_of("shop", 1), seed);
  EXPECT_NE(seed_of("shop", 2), seed);
  EXPECT_NE(seed_of("bank", 1), seed);
  ++state.draw_secret;
  EXPECT_NE(seed_of("shop", 1), seed);
}

}  // namespace
}  // namespace lockstep::machine
