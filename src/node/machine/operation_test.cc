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

}  // namespace
}  // namespace lockstep::machine
