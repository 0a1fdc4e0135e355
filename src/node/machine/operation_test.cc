#include "node/machine/operation.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace lockstep::machine {
namespace {

TEST(OpenTerms, ClosingThemGivesTheSameBytesAsEncodingWithThoseTerms) {
  Rng rng(1);
  for (int round = 0; round < 2000; ++round) {
    const Bytes value(rng.below(uint64_t{1} << rng.below(16)), 'v');
    const std::array<View, 3> args{"SET", "k", value};
    const Step step{commands::lookup(args), args};
    Request request{.steps = {&step, 1},
                    .database = static_cast<int>(rng.below(32)),
                    .connection = static_cast<uint32_t>(1 + rng.below(uint64_t{1} << rng.below(22))),
                    .reply_room = rng.below(uint64_t{1} << rng.below(30)),
                    .is_modest = rng.chance(0.5)};
    if (rng.chance(0.5)) request.once = Once{"me", 1, Once::User{rng(), true}};
    Bytes bytes;
    encode_with_open_terms(request, bytes);

    Operation operation;
    const Request& restored = operation.restore({bytes});
    ASSERT_EQ(operation_of(restored), operation_of(request));
    ASSERT_EQ(std::tuple(restored.connection, restored.reply_room, restored.is_modest),
              std::tuple(request.connection, request.reply_room, request.is_modest));

    const OpenTerms open = OpenTerms::of({bytes});
    ASSERT_EQ(open.scale, wanted_scale(request));
    request.terms = {open.connection, static_cast<uint8_t>(rng.below(18)), static_cast<uint16_t>(rng()),
                     request.reply_room};
    open.close(bytes.data(), request.terms->scale, request.terms->until);
    Bytes expected;
    encode_request(request, expected);
    ASSERT_EQ(bytes, expected);
  }
}

TEST(PlainOperation, DecodesTheSameAgain) {
  Rng rng(1);
  const auto any_below = [&](int bits) { return rng.below(uint64_t{1} << rng.below(bits)); };
  for (int round = 0; round < 2000; ++round) {
    std::vector<Bytes> words = {"RPUSH"};
    while (words.size() < 3 || rng.chance(0.7)) words.emplace_back(any_below(16), static_cast<char>(rng()));
    const std::vector<View> args(words.begin(), words.end());
    const Step step{commands::lookup(args), args};
    Request request{.steps = {&step, 1},
                    .database = static_cast<int>(rng.below(16)),
                    .privilege = static_cast<commands::Privilege>(rng.below(3)),
                    .terms = Terms{static_cast<uint32_t>(1 + any_below(32)), static_cast<uint8_t>(rng.below(18)),
                                   static_cast<uint16_t>(rng()), any_below(64)}};
    const Bytes anonymous = operation_of(request);
    if (rng.chance(0.5)) request.user = "alice";
    const Bytes bytes = operation_of(request);
    ASSERT_TRUE(PlainOperation().decode(bytes));

    PlainOperation again;
    again.decode_again(bytes, *step.command);
    ASSERT_EQ(operation_of({.steps = {&again.step, 1},
                            .database = again.database,
                            .privilege = again.privilege,
                            .terms = again.terms}),
              anonymous);
  }
}

}  // namespace
}  // namespace lockstep::machine
